package dev.decant.lab.rig;

import dev.decant.lab.load.LatencyLog.Request;
import dev.decant.lab.rig.BatchTimeline.Period;
import dev.decant.lab.rig.RoundRatio.Round;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Sorts the requests of the batches that went in turns by round, and by whether the work was running or held. */
final class LatencyCount {
    static final String MOVING = "moving";
    static final String UNTIL_PROMOTED = "untilPromoted";
    private static final String DISK_WORK = "diskWork";
    private static final int LEAST_ROUNDS = 6;

    /** @param round by its first second */
    private record Slot(BatchTimeline batch, long round, String phase, boolean held) {}

    private record Series(String name, boolean write) {}

    private final Map<Long, Slot> slots = new HashMap<>();
    private final Map<Series, Map<Long, Round>> rounds = new HashMap<>();

    LatencyCount(List<BatchTimeline> batches) {
        batches.forEach(this::include);
    }

    /** Before any of its requests is added. */
    void include(BatchTimeline batch) {
        for (long second = batch.began(); batch.inTurns() && second < batch.diskWorkEnded(); second++) {
            slots.put(second, slot(batch, second));
        }
    }

    /** Whether the requests of that second count as held. */
    boolean isHeld(long second) {
        Slot slot = slots.get(second);
        return slot != null && slot.held();
    }

    /** {@link #ratios}, and always that until the last promotion. After a short batch, calm disk work can outweigh it in the pool. */
    Map<String, RoundRatio> undiluted(boolean write) {
        Map<String, RoundRatio> ratios = ratios(write);
        ratios.computeIfAbsent(UNTIL_PROMOTED, any -> RoundRatio.of(rounds(UNTIL_PROMOTED, write)));
        return ratios;
    }

    private static Slot slot(BatchTimeline batch, long second) {
        return new Slot(
                batch,
                second - (second - batch.began()) % BatchTimeline.ROUND_SECONDS,
                second < batch.promoted() ? UNTIL_PROMOTED : DISK_WORK,
                batch.held().stream().anyMatch(hold -> hold.has(second)));
    }

    void add(Request request) {
        Slot slot = slots.get(request.second());
        if (slot == null) {
            return;
        }
        Round all = round(slot.phase(), request, slot);
        (slot.held() ? all.held() : all.measured()).recordValue(request.micros());
        Period moving = slot.batch().moving().get(request.table());
        if (moving != null && moving.has(request.second())) {
            round(MOVING, request, slot).measured().recordValue(request.micros());
        } else if (slot.held() && slot.phase().equals(UNTIL_PROMOTED)) {
            round(MOVING, request, slot).held().recordValue(request.micros());
        }
    }

    /** By what is compared: each phase of the batches, or both together if the second is too short, and moving tables. */
    Map<String, RoundRatio> ratios(boolean write) {
        Map<String, List<Round>> compared = new LinkedHashMap<>();
        List<Round> untilPromoted = rounds(UNTIL_PROMOTED, write);
        List<Round> diskWork = rounds(DISK_WORK, write);
        if (diskWork.stream().filter(Round::hasBoth).count() >= LEAST_ROUNDS) {
            compared.put(UNTIL_PROMOTED, untilPromoted);
            compared.put(DISK_WORK, diskWork);
        } else {
            Map<Long, Round> both = new TreeMap<>(series(UNTIL_PROMOTED, write));
            series(DISK_WORK, write)
                    .forEach((start, round) -> both.merge(start, round, (a, b) -> Round.pool(List.of(a, b))));
            compared.put("pooled", new ArrayList<>(both.values()));
        }
        compared.put(MOVING, rounds(MOVING, write));
        Map<String, RoundRatio> ratios = new LinkedHashMap<>();
        compared.forEach((name, some) -> ratios.computeIfAbsent(name, any -> RoundRatio.of(some)));
        return ratios;
    }

    private List<Round> rounds(String name, boolean write) {
        return List.copyOf(series(name, write).values());
    }

    private Round round(String name, Request request, Slot slot) {
        return series(name, request.write()).computeIfAbsent(slot.round(), any -> new Round());
    }

    private Map<Long, Round> series(String name, boolean write) {
        return rounds.computeIfAbsent(new Series(name, write), any -> new TreeMap<>());
    }
}
