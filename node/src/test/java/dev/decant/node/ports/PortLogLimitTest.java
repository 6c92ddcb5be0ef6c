package dev.decant.node.ports;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.spi.LoggingEvent;
import ch.qos.logback.core.spi.FilterReply;
import java.util.stream.Stream;
import org.apache.cassandra.net.InboundConnectionInitiator;
import org.apache.cassandra.net.OutboundConnectionInitiator;
import org.junit.jupiter.api.Test;

class PortLogLimitTest {
    @Test
    void handshakesThatFailInEitherDirectionWriteAFewLines() {
        PortLogLimit limit = new PortLogLimit();
        for (Class<?> logger : new Class<?>[] {InboundConnectionInitiator.class, OutboundConnectionInitiator.class}) {
            LoggingEvent failure = new LoggingEvent();
            failure.setLoggerName(logger.getName());
            failure.setLevel(Level.ERROR);
            failure.setMessage("Failed to handshake");

            assertThat(Stream.generate(() -> limit.decide(failure)).limit(100))
                    .filteredOn(reply -> reply != FilterReply.DENY)
                    .hasSize(PortLogLimit.LINES);
        }
    }
}
