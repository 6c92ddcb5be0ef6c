package dev.decant.storage.disk;

import static java.util.Objects.requireNonNull;

import dev.decant.store.port.Disk.Column;
import java.util.List;
import java.util.Properties;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.Env;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Priority;
import org.rocksdb.RateLimiter;
import org.rocksdb.RateLimiterMode;
import org.rocksdb.UInt64AddOperator;
import org.rocksdb.WALRecoveryMode;
import org.rocksdb.WriteBufferManager;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a node's databases share: memory, threads, the pace of compaction, and their options. */
final class RocksEngine implements AutoCloseable {
    /**
     * Nodes send each other sorted files, so RocksDB's format for them is a format of the wire. A newer RocksDB must not change it: raise
     * it only behind a format level.
     */
    private static final int TABLE_FORMAT = 7;

    static final long FILE_BYTES = 64 << 20;

    /** With so many files in level 0 compaction is far behind. With twice as many, RocksDB slows writes. */
    static final int FAR_BEHIND_FILES = 20;

    static final long FAR_BEHIND_BYTES = 32L << 30;
    static final long MANIFEST_BYTES = 16 << 20;

    /** RocksDB's own default. */
    static final int MANIFEST_GROWTH_PERCENT = 500;

    /** In bytes a second. RocksDB keeps one refill when the pace is lowered, and a hold must not have long to wait for that to be spent. */
    static final long FULL_PACE = 1L << 30;

    private static final Logger LOG = LoggerFactory.getLogger("rocksdb");

    /** Leases alone fill it. A large one would take an idle node's memory, and have scans pass many deleted rows. */
    private static final long LEASES_BUFFER_BYTES = 2 << 20;

    /** Every fourth one has a whole level written again. With small ones a batch of moves outruns that. Journal 2120. */
    private static final long CATALOG_BUFFER_BYTES = 16 << 20;

    /**
     * No file is built that lies above more than this. By default a few of clients' rows could share one with a purge's deletion,
     * which then had the gigabyte below them written again. Journal 2360.
     */
    private static final long COMPACTION_BYTES = 5 * FILE_BYTES / 2;

    /** The most that RocksDB takes, which is 136 years. Journal 4022. */
    private static final long LONGEST_DELAY_SECONDS = 0xffff_ffffL;

    /** An index spells out only the first key of each run. That makes it a fifth as large, so that it fits the cache. Journal 4461. */
    private static final int INDEX_KEYS_IN_A_RUN = 16;

    /** A whole write buffer for each of the most replicas that a node begins with. */
    private static final long AMPLE_BUFFERS_BYTES = 32 * FILE_BYTES;

    private static final int MOST_COMPACTIONS_OF_A_DATABASE = 3;

    private static final long WRITTEN_AT_ONCE = 256 << 10;

    /** A compaction works off one refill without a break, and a request on the same core may wait for that. */
    private static final long REFILL_MICROS = 1000;

    private final CompactionBudget budget;
    private final SlowDeletes deletes;
    private final Cache cache;
    private final WriteBufferManager buffers;
    private final long bufferBytes;
    private final int compactionThreads;
    private final BloomFilter filter = new BloomFilter(10);

    /** Zstd's usual level, 3, was the largest single cost of a move to a cold placement. Journal 1760. */
    private final CompressionOptions quickest = new CompressionOptions().setLevel(1);

    private final UInt64AddOperator sum = new UInt64AddOperator();

    /** It paces the reads of background work, and no client's. A flush reads only its new file's end, but fails below 100 bytes a second. */
    private final RateLimiter pace =
            new RateLimiter(FULL_PACE, REFILL_MICROS, RateLimiter.DEFAULT_FAIRNESS, RateLimiterMode.READS_ONLY);

    /** A log file of its own would be written under RocksDB's mutex, so a stalled disk could stop the loop. */
    private final org.rocksdb.Logger log = new org.rocksdb.Logger(InfoLogLevel.ERROR_LEVEL) {
        @Override
        protected void log(InfoLogLevel level, String message) {
            if (level != InfoLogLevel.HEADER_LEVEL) {
                LOG.warn("{}", message);
            }
        }
    };

    private final ColumnFamilyOptions own;
    private final ColumnFamilyOptions leases;
    private final ColumnFamilyOptions catalog;
    private final ColumnFamilyOptions hot;
    private final ColumnFamilyOptions cold;

    RocksEngine(long memoryBytes, int cores, CompactionBudget budget, Room room) {
        this.budget = budget;
        deletes = new SlowDeletes(budget, room);
        long buffersBytes = Math.min(memoryBytes / 2, Math.max(AMPLE_BUFFERS_BYTES, memoryBytes / 4));
        // Indexes, filters and blocks that were used twice may take what the write buffers leave, but for some room in
        // which new blocks can prove useful.
        cache = new LRUCache(memoryBytes, -1, false, Math.max(0.5, 0.95 - (double) buffersBytes / memoryBytes));
        buffers = new WriteBufferManager(buffersBytes, cache, false);
        bufferBytes = Math.min(FILE_BYTES, memoryBytes / 8);
        leases = columnOptions(CompressionType.LZ4_COMPRESSION, 8 << 10).setWriteBufferSize(LEASES_BUFFER_BYTES);
        catalog = columnOptions(CompressionType.LZ4_COMPRESSION, 8 << 10)
                .setWriteBufferSize(Math.min(bufferBytes, CATALOG_BUFFER_BYTES));
        hot = columnOptions(CompressionType.LZ4_COMPRESSION, 8 << 10);
        cold = columnOptions(CompressionType.ZSTD_COMPRESSION, 64 << 10).setCompressionOptions(quickest);
        own = columnOptions(CompressionType.NO_COMPRESSION, 8 << 10).setMergeOperator(sum);
        compactionThreads = Math.max(2, cores / 2);
        // RocksDB's own lower priority is for good. Compaction then starves on a full core, and so do the writes and
        // ingests that wait for it. Journal 2160.
        Env.getDefault()
                .setBackgroundThreads(compactionThreads, Priority.LOW)
                .setBackgroundThreads(Math.max(2, cores / 4), Priority.HIGH);
    }

    CompactionBudget budget() {
        return budget;
    }

    SlowDeletes deletes() {
        return deletes;
    }

    /** The caller closes them. */
    DBOptions databaseOptions() {
        Properties unnamedInJava = new Properties();
        unnamedInJava.setProperty("track_and_verify_wals", "true");
        unnamedInJava.setProperty("track_and_verify_wals_in_manifest", "true");
        return requireNonNull(DBOptions.getDBOptionsFromProps(unnamedInJava))
                // By default a flipped byte in the log drops all that follows it, in silence.
                .setWalRecoveryMode(WALRecoveryMode.TolerateCorruptedTailRecords)
                // Without its log a database is then merely old. Else its vector could be ahead of its rows.
                .setAtomicFlush(true)
                .setMaxTotalWalSize(4 * bufferBytes)
                // RocksDB's own recovery from errors has had bugs. The replica opens the database again instead.
                // This does not cover a full disk: see RecoveryVeto.
                .setMaxBgErrorResumeCount(0)
                // Or whoever last used a file deletes it, and that may be the loop.
                .setAvoidUnnecessaryBlockingIO(true)
                // Or each idle replica takes a write buffer's worth of disk.
                .setAllowFAllocate(false)
                // A client's sync would else wait for a whole file to be written.
                .setBytesPerSync(WRITTEN_AT_ONCE)
                .setWritableFileMaxBufferSize(WRITTEN_AT_ONCE)
                .setCompactionReadaheadSize(256 << 10)
                .setMaxManifestFileSize(MANIFEST_BYTES)
                // One job is the flush. An opening would add threads to the shared pool until all the others have one.
                .setMaxBackgroundJobs(1 + Math.min(compactionThreads, MOST_COMPACTIONS_OF_A_DATABASE))
                .setMaxFileOpeningThreads(4)
                .setStatsDumpPeriodSec(0)
                .setStatsPersistPeriodSec(0)
                .setWriteBufferManager(buffers)
                .setRateLimiter(pace)
                .setLogger(log);
    }

    /** For the column that the disk keeps for itself. */
    ColumnFamilyOptions ownOptions() {
        return own;
    }

    ColumnFamilyOptions optionsOf(Column column, DiskProfile profile) {
        return switch (profile) {
            case LEASES -> leases;
            case CATALOG -> catalog;
            case HOT -> hot;
            case COLD -> column == Column.ROWS ? cold : hot;
        };
    }

    void paceCompaction(long bytesPerSecond) {
        pace.setBytesPerSecond(Math.min(FULL_PACE, bytesPerSecond));
    }

    long compactedBytes() {
        return pace.getTotalBytesThrough();
    }

    long memoryBytes() {
        return cache.getUsage();
    }

    private ColumnFamilyOptions columnOptions(CompressionType compression, int blockBytes) {
        Properties unnamedInJava = new Properties();
        // After this delay RocksDB writes every ingested file again, only to set its sequence numbers to zero.
        unnamedInJava.setProperty("bottommost_file_compaction_delay", String.valueOf(LONGEST_DELAY_SECONDS));
        return requireNonNull(ColumnFamilyOptions.getColumnFamilyOptionsFromProps(unnamedInJava))
                .setCompressionType(compression)
                .setWriteBufferSize(bufferBytes)
                // A key that was not written lately is then not searched for in the buffers.
                .setMemtablePrefixBloomSizeRatio(0.005)
                .setMemtableWholeKeyFiltering(true)
                .setArenaBlockSize(64 << 10)
                .setMaxWriteBufferNumber(4)
                // Each one makes the next read sort them all again.
                .setMemtableMaxRangeDeletions(1000)
                .setTargetFileSizeBase(FILE_BYTES)
                .setMaxCompactionBytes(COMPACTION_BYTES)
                .setMaxBytesForLevelBase(4 * bufferBytes)
                .setLevel0SlowdownWritesTrigger(2 * FAR_BEHIND_FILES)
                .setLevel0StopWritesTrigger(3 * FAR_BEHIND_FILES)
                .setSoftPendingCompactionBytesLimit(2 * FAR_BEHIND_BYTES)
                .setTableFormatConfig(new BlockBasedTableConfig()
                        .setFormatVersion(TABLE_FORMAT)
                        .setBlockCache(cache)
                        .setBlockSize(blockBytes)
                        .setFilterPolicy(filter)
                        // In parts and in the cache, so that memory does not grow with the data.
                        .setIndexType(IndexType.kTwoLevelIndexSearch)
                        .setPartitionFilters(true)
                        .setIndexBlockRestartInterval(INDEX_KEYS_IN_A_RUN)
                        .setCacheIndexAndFilterBlocks(true)
                        .setCacheIndexAndFilterBlocksWithHighPriority(true)
                        .setPinTopLevelIndexAndFilter(true)
                        .setPinL0FilterAndIndexBlocksInCache(true));
    }

    @Override
    public void close() {
        List.of(own, leases, catalog, hot, cold, log, pace, quickest, sum, filter, buffers, cache)
                .forEach(AbstractNativeReference::close);
    }
}
