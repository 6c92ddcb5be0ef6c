package dev.decant.store.transfer;

import dev.decant.protocol.row.Coded;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.store.call.Call;
import dev.decant.store.format.Holder;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Shard;
import dev.decant.store.format.ShardRecord;
import dev.decant.store.format.Tag;
import dev.decant.store.port.Network;
import dev.decant.store.transfer.TransferCalls.Outcome;
import java.util.List;

/** From format level 7: whether an archive's replica can read its objects, and the mending of those that it cannot. */
public final class ArchiveCalls {
    /** Fails unless the replica passes, and says why. */
    public static final Call<Check, Outcome> CHECK =
            TransferCalls.errand(225, "check-objects", Network.Lane.STREAM, Check.class);

    /** Fails unless the shard has no bad object afterwards. */
    public static final Call<MendObjects, Outcome> MEND =
            TransferCalls.errand(226, "mend-objects", Network.Lane.STREAM, MendObjects.class);

    /** Asked of any copy's replica, by one that mends. */
    static final Call<AskDonation, Donated> DONATE =
            new Call<>(227, "donate", Call.Callee.REPLICA, Network.Lane.BULK, AskDonation.class, Donated.class);

    private ArchiveCalls() {}

    /** Each includes those before it. */
    public enum Depth implements Coded {
        /** One block can be read, and no object is known to be bad. That is enough for what can be undone. */
        SAMPLE(1),
        /** The bucket lists every object. */
        LISTED(2),
        /** Every block has been read. Nothing less lets another copy go. */
        READ(3);

        private final int code;

        Depth(int code) {
            this.code = code;
        }

        @Override
        public int code() {
            return code;
        }
    }

    public record Check(@Tag(1) Shard shard, @Tag(2) Depth depth) {}

    /** @param objects some of those that are bad */
    public record Damage(@Tag(1) Shard shard, @Tag(2) List<String> objects) {}

    public record Donor(@Tag(1) Shard shard, @Tag(2) Holder holder) {}

    /**
     * @param donors the shards of one copy that share hashes with this one. With none, the replica only looks again
     * @param isCopiedEverywhere whether every site has given its replicas of the shard all that any site's fill brought
     * @param floor that of the collection which made the shard, or 0
     * @param floorOfTable up to where the donors may lack deletion markers, or 0
     */
    public record MendObjects(
            @Tag(1) Damage damage,
            @Tag(2) List<Donor> donors,
            @Tag(3) boolean isCopiedEverywhere,
            @Tag(4) long floor,
            @Tag(5) long floorOfTable) {}

    /** @param forQuorum whether the donor must first have all that its site's quorum has */
    record AskDonation(
            @Tag(1) Shard shard,
            @Tag(2) Key from,
            @Tag(3) Key to,
            @Tag(4) LogVector baseline,
            @Tag(5) boolean forQuorum) {}

    /**
     * The donor's rows up to the cut {@code end}, and its record and vector as of then.
     *
     * @param later those that it has logged beyond the baseline
     */
    record Donated(
            @Tag(1) ShardRecord record,
            @Tag(2) LogVector vector,
            @Tag(3) List<Row> earlier,
            @Tag(4) List<Row> later,
            @Tag(5) Key end) {}
}
