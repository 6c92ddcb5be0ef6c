package dev.decant.upgrade.cql;

import static com.datastax.oss.driver.api.core.config.DefaultDriverOption.*;
import static java.util.Objects.requireNonNull;

import com.datastax.oss.driver.api.core.AllNodesFailedException;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.CqlSessionBuilder;
import com.datastax.oss.driver.api.core.NodeUnavailableException;
import com.datastax.oss.driver.api.core.config.DriverConfigLoader;
import com.datastax.oss.driver.api.core.context.DriverContext;
import com.datastax.oss.driver.api.core.session.ProgrammaticArguments;
import com.datastax.oss.driver.api.core.ssl.ProgrammaticSslEngineFactory;
import com.datastax.oss.driver.internal.core.context.DefaultDriverContext;
import com.datastax.oss.driver.internal.core.context.DefaultNettyOptions;
import com.datastax.oss.driver.internal.core.context.NettyOptions;
import dev.decant.protocol.port.Unavailable;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.File;
import java.time.Duration;
import java.util.Set;
import java.util.TreeSet;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** The driver's settings, all in one place. A session connects to its own site's nodes and to no others. */
final class DriverSettings {
    private DriverSettings() {}

    /** @param io threads for the connections, which the driver never shuts down; null for its own */
    static CqlSessionBuilder builder(String site, RingConfig ring, @Nullable EventLoopGroup io) {
        CqlSessionBuilder builder = new WiredBuilder(io)
                .withConfigLoader(settings())
                .withLocalDatacenter(site)
                .addContactPoints(ring.addresses());
        if (ring.username() != null) {
            builder.withAuthCredentials(ring.username(), ring.password());
        }
        if (ring.tls() != null) {
            builder.withSslEngineFactory(new ProgrammaticSslEngineFactory(context(ring.tls()), null, true, false));
        }
        return builder;
    }

    private static DriverConfigLoader settings() {
        return DriverConfigLoader.programmaticBuilder()
                .withDuration(CONFIG_RELOAD_INTERVAL, Duration.ZERO)
                .withString(PROTOCOL_VERSION, "V5")
                .withString(REQUEST_CONSISTENCY, "LOCAL_QUORUM")
                .withDuration(REQUEST_TIMEOUT, StatementProfile.QUICK.timeout)
                // Every statement has its own limit. With paging on, a node reads an IN's partitions one by one.
                .withInt(REQUEST_PAGE_SIZE, 0)
                .withBoolean(REQUEST_DEFAULT_IDEMPOTENCE, true)
                .withBoolean(REQUEST_LOG_WARNINGS, false)
                // Every write brings its own timestamp.
                .withString(TIMESTAMP_GENERATOR_CLASS, "ServerSideTimestampGenerator")
                .withString(LOAD_BALANCING_POLICY_CLASS, "BasicLoadBalancingPolicy")
                // Otherwise a first statement would wait for a paused node.
                .withBoolean(PREPARE_ON_ALL_NODES, false)
                .withString(RECONNECTION_POLICY_CLASS, "ExponentialReconnectionPolicy")
                .withDuration(RECONNECTION_BASE_DELAY, Duration.ofMillis(100))
                .withDuration(RECONNECTION_MAX_DELAY, Duration.ofSeconds(1))
                .withDuration(CONNECTION_CONNECT_TIMEOUT, Duration.ofSeconds(2))
                .withDuration(HEARTBEAT_INTERVAL, Duration.ofSeconds(3))
                .withDuration(METADATA_SCHEMA_WINDOW, Duration.ofMillis(10))
                .withDuration(METADATA_TOPOLOGY_WINDOW, Duration.ofMillis(100))
                .withBoolean(CONNECTION_WARN_INIT_ERROR, false)
                .withInt(CONNECTION_MAX_REQUESTS, 8192)
                .withInt(CONNECTION_MAX_ORPHAN_REQUESTS, 2048)
                .withInt(SESSION_LEAK_THRESHOLD, 0)
                .withBoolean(NETTY_DAEMON, true)
                .withInt(NETTY_IO_SIZE, 1)
                .withInt(NETTY_ADMIN_SIZE, 1)
                .withInt(NETTY_IO_SHUTDOWN_QUIET_PERIOD, 0)
                .withInt(NETTY_ADMIN_SHUTDOWN_QUIET_PERIOD, 0)
                .build();
    }

    private static SSLContext context(RingConfig.Tls tls) {
        try {
            SslContextBuilder builder = SslContextBuilder.forClient()
                    .sslProvider(SslProvider.JDK)
                    .trustManager(new File(tls.trustedCertificates()));
            if (tls.certificate() != null) {
                builder.keyManager(new File(tls.certificate()), new File(requireNonNull(tls.key())));
            }
            return ((JdkSslContext) builder.build()).context();
        } catch (SSLException e) {
            throw new IllegalArgumentException("cannot use " + tls + ": " + e.getMessage(), e);
        }
    }

    /** The driver's documented way to reach its Netty: override the context, and in it the options. */
    private static final class WiredBuilder extends CqlSessionBuilder {
        private final @Nullable EventLoopGroup io;

        WiredBuilder(@Nullable EventLoopGroup io) {
            this.io = io;
        }

        @Override
        protected DriverContext buildContext(DriverConfigLoader loader, ProgrammaticArguments arguments) {
            return new DefaultDriverContext(loader, arguments) {
                @Override
                protected NettyOptions buildNettyOptions() {
                    return new DefaultNettyOptions(this) {
                        @Override
                        public EventLoopGroup ioEventLoopGroup() {
                            return io == null ? super.ioEventLoopGroup() : io;
                        }
                    };
                }
            };
        }
    }

    /** For an operator: the driver wraps the one message that matters in a report on all the nodes that it tried. */
    static @Nullable String reason(Throwable failure) {
        if (failure instanceof AllNodesFailedException all
                && !all.getAllErrors().isEmpty()) {
            var first = all.getAllErrors().entrySet().iterator().next();
            Throwable cause = first.getValue().get(0);
            return first.getKey().getEndPoint() + ": "
                    + (cause instanceof NodeUnavailableException ? "no connection" : cause.getMessage());
        }
        return failure.getMessage();
    }

    /** For tools that may block. */
    static CqlSession connect(RingsConfig config, String ring) {
        RingConfig reach = config.ring(ring);
        CqlSession session;
        try {
            session = builder(config.site(), reach, null).build();
        } catch (AllNodesFailedException e) {
            throw new Unavailable("cannot connect to ring %s at %s: %s".formatted(ring, reach, reason(e)), e);
        }
        Set<String> datacenters = new TreeSet<>();
        session.getMetadata().getNodes().values().forEach(node -> datacenters.add(node.getDatacenter()));
        if (!datacenters.contains(config.site())) {
            session.close();
            throw new IllegalArgumentException("a site takes its datacenter's name, and ring %s has %s but no %s"
                    .formatted(ring, datacenters, config.site()));
        }
        return session;
    }
}
