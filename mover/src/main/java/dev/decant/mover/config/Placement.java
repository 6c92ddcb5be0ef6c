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
 * @param groups those that new storages are spread over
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

    public static Placement of(String name, byte[] bytes) {
        return RecordCodec.read(
                bytes,
                in -> new Placement(
                        name, in.flag(), in.flag(), in.hasMore() ? in.list(RecordCodec.In::number) : List.of()));
    }
}
