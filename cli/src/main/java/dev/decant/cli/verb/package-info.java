/** The operator's verbs. All use the Java client, but for init and doctor, which run before there is a server. */
package dev.decant.cli.verb;
