/** The decant command. */
package dev.decant.cli;
