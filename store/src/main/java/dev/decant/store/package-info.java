/**
 * The store, on the JDK alone, so that the simulator runs the very code that a node does.
 *
 * <p>A <em>group</em> holds a set of shards. It has three <em>replicas</em> in each site, which all hold the same rows. A
 * server writes to its site's three and waits for two; it reads from two, and writes back what differs. Each replica logs
 * the keys that change it and <em>follows</em> the logs of others, and that one loop is replication, repair and catch-up. A
 * replica that may have forgotten anything <em>joins</em> before it votes. No replica deletes a copy before its own rows
 * have been <em>carried</em> to the copy that stays.
 *
 * <p>Read the packages in this order, in which each uses only those before it: {@code format}, {@code port}, {@code archive}, {@code call},
 * {@code quorum}, {@code replica}, {@code catalog}, {@code transfer}, {@code host}.
 */
package dev.decant.store;
