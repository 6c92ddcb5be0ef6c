package dev.decant.bulk;

import dev.decant.protocol.port.ChangeLog.Change;
import dev.decant.protocol.port.ChangeLog.Source;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.ShardId;

/** A {@link Change} as a node stores and sends it. A node knows no placements. */
public record LoggedChange(String storageId, int shard, HashRange range, int sourceCode) {
    private static final int LOCAL_WRITE = 1;
    private static final int REMOTE_WRITE = 2;
    private static final int FILE = 3;

    public static LoggedChange of(String storageId, int shard, HashRange range, Source source) {
        int code =
                switch (source) {
                    case LOCAL_WRITE -> LOCAL_WRITE;
                    case REMOTE_WRITE -> REMOTE_WRITE;
                    case FILE -> FILE;
                };
        return new LoggedChange(storageId, shard, range, code);
    }

    Change in(String placement) {
        Source source =
                switch (sourceCode) {
                    case LOCAL_WRITE -> Source.LOCAL_WRITE;
                    case REMOTE_WRITE -> Source.REMOTE_WRITE;
                    case FILE -> Source.FILE;
                    default -> throw new IllegalArgumentException("not a source of changes: " + sourceCode);
                };
        return new Change(new ShardId(placement, storageId, shard), range, source);
    }
}
