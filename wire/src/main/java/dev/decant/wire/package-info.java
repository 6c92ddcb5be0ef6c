/**
 * The store's network port on real sockets. {@link dev.decant.wire.WireNetwork} makes calls, and {@link
 * dev.decant.wire.WireListener} takes them. Both run on their process's one loop, and so need no locks.
 */
package dev.decant.wire;
