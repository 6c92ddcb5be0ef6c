/** The Java client. */
package dev.decant.client;
