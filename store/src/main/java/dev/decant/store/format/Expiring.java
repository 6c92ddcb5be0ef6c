package dev.decant.store.format;

import dev.decant.protocol.row.Key;

/** An entry of a shard's index of deadlines: the key's row expires when that site's count reaches this one. */
public record Expiring(
        @Tag(1) int site, @Tag(2) long count, @Tag(3) Key key) {
    /** Sorts before all of the site's entries. */
    public static Expiring first(int site) {
        return new Expiring(site, 0, Key.first(0));
    }
}
