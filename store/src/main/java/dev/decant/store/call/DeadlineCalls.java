package dev.decant.store.call;

import dev.decant.protocol.row.Key;
import dev.decant.store.call.Call.Callee;
import dev.decant.store.format.Expiring;
import dev.decant.store.format.Shard;
import dev.decant.store.format.Tag;
import dev.decant.store.port.Network.Lane;
import java.util.List;
import java.util.Optional;

/** How a mover finds the documents that are due. The answers are only hints: an expiry looks at the row itself. */
public final class DeadlineCalls {
    public static final Call<AskShards, DueShards> SHARDS =
            new Call<>(16, "due-shards", Callee.VOTER, Lane.STREAM, AskShards.class, DueShards.class);
    public static final Call<AskKeys, DueKeys> KEYS =
            new Call<>(17, "due-keys", Callee.VOTER, Lane.STREAM, AskKeys.class, DueKeys.class);

    private DeadlineCalls() {}

    public record AskShards(@Tag(1) int site, @Tag(2) long count) {}

    public record DueShard(@Tag(1) Shard shard, @Tag(2) String table) {}

    /** The filled shards that have a deadline of that site, up to that count. */
    public record DueShards(@Tag(1) List<DueShard> shards) {}

    public record AskKeys(
            @Tag(1) Shard shard,
            @Tag(2) Expiring from,
            @Tag(3) long count) {}

    /**
     * The earliest first.
     *
     * @param bytes of each one's row
     */
    public record DueKeys(
            @Tag(1) List<Key> keys,
            @Tag(2) Optional<Expiring> next,
            @Tag(64) List<Long> bytes) {}
}
