package dev.decant.cli.verb;

import dev.decant.cli.terminal.ExitCode;
import dev.decant.cli.terminal.FailureMessages;
import dev.decant.cli.terminal.Units;
import dev.decant.client.Call;
import dev.decant.client.DecantException;
import dev.decant.client.Machines;
import dev.decant.client.StorageNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;

/**
 * Adding, draining or removing some nodes, and watching that.
 *
 * @param verb follows "would"
 * @param passing the stages on the way to the last
 */
record NodeChange(
        String verb,
        List<String> names,
        List<String> passing,
        Optional<String> lastStage,
        BiFunction<Machines, String, Call<Machines.Change>> call) {
    /** Another server may not have heard of the change at once. */
    private static final Duration TIME_TO_HEAR = Duration.ofSeconds(10);

    void run(ChangeSession session, ProgressWatcher.IfAsked watch) {
        run(session, watch, (machines, name) -> call.apply(machines.dryRun(), name));
    }

    /** @param rehearsal every node passes it before the first is changed */
    void run(
            ChangeSession session,
            ProgressWatcher.IfAsked watch,
            BiFunction<Machines, String, Call<Machines.Change>> rehearsal) {
        Machines machines = session.client().machines();
        List<Machines.Change> planned = names.stream()
                .map(it -> rehearsal.apply(machines, it).execute())
                .toList();
        if (!session.proceedsTo(verb + " " + String.join(" and ", names) + ", and " + effectOf(planned))) {
            return;
        }
        List<Machines.Change> changes = new ArrayList<>();
        for (String name : names) {
            try {
                changes.add(call.apply(machines, name).execute());
            } catch (DecantException.Refused refused) {
                throw changes.isEmpty() ? refused : FailureMessages.afterChanges(refused);
            }
        }
        if (watch.isAsked()) {
            Progress progress = new Progress(changes);
            watch.until(session, session.client().nodes(), progress::isDone, progress::read);
        }
        session.show(
                changes,
                all -> watch.isAsked()
                        ? "Done."
                        : "The site's nodes will " + effectOf(all) + ". `decant node list` shows how far they are.");
    }

    private static String effectOf(List<Machines.Change> changes) {
        int stranded = changes.stream().mapToInt(Machines.Change::stranded).sum();
        return "copy %d replicas of about %s"
                        .formatted(
                                changes.stream()
                                        .mapToInt(Machines.Change::replicas)
                                        .sum(),
                                Units.bytes(bytesOf(changes)))
                + (stranded == 0 ? "" : "; %d more have nowhere to go until a node is added".formatted(stranded));
    }

    private static long bytesOf(List<Machines.Change> changes) {
        return changes.stream().mapToLong(Machines.Change::bytes).sum();
    }

    /** A node that has been removed is not listed. */
    private static Optional<String> stageOf(String name, List<StorageNode> nodes) {
        return nodes.stream()
                .filter(it -> it.name().equals(name))
                .map(StorageNode::stage)
                .findFirst();
    }

    /** Goes by how much the nodes' disks have grown or shrunk, or by their replicas if they are down. */
    private final class Progress {
        final long bytes;
        final long replicas;
        final Map<String, StorageNode> first = new HashMap<>();
        final Set<String> finished = new HashSet<>();
        long onCourseNanos = System.nanoTime();

        Progress(List<Machines.Change> changes) {
            bytes = bytesOf(changes);
            replicas = changes.stream()
                    .mapToLong(it -> (long) it.replicas() + it.stranded())
                    .sum();
        }

        /** The names of those that are not at their last stage. A node that is removed after reaching it stays finished. */
        List<String> pending(List<StorageNode> all) {
            for (String name : names) {
                Optional<String> stage = stageOf(name, all);
                if (stage.equals(lastStage)) {
                    finished.add(name);
                } else if (stage.isPresent() && !stage.get().equals("removed")) {
                    finished.remove(name);
                }
            }
            return names.stream().filter(it -> !finished.contains(it)).toList();
        }

        /** Fails once a node has been given another course. */
        boolean isDone(List<StorageNode> all) {
            List<String> pending = pending(all);
            Optional<String> astray = pending.stream()
                    .filter(it -> stageOf(it, all).filter(passing::contains).isEmpty())
                    .findFirst();
            if (astray.isEmpty()) {
                onCourseNanos = System.nanoTime();
            } else if (System.nanoTime() - onCourseNanos > TIME_TO_HEAR.toNanos()) {
                throw ExitCode.FAILED.because("this has been called off: node %s is %s"
                        .formatted(astray.get(), stageOf(astray.get(), all).orElse("removed")));
            }
            return pending.isEmpty();
        }

        ProgressWatcher.Reading read(List<StorageNode> all) {
            List<String> pending = pending(all);
            List<StorageNode> nodes =
                    all.stream().filter(it -> names.contains(it.name())).toList();
            double fraction = pending.isEmpty()
                    ? 1
                    : Math.min(1, nodes.stream().mapToDouble(this::partDoneBy).sum());
            return new ProgressWatcher.Reading(
                    pending.isEmpty() ? "done" : "copying",
                    new ProgressWatcher.Amount((long) (fraction * bytes), fraction, null),
                    nodes.stream()
                            .filter(it -> pending.contains(it.name()))
                            .map(it -> "%s is %s, with %d replicas".formatted(it.name(), it.state(), it.replicas()))
                            .findFirst()
                            .orElse(null));
        }

        double partDoneBy(StorageNode now) {
            StorageNode then = first.computeIfAbsent(now.name(), name -> now);
            return now.usedBytes() == null || then.usedBytes() == null
                    ? Math.abs(now.replicas() - then.replicas()) / (double) Math.max(1, replicas)
                    : Math.abs(now.usedBytes() - then.usedBytes()) / (double) Math.max(1, bytes);
        }
    }
}
