/** The operator's verbs, one class for each noun. They reach a cluster only through the Java client. */
package dev.decant.cli.verb;
