package dev.decant.upgrade.cql;

import com.datastax.oss.driver.internal.core.util.RoutingKey;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Storage;
import java.nio.ByteBuffer;
import java.util.HexFormat;

/** One partition of a {@code rows} table. */
record PartitionKey(String storage, int index) {
    static PartitionKey of(Storage storage, Key key) {
        return new PartitionKey(storage.id(), storage.shardOf(key.hash()));
    }

    /** A storage's id as the table holds it. */
    static ByteBuffer idBytes(String storage) {
        return ByteBuffer.wrap(HexFormat.of().parseHex(storage));
    }

    /** The driver works this out by itself, except for a statement with {@code shard IN}. */
    static ByteBuffer routingKey(String storage, int index) {
        return RoutingKey.compose(
                idBytes(storage), ByteBuffer.allocate(Integer.BYTES).putInt(0, index));
    }
}
