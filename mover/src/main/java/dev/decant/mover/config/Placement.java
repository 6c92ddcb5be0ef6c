package dev.decant.mover.config;

import dev.decant.protocol.row.PlacementName;
import dev.decant.protocol.support.RecordCodec;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Where storages can be kept.
 *
 * @param name the {@linkplain PlacementName full name}, as storages hold it
 * @param cold whether it trades the speed of reads for disk space
 * @param closed it takes no new storages. It is never forgotten, as an order that raced its closing may still name it
 * @param groups those that new storages are spread over
 * @param sites the only ones that store its tables, or none if all do. The others use the first that is not retired
 * @param bucket where an archive keeps its rows, or empty. An archive is cold too
 */
public record Placement(
        String name, boolean cold, boolean closed, List<Long> groups, List<String> sites, String bucket) {
    /** Of a short name. */
    public static final String NAME = "(?!catalog)[a-z][a-z0-9-]{0,39}";

    /** An archive's node keeps less than this share. The rest is for later writes. */
    public static final int ARCHIVED_FOR_ONE_KEPT = 50;

    /** What a placement's replicas are tuned for. */
    public enum Profile {
        /** A point read unpacks as little as it can. */
        HOT,
        /** Less disk. */
        COLD,
        /** The rows that a move brings lie in a bucket. */
        ARCHIVE;

        /** @throws IllegalArgumentException unless what an operator has given of the two goes together */
        public static void requireFits(@Nullable Profile profile, @Nullable String bucket) {
            if (bucket != null && bucket.isEmpty()) {
                throw new IllegalArgumentException("a placement's bucket must be one that the topology names");
            } else if (profile != null && (profile == ARCHIVE) != (bucket != null)) {
                throw new IllegalArgumentException(
                        bucket == null
                                ? "the profile archive needs a bucket"
                                : "a placement with a bucket has the profile archive");
            }
        }

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public Placement(String name, boolean cold, boolean closed) {
        this(name, cold, closed, List.of());
    }

    public Placement(String name, boolean cold, boolean closed, List<Long> groups) {
        this(name, cold, closed, groups, List.of(), "");
    }

    public boolean isArchive() {
        return !bucket.isEmpty();
    }

    /** About what one replica keeps on its node of a table that moves here, with no hope of compression. */
    public long bytesOnANode(long tableBytes) {
        return isArchive() ? tableBytes / ARCHIVED_FOR_ONE_KEPT : tableBytes;
    }

    public Profile profile() {
        if (isArchive()) {
            return Profile.ARCHIVE;
        }
        return cold ? Profile.COLD : Profile.HOT;
    }

    /** An archive in that bucket, or the same if its name is empty. */
    public Placement inBucket(String named) {
        return new Placement(name, cold || !named.isEmpty(), closed, groups, sites, named);
    }

    public boolean isIn(String site) {
        return sites.isEmpty() || sites.contains(site);
    }

    public boolean hasSitesOf(Placement other) {
        return sites.containsAll(other.sites) && other.sites.containsAll(sites);
    }

    public boolean isLike(Placement other) {
        return profile() == other.profile() && hasSitesOf(other);
    }

    public Placement onlyIn(List<String> some) {
        return new Placement(name, cold, closed, groups, some, bucket);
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
        return new Placement(name, cold, true, groups, sites, bucket);
    }

    public Placement withGroups(List<Long> made) {
        return new Placement(name, cold, closed, made, sites, bucket);
    }

    public byte[] toBytes() {
        RecordCodec.Out out = RecordCodec.out().flag(cold).flag(closed);
        if (!groups.isEmpty() || !sites.isEmpty() || isArchive()) {
            out.list(groups, RecordCodec.Out::number);
        }
        if (!sites.isEmpty() || isArchive()) {
            out.list(sites, RecordCodec.Out::text);
        }
        return (isArchive() ? out.text(bucket) : out).seal();
    }

    public static Placement of(String name, byte[] bytes) {
        return RecordCodec.read(
                bytes,
                in -> new Placement(
                        name,
                        in.flag(),
                        in.flag(),
                        in.hasMore() ? in.list(RecordCodec.In::number) : List.of(),
                        in.hasMore() ? in.list(RecordCodec.In::text) : List.of(),
                        in.hasMore() ? in.text() : ""));
    }
}
