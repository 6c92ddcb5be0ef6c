package dev.decant.node.ports;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.filter.Filter;
import ch.qos.logback.core.spi.FilterReply;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Lets each logger that a stranger can set off write a few lines a minute: enough to show a wrong certificate. */
public final class PortLogLimit extends Filter<ILoggingEvent> {
    static final int LINES = 5;

    private static final Duration WINDOW = Duration.ofMinutes(1);
    private static final String INTERNODE = "org.apache.cassandra.net.InboundConnectionInitiator";

    /** A peer that has missed a rotation fails every handshake that this node begins, several times a second. */
    private static final String OUTBOUND = "org.apache.cassandra.net.OutboundConnectionInitiator";

    private static final List<String> LOGGERS =
            List.of(INTERNODE, OUTBOUND, "org.apache.cassandra.transport.", "io.netty.");

    private final Map<String, Integer> written = new HashMap<>();
    private long windowBeganAt = System.nanoTime();

    @Override
    public FilterReply decide(ILoggingEvent event) {
        String logger = event.getLoggerName();
        boolean isLimited = event.getLevel().isGreaterOrEqual(Level.INFO)
                && (LOGGERS.stream().anyMatch(logger::startsWith) || isUncaughtOnASocket(event))
                && !isAcceptedPeer(event);
        return !isLimited || hasRoom(logger) ? FilterReply.NEUTRAL : FilterReply.DENY;
    }

    private static boolean isUncaughtOnASocket(ILoggingEvent event) {
        return event.getLoggerName().endsWith(".JVMStabilityInspector")
                && event.getThreadName().contains("EventLoop");
    }

    private static boolean isAcceptedPeer(ILoggingEvent event) {
        return event.getLoggerName().equals(INTERNODE) && event.getMessage().contains("connection established");
    }

    private synchronized boolean hasRoom(String logger) {
        if (System.nanoTime() - windowBeganAt > WINDOW.toNanos()) {
            windowBeganAt = System.nanoTime();
            written.clear();
        }
        return written.merge(logger, 1, Integer::sum) <= LINES;
    }
}
