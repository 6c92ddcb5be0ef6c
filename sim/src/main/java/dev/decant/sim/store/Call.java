package dev.decant.sim.store;

import dev.decant.protocol.catalog.Catalog;
import dev.decant.protocol.catalog.Fact;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.sim.machine.Machine;
import java.util.List;
import java.util.Locale;

/**
 * A call to the store, as a fault injector or the trace sees it.
 *
 * @param target a partition's name, or a storage
 * @param payload the lines or rows of a write
 */
public record Call(Machine caller, Verb verb, Object target, List<?> payload) {
    private static final String FACTS = Catalog.partitionOf("").name();

    public enum Verb {
        READ,
        SCAN,
        SETTLE,
        /** A read at a majority of all replicas. */
        WRITE,
        ERASE
    }

    /** The steps that it writes, if it writes facts. */
    public List<Fact.Reached> steps() {
        return facts(Fact.Reached.class);
    }

    /** Notifications lie beside the facts, under a name that no table has. */
    public <T extends Fact> List<T> facts(Class<T> kind) {
        if (verb != Call.Verb.WRITE || table().isEmpty() || table().startsWith("!")) {
            return List.of();
        }
        return payload.stream()
                .map(line -> Fact.of((MetadataRow) line))
                .filter(kind::isInstance)
                .map(kind::cast)
                .toList();
    }

    /** The table whose facts it reads or writes, or empty. */
    public String table() {
        return target instanceof String partition && partition.startsWith(FACTS)
                ? partition.substring(FACTS.length())
                : "";
    }

    @Override
    public String toString() {
        return verb.name().toLowerCase(Locale.ROOT) + " " + target + (payload.isEmpty() ? "" : " " + payload);
    }
}
