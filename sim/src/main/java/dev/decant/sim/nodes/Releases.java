package dev.decant.sim.nodes;

import dev.decant.protocol.level.ClusterLevel;
import dev.decant.protocol.level.Release;
import dev.decant.sim.machine.Machine;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Which release each machine runs. A process of the earlier release runs this code too, but says that it knows only the oldest format
 * level, and acts so.
 */
public final class Releases {
    /** The latest run of a node, server or mover. */
    public record Running(Machine machine, String site, Release release, ClusterLevel level) {
        public String name() {
            return machine.toString();
        }
    }

    private final Map<String, Release> installed = new HashMap<>();
    private final Map<String, Running> runs = new TreeMap<>();
    private final Release usual;

    /** @param usual for machines that have had no other installed */
    Releases(Release usual) {
        this.usual = usual;
    }

    /** It counts from the machine's next start. */
    public void install(String machine, Release release) {
        installed.put(machine, release);
    }

    Release of(String machine) {
        return installed.getOrDefault(machine, usual);
    }

    void started(Machine machine, String site, ClusterLevel level) {
        runs.put(machine.toString(), new Running(machine, site, of(machine.toString()), level));
    }

    public Stream<Running> running() {
        return runs.values().stream().filter(it -> !it.machine.isCrashed());
    }
}
