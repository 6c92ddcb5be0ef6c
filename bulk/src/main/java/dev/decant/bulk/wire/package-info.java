/**
 * Calls a Java interface in another process, over blocking sockets.
 *
 * <p>It is on the JDK alone because one end lives among Cassandra's pinned libraries, and it has two habits that bulk
 * work needs: a busy callee keeps saying so, which tells a slow call from a paused node, and large answers land in a
 * buffer that is used again, so that they leave no garbage in a node that serves clients.
 */
package dev.decant.bulk.wire;
