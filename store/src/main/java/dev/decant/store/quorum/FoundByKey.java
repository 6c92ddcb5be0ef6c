package dev.decant.store.quorum;

import dev.decant.protocol.port.LatestVersion;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.RowHead;
import dev.decant.store.call.Answer;
import dev.decant.store.call.ReplicaCalls.Found;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** A quorum's answers to a read of several keys, which were asked for in their order. */
record FoundByKey(List<Answer<Found>> quorum) {
    /** An answer that ends before a key says nothing of it, and above all not that it is absent. */
    boolean reaches(Key key) {
        for (Answer<Found> answer : quorum) {
            Optional<Key> next = answer.body().next();
            if (next.isPresent() && next.get().compareTo(key) <= 0) {
                return false;
            }
        }
        return true;
    }

    /** As if only this key had been asked for. */
    List<Answer<Found>> about(Key key) {
        List<Answer<Found>> answers = new ArrayList<>(quorum.size());
        for (Answer<Found> it : quorum) {
            Found found = new Found(
                    find(it.body().rows(), Row::key, key),
                    find(it.body().heads(), RowHead::key, key),
                    Optional.empty());
            answers.add(new Answer<>(it.from(), it.voice(), found));
        }
        return answers;
    }

    /** Of a read of heads. */
    LatestVersion latest(Key key) {
        long micros = 0;
        List<Long> clocks = new ArrayList<>(quorum.size());
        for (Answer<Found> answer : quorum) {
            clocks.add(answer.voice().clockMicros());
            for (RowHead head : find(answer.body().heads(), RowHead::key, key)) {
                micros = Math.max(micros, head.greatestMicros());
            }
        }
        return new LatestVersion(micros, clocks);
    }

    private static <T> List<T> find(List<T> sorted, Function<T, Key> keyOf, Key key) {
        int from = 0;
        int to = sorted.size();
        while (from < to) {
            int middle = (from + to) >>> 1;
            int order = keyOf.apply(sorted.get(middle)).compareTo(key);
            if (order == 0) {
                return List.of(sorted.get(middle));
            } else if (order < 0) {
                from = middle + 1;
            } else {
                to = middle;
            }
        }
        return List.of();
    }
}
