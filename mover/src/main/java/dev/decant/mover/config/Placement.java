package dev.decant.mover.config;

import dev.decant.protocol.row.PlacementName;
import dev.decant.protocol.support.RecordCodec;
import java.util.List;

/**
 * Where storages can be kept.
 *
 * @param name the {@linkplain PlacementName full name}, as storages hold it
 * @param cold whether it trades the speed of reads for disk space
 * @param closed it takes no new storages. It is never forgotten, as an order that raced its closing may still name it
 * @param groups those that new storages are spread over. None on Cassandra
 */
public record Placement(String name, boolean cold, boolean closed, List<Long> groups) {
    /** Of a short name. */
    public static final String NAME = "(?!catalog)[a-z][a-z0-9-]{0,39}";

    /** What a placement's replicas are tuned for. */
    public enum Profile {
        /** A point read unpacks as little as it can. */
        HOT,
        /** The least disk. */
        COLD
    }

    public Placement(String name, boolean cold, boolean closed) {
        this(name, cold, closed, List.of());
    }

    /** Nobody keeps the builders' disks safe, so a placement on their ring is closed, whatever any record says. */
    public Placement {
        closed |= isOnBuilders(name);
    }

    public static boolean isOnBuilders(String name) {
        return PlacementName.parse(name).ring().equals(PlacementName.BUILDERS);
    }

    public String shortName() {
        return PlacementName.shorten(name);
    }

    public String ring() {
        return PlacementName.parse(name).ring();
    }

    public boolean isCalled(String given) {
        return PlacementName.parse(name).isCalled(given);
    }

    public Placement close() {
        return new Placement(name, cold, true, groups);
    }

    public Placement withGroups(List<Long> made) {
        return new Placement(name, cold, closed, made);
    }

    public byte[] toBytes() {
        RecordCodec.Out out = RecordCodec.out().flag(cold).flag(closed);
        return (groups.isEmpty() ? out : out.list(groups, RecordCodec.Out::number)).seal();
    }

    /** One of which only the name is left. This is how a topology gives the profile. */
    public static Placement unrecorded(String name) {
        return new Placement(name, name.startsWith("cold"), true);
    }

    public static Placement of(String name, byte[] bytes) {
        return RecordCodec.read(
                bytes,
                in -> new Placement(
                        name, in.flag(), in.flag(), in.hasMore() ? in.list(RecordCodec.In::number) : List.of()));
    }
}
