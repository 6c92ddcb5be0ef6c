/**
 * All that the store asks of the world. Unless a method says otherwise, it is called on the process's loop and completes
 * its future there, in bounded time, and fails with {@link dev.decant.protocol.port.Unavailable}.
 */
package dev.decant.store.port;
