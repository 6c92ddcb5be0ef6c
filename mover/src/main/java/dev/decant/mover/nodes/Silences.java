package dev.decant.mover.nodes;

import dev.decant.store.format.NodeRef;
import dev.decant.store.format.Standing;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** How long each of a site's nodes has been down, counting only the time in which one mover has kept looking. */
final class Silences {
    /** With more of a site than this part down, the cause is likelier a switch than the machines. */
    private static final int PARTS = 50;

    private final Map<String, Duration> downFor = new HashMap<>();
    private boolean isOutage;

    /** Gives the nodes that are to be replaced. */
    Set<String> note(SiteSurvey survey, Duration sinceLastLook, Duration replaceAfter) {
        List<NodeRef> members = survey.nodes().stream()
                .filter(it -> survey.stageOf(it).takesReplicas() || survey.stageOf(it) == Standing.Stage.DRAINING)
                .toList();
        Set<String> holding = survey.groups().stream()
                .flatMap(it -> it.candidatesIn(survey.site()).stream())
                .map(it -> it.node().name())
                .collect(Collectors.toSet());
        // One that has been replaced is no longer part of an outage.
        List<String> down = members.stream()
                .filter(survey::isDown)
                .map(NodeRef::name)
                .filter(holding::contains)
                .toList();
        downFor.keySet().retainAll(new HashSet<>(down));
        boolean wasOutage = isOutage;
        isOutage = down.size() > 1 && down.size() * PARTS > members.size();
        if (isOutage || wasOutage) {
            // Its time does not count, or the last few to return would be replaced at once. The time before it does: in
            // a
            // small site every reboot beside a dead node is an outage.
            if (!isOutage) {
                down.forEach(name -> downFor.putIfAbsent(name, Duration.ZERO));
            }
            return Set.of();
        }
        down.forEach(name ->
                downFor.compute(name, (same, before) -> before == null ? Duration.ZERO : before.plus(sinceLastLook)));
        return downFor.entrySet().stream()
                .filter(it -> it.getValue().compareTo(replaceAfter) >= 0)
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }
}
