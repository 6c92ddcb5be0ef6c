/** The rings of Cassandra, as releases before 0.3.0 laid out their documents and their catalog. */
package dev.decant.upgrade.cql;
