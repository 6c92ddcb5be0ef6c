package dev.decant.store.transfer;

import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.RowHead;
import dev.decant.store.call.Call;
import dev.decant.store.call.Call.Callee;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Shard;
import dev.decant.store.format.Tag;
import dev.decant.store.port.Network.Lane;
import dev.decant.store.transfer.TransferCalls.Outcome;
import java.util.List;

/** The calls that follow a collecting move, once its old copies are purged. Those that give an outcome are {@link Errands}. */
public final class ErasureCalls {
    /** The shards of tables of that name, purged or not, and those whose table the replica does not know. It is refused while
     * the replica has yet to carry from a folder that it has set aside, which may have more. */
    public static final Call<AskCopies, TransferCalls.Inventory> COPIES =
            new Call<>(110, "copies", Callee.VOTER, Lane.STREAM, AskCopies.class, TransferCalls.Inventory.class);

    /** Its rows are the markers up to the floor that the site's quorum has in the shards. */
    public static final Call<Erasure, Outcome> COUNT_MARKERS = errand(111, "count-markers");

    /** It gives a row if the log has entries beyond the vector that are to be erased. */
    public static final Call<Erasure, Outcome> FIND_UNREAD = errand(112, "find-unread");

    /** It gives a row unless this run of the replica had done that erasure before. */
    public static final Call<Erasure, Outcome> ERASE = errand(113, "erase");

    public static final Call<Call.Nothing, AllWiped> WIPED =
            new Call<>(114, "wiped", Callee.VOTER, Lane.STREAM, Call.Nothing.class, AllWiped.class);

    /** The purge of {@linkplain TransferCalls.Carry#isOfAStray a shard that no site can place}. Code 115 listed markers until 0.6.0. */
    public static final Call<TransferCalls.Carry, Outcome> PURGE_STRAY =
            TransferCalls.errand(116, "purge-stray", Lane.STREAM, TransferCalls.Carry.class);

    /** From format level 5: see {@link KeptElsewhere}. */
    public static final Call<AskKept, Kept> KEPT =
            new Call<>(117, "kept", Callee.REPLICA, Lane.STREAM, AskKept.class, Kept.class);

    private ErasureCalls() {}

    private static Call<Erasure, Outcome> errand(int code, String name) {
        return TransferCalls.errand(code, name, Lane.STREAM, Erasure.class);
    }

    /** See {@link dev.decant.store.format.ShardRecord#wipedUpTo}. */
    public record Wiped(@Tag(1) Shard shard, @Tag(2) long upTo) {}

    public record AllWiped(@Tag(1) List<Wiped> shards) {}

    public record AskKept(@Tag(1) Shard shard, @Tag(2) List<RowHead> documents) {}

    /**
     * @param aside the keys of those documents that the replica has in {@code aside/}
     * @param unpurged the keys of those that it still has in the shard
     */
    public record Kept(
            @Tag(1) List<Key> aside,
            @Tag(2) List<Key> unpurged,
            @Tag(3) long bornMicros) {}

    public record AskCopies(@Tag(1) String table) {}

    /**
     * @param target the id of the storage that the collecting move made
     * @param vector to find entries, a feed's position. To erase, what the replica must cover first
     */
    public record Erasure(
            @Tag(1) String target,
            @Tag(2) List<Shard> shards,
            @Tag(3) long floor,
            @Tag(4) LogVector vector) {}
}
