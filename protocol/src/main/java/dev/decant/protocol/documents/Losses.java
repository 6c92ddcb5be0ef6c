package dev.decant.protocol.documents;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.row.DocumentVersion;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Version;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Stands for a set of events that can have taken acknowledged writes. A server that knows of just these <em>marks</em> the tags of its
 * writes with them. That shows a write to be younger than all of them, whatever the clocks said.
 */
record Losses(long digest) {
    static final Losses NONE = new Losses(0);

    /** An expiry sets the lowest bit of a turn's tag, and a reservation keeps the highest 40. */
    private static final long MARK = 0xff_fffeL;

    /** Both lists are sorted. */
    static Losses of(List<String> retiredSites, List<MetadataRow> ofGroups) {
        String all = Stream.concat(retiredSites.stream(), ofGroups.stream().map(it -> it.key() + "@" + it.stamp()))
                .collect(Collectors.joining("\n"));
        return all.isEmpty() ? NONE : new Losses(Key.digest(all.getBytes(UTF_8)) | 1);
    }

    Version mark(Version version) {
        if (equals(NONE)) {
            return version;
        }
        long mark = Key.digest(ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(digest)
                .putLong(version.micros())
                .array());
        return new Version(version.micros(), (version.tag() & ~MARK) | Math.max(2, mark & MARK));
    }

    /** Whether none of them can have taken that write. What builds on a younger root is younger too. */
    boolean precede(DocumentVersion version) {
        return Stream.of(version.root(), version.turn()).anyMatch(it -> mark(it).equals(it));
    }
}
