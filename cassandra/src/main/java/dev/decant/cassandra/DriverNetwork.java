package dev.decant.cassandra;

import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * How a process lends its network to the driver.
 *
 * @param io NIO threads for the connections, never shut down here; null for the driver's own. If this is the loop's
 *     thread, a statement and its answer cross no thread
 * @param onChannel sees each new connection
 */
public record DriverNetwork(@Nullable EventLoopGroup io, Consumer<Channel> onChannel) {
    public static final DriverNetwork OWN = new DriverNetwork(null, channel -> {});
}
