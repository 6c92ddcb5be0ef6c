/**
 * All that the protocol asks of the world.
 *
 * <p>Every port of a process is called on its {@link dev.decant.protocol.port.ProtocolLoop}, and completes its futures
 * there, so the protocol has no locks and runs in production as it does in the simulator. Every future ends in bounded
 * time. A call that fails does so with {@link dev.decant.protocol.port.Unavailable}, and <em>a write that failed may
 * still land</em>: on some replicas, at any later time, or never.
 */
package dev.decant.protocol.port;
