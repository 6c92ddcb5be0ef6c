/** The cluster's format level, which says what a process may write and send. It only rises. */
package dev.decant.protocol.level;
