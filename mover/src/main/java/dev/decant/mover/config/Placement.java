package dev.decant.mover.config;

import dev.decant.protocol.row.PlacementName;
import dev.decant.protocol.support.RecordCodec;

/**
 * Where storages can be kept.
 *
 * @param name the {@linkplain PlacementName full name}, as storages hold it
 * @param cold whether it trades the speed of reads for disk space
 * @param closed it takes no new storages. It is never forgotten, as an order that raced its closing may still name it
 */
public record Placement(String name, boolean cold, boolean closed) {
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
        return new Placement(name, cold, true);
    }

    byte[] toBytes() {
        return RecordCodec.out().flag(cold).flag(closed).seal();
    }

    static Placement of(String name, byte[] bytes) {
        return RecordCodec.read(bytes, in -> new Placement(name, in.flag(), in.flag()));
    }
}
