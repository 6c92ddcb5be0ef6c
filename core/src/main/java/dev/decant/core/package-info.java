/** The whole protocol, on the JDK alone. */
package dev.decant.core;
