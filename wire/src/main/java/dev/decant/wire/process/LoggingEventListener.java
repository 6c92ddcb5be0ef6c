package dev.decant.wire.process;

import static java.util.Objects.requireNonNull;

import dev.decant.protocol.port.Event;
import dev.decant.protocol.port.EventListener;
import dev.decant.protocol.port.FillStage;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;
import org.slf4j.spi.LoggingEventBuilder;

/** Counts every event of the protocol, and logs those that an operator may want to find later. */
public final class LoggingEventListener implements EventListener {
    private static final Logger LOG = LoggerFactory.getLogger("protocol");

    private final Map<Event, Counter> counters = new EnumMap<>(Event.class);
    private final StageMeters stages;

    public LoggingEventListener(MeterRegistry meters) {
        stages = new StageMeters(meters);
        for (Event event : Event.values()) {
            counters.put(
                    event,
                    Counter.builder("decant.events")
                            .description("What the protocol has done in this process")
                            .tag("event", nameOf(event))
                            .register(meters));
        }
    }

    @Override
    public void record(Event event, String subject, String detail) {
        requireNonNull(counters.get(event)).increment();
        Level level = levelOf(event);
        if (!LOG.isEnabledForLevel(level)) {
            return;
        }
        LoggingEventBuilder line = LOG.atLevel(level);
        int space = subject.indexOf(' ');
        if (space >= 0) {
            line = line.addKeyValue("table", subject.substring(0, space))
                    .addKeyValue("move", subject.substring(space + 1));
        } else {
            line = line.addKeyValue("subject", subject);
        }
        line.addKeyValue("detail", detail).log(nameOf(event));
    }

    @Override
    public Runnable begin(FillStage stage) {
        return stages.begin(stage);
    }

    private static Level levelOf(Event event) {
        return switch (event) {
            case INVARIANT_BROKEN,
                    CORRUPT_ROW,
                    FACT_UNREADABLE,
                    DISK_FAILED,
                    REPLICA_SET_ASIDE,
                    REMAINS_KEPT,
                    ARCHIVE_UNREADABLE,
                    BACKUP_DAMAGED,
                    REPLICAS_DIFFERED -> Level.ERROR;
            case LEASE_LAPSED, HANDSHAKE_OUTWAITED, STEP_FAILED, ORDER_VOID, PRUNING_FAILED, BUCKET_UNCLAIMED ->
                Level.WARN;
            case LAST_WRITES_AWAITED -> Level.WARN;
            case READ_REPAIRED,
                    REQUEST_REPEATED,
                    LOAD_OVERTAKEN,
                    LOG_TRIMMED,
                    FILE_BUILT_AGAIN,
                    PIECES_VERIFIED_BY_LOG,
                    PIECES_DOUBTED -> Level.DEBUG;
            default -> Level.INFO;
        };
    }

    private static String nameOf(Event event) {
        return event.name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
