package dev.decant.mover.repair;

import dev.decant.mover.config.Limits;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.protocol.support.RecordCodec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * How far this site's clocks have been set back since each part of the agreement was given. They may have been ahead until
 * then, and a part that a cut or a dead site holds still would stay ahead by as much.
 */
record ClockSetbacks(Ports ports, Limits limits) {
    /** Under the keys of the parts. */
    private static final MetadataPartition PARTITION = MetadataPartition.ofSite("agreement-setbacks");

    /** A part that nothing holds back is younger than this. */
    private static final long RECENT_MICROS = Duration.ofSeconds(30).toNanos() / 1000;

    /**
     * @param partMicros what the part said at the last setback, or the most that it has said since
     * @param highestMicros no part was given a later time before that
     */
    record Setback(long stamp, long micros, long partMicros, long highestMicros) {
        static final Setback NONE = new Setback(0, 0, 0, 0);

        static Setback of(MetadataRow row) {
            return RecordCodec.read(row.value(), in -> new Setback(row.stamp(), in.number(), in.number(), in.number()));
        }

        /**
         * A part that is given anew goes back, or keeps up with the time if other sites' clocks had held it right. One that waits
         * may have done so with its other nodes, while one still stands at a time from before.
         */
        private boolean isOverFor(RepairWatermark part, long nowMicros) {
            boolean keepsUp = part.micros() != partMicros && Math.abs(nowMicros - part.micros()) < RECENT_MICROS;
            return part.micros() > highestMicros
                    || ((part.micros() < partMicros || keepsUp)
                            && part.waitingFor().isEmpty());
        }

        /** A part that has moved is noted where it stands, or the time would reach it, and it would seem to keep up. */
        Setback after(RepairWatermark part, long nowMicros) {
            if (isOverFor(part, nowMicros)) {
                return new Setback(stamp + 1, 0, 0, 0);
            }
            return part.micros() > partMicros ? new Setback(stamp + 1, micros, part.micros(), highestMicros) : this;
        }

        MetadataRow toRow(String key) {
            return new MetadataRow(
                    key,
                    stamp,
                    RecordCodec.out()
                            .number(micros)
                            .number(partMicros)
                            .number(highestMicros)
                            .seal());
        }
    }

    /** By the part's key. */
    CompletableFuture<Map<String, Setback>> load() {
        return all(PARTITION).thenApply(rows -> {
            Map<String, Setback> setbacks = new HashMap<>();
            rows.forEach(row -> setbacks.put(row.key(), Setback.of(row)));
            return setbacks;
        });
    }

    /** The site's time has gone from the one to the other. */
    CompletableFuture<Void> note(long fromMicros, long toMicros) {
        long highest = fromMicros + SiteClock.ageMicros(limits);
        boolean isSetBack = fromMicros - toMicros > SiteClock.ageMicros(limits);
        return load().thenCompose(setbacks -> {
            if (!isSetBack && setbacks.values().stream().allMatch(it -> it.micros() == 0)) {
                return Async.done();
            }
            return all(RepairWatermark.PARTITION).thenCompose(parts -> {
                List<MetadataRow> changed = new ArrayList<>();
                for (MetadataRow row : parts) {
                    RepairWatermark part = RepairWatermark.of(row);
                    Setback last = setbacks.getOrDefault(row.key(), Setback.NONE);
                    if (isSetBack) {
                        long micros = last.micros() + highest - toMicros;
                        changed.add(new Setback(
                                        last.stamp() + 1,
                                        micros,
                                        part.micros(),
                                        Math.max(highest, last.highestMicros()))
                                .toRow(row.key()));
                    } else if (last.micros() > 0) {
                        Setback next = last.after(part, toMicros);
                        if (!next.equals(last)) {
                            changed.add(next.toRow(row.key()));
                        }
                    }
                }
                return changed.isEmpty() ? Async.done() : ports.metadata().write(PARTITION, changed);
            });
        });
    }

    private CompletableFuture<List<MetadataRow>> all(MetadataPartition partition) {
        return MetadataReads.all(ports, partition, limits.partitionPageLines());
    }
}
