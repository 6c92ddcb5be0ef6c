package dev.decant.store.port;

import java.time.Duration;

/** The store's bounds and periods. No promise rests on their values, and the simulator makes them tiny. */
public interface StoreLimits {
    StoreLimits STANDARD = new StoreLimits() {};

    /** For a call that a replica answers without waiting for anything but its disk. */
    default Duration callTimeout() {
        return Duration.ofSeconds(5);
    }

    /** A read that has no quorum after this long asks the third replica too. */
    default Duration hedgeAfter() {
        return Duration.ofMillis(8);
    }

    /** The same for an archive, whose every read waits for a bucket. */
    default Duration archiveHedgeAfter() {
        return Duration.ofSeconds(1);
    }

    /** How long a proposer may keep its turn at a key, while others wait. */
    default Duration turnLasts() {
        return Duration.ofMillis(500);
    }

    /** A page of rows ends once it has this many bytes. */
    default int pageBytes() {
        return 1 << 20;
    }

    /** A client's read of a larger row is first told its size, and then waits for its turn. */
    default int largeRowBytes() {
        return 16 << 10;
    }

    /** What one process's reads of such rows may have asked for at once. */
    default int largeReadBytesAtOnce() {
        return 8 << 20;
    }

    /** How long one waits for its turn, while others are being answered. */
    default Duration largeReadWait() {
        return Duration.ofSeconds(30);
    }

    /** A fill sends its rows in pieces of this size, each of which becomes a file. */
    default int pieceBytes() {
        return 8 << 20;
    }

    /** A piece whose files are fetched may be so large, if no more than {@link #pieceBytes} of it is in the heap. */
    default int fetchedPieceBytes() {
        return 2 * pieceBytes();
    }

    /** Pieces of each priority that a node sends at once. */
    default int piecesAtOnce() {
        return 4;
    }

    /** What a node keeps beside its heap of files that wait to be fetched. Further ones go in calls, as between sites. */
    default long offeredBytes() {
        return 2L * piecesAtOnce() * fetchedPieceBytes();
    }

    /** A node refuses pieces while this many bytes of them are arriving, or wait for its disk at one pace. */
    default long waitingPieceBytes() {
        return queuedBytes();
    }

    /** A piece crosses the network in calls of this size, so that no loop spends long on one. */
    default int partBytes() {
        return 240 << 10;
    }

    /** A copy of a whole replica whose pages come less often than this gets larger ones. */
    default Duration clonePageEvery() {
        return Duration.ofMillis(50);
    }

    /** The same while a group lacks a voter. On a busy host the threads that a page wakes take longer than the page itself. */
    default Duration urgentClonePageEvery() {
        return Duration.ofMillis(2);
    }

    /** How long one receiver may have a piece to itself, before the next gets it too. That is a few times as long as an ingest. */
    default Duration receiversTurn() {
        return Duration.ofMillis(25);
    }

    /** The rows that one digest of a fill's verification stands for. */
    default int leafRows() {
        return 32;
    }

    /** What a node remembers of the pieces that it will verify by its logs: one for each piece, and for each key or leaf to be mended. */
    default int comparedKeys() {
        return 1 << 17;
    }

    /** In one page of a replica's inventory. */
    default int inventoryShards() {
        return 4096;
    }

    /** The entries of the log that a carry takes at a time. */
    default int carriedKeys() {
        return 4096;
    }

    /** The rest before something that failed is tried again. */
    default Duration retryAfter() {
        return Duration.ofMillis(200);
    }

    /** How long the catalog remembers the erasure of one key, or of a range in a site's own partition. */
    default Duration erasuresLast() {
        return Duration.ofMinutes(30);
    }

    /** How long the catalog only hides a value that has ended, in case its clock is ahead. */
    default Duration endedRowsStay() {
        return Duration.ofDays(2);
    }

    /** How long a poll of the catalog goes without a read, while no replica tells of a change. */
    default Duration pollsLast() {
        return Duration.ofSeconds(20);
    }

    /** A replica reads, or fetches, at most this many keys in one go. */
    default int keysAtOnce() {
        return 1024;
    }

    /** A cell of this many bytes lies under a key of its own, so that a read of its version need not load it. */
    default int apartBytes() {
        return 16 << 10;
    }

    /** A replica refuses rows while this many bytes wait for its disk: of clients, of streams and of fills, each apart. */
    default long queuedBytes() {
        return 64 << 20;
    }

    /** What a node's replicas may have loaded at once for one use, such as the old rows that their streams' changes meet. */
    default long loadedRowBytes() {
        return 8L * pageBytes();
    }

    /** A node refuses the rows of streams while this many bytes of them wait, in all its replicas together. */
    default long waitingStreamBytes() {
        return 48 << 20;
    }

    /** A replica takes no rows of tables while its disk has less room than this, and a share of what it holds. */
    default long leastFreeBytes() {
        return 32 << 20;
    }

    /** Callers that may wait for one replica's vector. */
    default int coversAtOnce() {
        return 1 << 14;
    }

    /** A fill's rows go through a file if they have this many bytes. An ingest stops all writers for a moment. */
    default int leastFileBytes() {
        return 256 << 10;
    }

    /** Pieces of fills that wait are gathered into one file until it has this many bytes. */
    default int gatheredBytes() {
        return 16 << 20;
    }

    /** Files that one replica builds at once, at each pace. */
    default int filesAtOnce() {
        return 4;
    }

    /** How long a replica waits for a fill that its neighbour has had, before it copies the shard from there. */
    default Duration fillGrace() {
        return Duration.ofSeconds(4);
    }

    /** How long entries gather before they are sent to a neighbour. */
    default Duration nearBatchEvery() {
        return Duration.ofMillis(50);
    }

    /** The same, to another site. */
    default Duration farBatchEvery() {
        return Duration.ofMillis(100);
    }

    /**
     * A stream of a table's group that keeps flowing sends only this often, while nobody waits for it. A batch costs its two ends about as
     * much as ten rows do. Journal 4460.
     */
    default Duration spacedBatchEvery() {
        return Duration.ofMillis(300);
    }

    /** How long entries of the catalog that all sites share gather before they are sent to another site. */
    default Duration catalogBatchEvery() {
        return Duration.ofMillis(5);
    }

    /** How long a follower waits for a bare entry's row to come by another way. */
    default Duration fetchAfter() {
        return Duration.ofMillis(50);
    }

    /** A stream's greatest credit, in pages. At least 2. */
    default int streamPages() {
        return 48;
    }

    /** A stream with nothing to send says so this often. That is all that an idle replica does. */
    default Duration streamSilence() {
        return Duration.ofSeconds(2);
    }

    /** A machine that was resumed from a snapshot is found out within this. */
    default Duration rollCallEvery() {
        return Duration.ofMillis(250);
    }

    /** How often a silent replica or site is tried. */
    default Duration probeEvery() {
        return Duration.ofSeconds(1);
    }

    /** The timeout of a replica's calls to other sites, which are given up sooner if a probe overtakes them. */
    default Duration longestRoundTrip() {
        return Duration.ofMinutes(60);
    }

    /** How long a log keeps an entry that every site has. */
    default Duration logLasts() {
        return Duration.ofDays(7);
    }

    /** A replica checks and compares all of its rows at least this often. */
    default Duration backstopEvery() {
        return Duration.ofDays(14);
    }

    /** Of an archive's rows, before compression. A get fetches one, and a replica keeps about 100 bytes for each. */
    default int archiveBlockBytes() {
        return 32 << 10;
    }

    /** How often a process passes on the buckets' claims, and a mover looks whether one is lacking. */
    default Duration claimsEvery() {
        return Duration.ofMinutes(1);
    }

    /** S3 takes a request for 15 minutes after it was signed. The rest is for the signer's clock, and for a slow body. */
    default Duration putsLandWithin() {
        return Duration.ofMinutes(20);
    }

    /** How often an archive's replica lists its shards in the bucket, for objects that a purge has left. */
    default Duration archiveSweepEvery() {
        return Duration.ofMinutes(4);
    }

    /**
     * The cap on one replica's logs. With keys of 20 bytes, an entry that has a sync to itself counts 188 bytes, so this holds seven days
     * of 600 writes a second. Entries of one shard that share a sync count down to 62, which makes 1,800.
     */
    default long logBytes() {
        return 64L << 30;
    }
}
