/**
 * How a mover knows that no server of its site still acts on old facts.
 *
 * <p>A server writes its heartbeat to the {@link dev.decant.protocol.lease.ServerRegistry}, and <em>then</em> reads the
 * {@link dev.decant.protocol.lease.InvalidationLog}. A mover announces on the invalidation log, and <em>then</em> reads
 * the server registry. So either the mover sees the server, and waits for it or for the end of its lease, or the server
 * sees the announcement before its lease begins.
 */
package dev.decant.protocol.lease;
