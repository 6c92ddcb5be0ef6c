/** Runs one Cassandra node and keeps it honest after a restart. */
package dev.decant.node;
