/** The ports over CQL, and the schema. */
package dev.decant.cassandra;
