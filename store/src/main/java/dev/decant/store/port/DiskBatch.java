package dev.decant.store.port;

import java.util.ArrayList;
import java.util.List;

/** Changes that take effect together, in their order. */
public final class DiskBatch {
    public sealed interface Change {}

    public record Put(Disk.Column column, byte[] key, byte[] value) implements Change {}

    public record Delete(Disk.Column column, byte[] key) implements Change {}

    /** From {@code from} up to, and without, {@code to}. */
    public record DeleteRange(Disk.Column column, byte[] from, byte[] to) implements Change {}

    private final List<Change> changes = new ArrayList<>();

    public DiskBatch put(Disk.Column column, byte[] key, byte[] value) {
        changes.add(new Put(column, key, value));
        return this;
    }

    public DiskBatch delete(Disk.Column column, byte[] key) {
        changes.add(new Delete(column, key));
        return this;
    }

    public DiskBatch deleteRange(Disk.Column column, byte[] from, byte[] to) {
        changes.add(new DeleteRange(column, from, to));
        return this;
    }

    public List<Change> changes() {
        return changes;
    }
}
