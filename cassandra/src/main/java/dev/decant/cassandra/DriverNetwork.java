package dev.decant.cassandra;

import io.netty.channel.EventLoopGroup;
import org.jspecify.annotations.Nullable;

/**
 * How a process lends its network to the store.
 *
 * @param io NIO threads for the driver's connections, never shut down here; null for the driver's own. If this is the
 *     loop's thread, a statement and its answer cross no thread
 * @param beforeBulkCall runs before each call to a node's bulk port, and fails it by throwing
 */
public record DriverNetwork(@Nullable EventLoopGroup io, Runnable beforeBulkCall) {
    public static final DriverNetwork OWN = new DriverNetwork(null, () -> {});
}
