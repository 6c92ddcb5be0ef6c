/** What servers and movers do while tables are still on Cassandra: servers use both stores, and movers copy. */
package dev.decant.upgrade.plugin;
