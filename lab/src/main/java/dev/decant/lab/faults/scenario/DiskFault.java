package dev.decant.lab.faults.scenario;

import static java.util.Objects.requireNonNull;

import dev.decant.cluster.ClusterProcess;
import dev.decant.cluster.LocalCluster;
import dev.decant.lab.faults.DataFolderFaults;
import dev.decant.lab.faults.ProcessLogs;
import dev.decant.lab.faults.ScenarioRun;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One thing that goes wrong with one node's disk, and what an operator then does, if anything. */
final class DiskFault {
    /** The first six change a random byte of a random file of that kind. */
    enum Kind {
        ROW_FILE("replicas/[^/]*/[^/]*\\.sst"),
        MANIFEST("replicas/[^/]*/MANIFEST.*"),
        SMALL_ROCKSDB_FILE("replicas/[^/]*/(CURRENT|IDENTITY|OPTIONS.*)"),
        WRITE_AHEAD_LOG("replicas/[^/]*/[^/]*\\.log"),
        WRITE_AHEAD_LOG_IN_A_CUT("replicas/[^/]*/[^/]*\\.log"),
        OTHER_FILE("(?!replicas/).*|replicas/[^/]*/[a-z]+"),
        FULL(null),
        OLD(null),
        EMPTY(null),
        FOREIGN(null);

        private final @Nullable String files;

        Kind(@Nullable String files) {
            this.files = files;
        }
    }

    private static final int TRIES = 20;
    private static final int SPARE_MIB_WHEN_FILLING = 16;
    private static final int SPARE_MIB_AFTERWARDS = 2048;

    private final ScenarioRun run;
    private final LocalCluster cluster;
    private final RandomGenerator random;
    private final ClusterProcess node;
    private final DataFolderFaults disk;
    private Kind kind;
    private Path copy;
    private Path damaged;

    @SuppressWarnings("NullAway.Init") // set by the kinds of fault that need them
    private DiskFault(ScenarioRun run, RandomGenerator random, Kind kind, ClusterProcess node) {
        this.run = run;
        this.cluster = run.cluster();
        this.random = random;
        this.node = node;
        this.disk = new DataFolderFaults(node);
        this.kind = kind;
    }

    /** Does what must come before, and is no fault yet. */
    static DiskFault prepare(
            ScenarioRun run, RandomGenerator random, Kind kind, ClusterProcess node, ClusterProcess neighbour) {
        DiskFault fault = new DiskFault(run, random, kind, node);
        if (fault.kind == Kind.FULL && !DataFolderFaults.canMount(Path.of(node.dataDir() + ".trial"))) {
            fault.kind = Kind.ROW_FILE;
        }
        switch (fault.kind) {
            // A new node has its rows in memory and in its log, until a move's fill brings it a file.
            case ROW_FILE ->
                run.await(
                        node.name() + " to have a file of rows",
                        () -> !fault.files().isEmpty());
            case FULL -> run.faultCluster().smallDisk(node);
            case OLD -> fault.copy(node);
            case FOREIGN -> fault.copy(neighbour);
            default -> {}
        }
        return fault;
    }

    Kind kind() {
        return kind;
    }

    boolean befalls(ClusterProcess member) {
        return member.name().equals(node.name());
    }

    private void copy(ClusterProcess of) {
        cluster.pause(of.name());
        copy = new DataFolderFaults(of).snapshot();
        cluster.resume(of.name());
    }

    /** Says what it did. */
    String strike() {
        switch (kind) {
            case FULL -> {
                disk.resize(SPARE_MIB_WHEN_FILLING);
                run.expect(disk.fill() < 1 << 20, "the disk did not fill");
            }
            case OLD, FOREIGN -> {
                run.faultCluster().kill(node);
                disk.putBack(copy);
            }
            case EMPTY -> {
                run.faultCluster().kill(node);
                disk.empty();
            }
            default -> {
                return node.name() + ": " + damageAByte();
            }
        }
        return node.name() + ": " + kind;
    }

    /** Always before any kill, so that the files' times give nothing away. */
    private String damageAByte() {
        for (int tries = 0; tries < TRIES; tries++) {
            List<Path> files = files();
            if (files.isEmpty()) {
                break;
            }
            damaged = files.get(random.nextInt(files.size()));
            long offset = random.nextLong(Math.max(1, bytesInUse(damaged)));
            if (DataFolderFaults.flip(damaged, offset, random.nextInt(1, 256))) {
                // A write-ahead log is read only at a start, so its damage would otherwise show in a later round.
                if (kind == Kind.WRITE_AHEAD_LOG || random.nextBoolean()) {
                    run.faultCluster().kill(node);
                }
                return "byte %d of %s%s"
                        .formatted(
                                offset,
                                disk.path().relativize(damaged),
                                cluster.isRunning(node.name()) ? "" : ", and kill -9");
            }
        }
        throw new IllegalStateException("found no file of " + node.name() + " to damage");
    }

    private List<Path> files() {
        return disk.files(requireNonNull(kind.files));
    }

    /** Logs are made at their full size, and a byte in the part that is still zero would seldom matter. */
    private long bytesInUse(Path file) {
        if (isRowFile()) {
            return file.toFile().length();
        }
        try {
            byte[] bytes = Files.readAllBytes(file);
            int end = bytes.length;
            while (end > 0 && bytes[end - 1] == 0) {
                end--;
            }
            return end;
        } catch (NoSuchFileException gone) {
            return 0;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private boolean isRowFile() {
        return damaged != null && damaged.toString().endsWith(".sst");
    }

    /** A node whose damage came while it ran gets no help, and must not end. */
    void restart() {
        if (kind == Kind.FULL) {
            run.pass(4, 8);
            run.faultCluster().kill(node);
            disk.makeRoom();
            disk.resize(SPARE_MIB_AFTERWARDS);
        } else if (kind == Kind.FOREIGN) {
            ProcessLogs logs = new ProcessLogs(cluster, List.of(node));
            cluster.start(node.name());
            run.await(node.name() + " to refuse its neighbour's disk", () -> logs.contain("belongs to"));
            run.faultCluster().kill(node);
            disk.empty();
        }
        if (run.faultCluster().wasKilled(node)) {
            cluster.start(node.name());
        }
    }

    void awaitMended() {
        if (isRowFile()) {
            run.await(damaged + " to be set aside or compacted", () -> Files.notExists(damaged));
        }
        // A node sets a file aside just before it closes its ports.
        run.pass(1, 1);
        cluster.awaitReady(node.name());
    }
}
