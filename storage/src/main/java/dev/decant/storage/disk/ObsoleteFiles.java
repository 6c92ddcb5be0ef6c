package dev.decant.storage.disk;

import java.io.File;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.rocksdb.AbstractEventListener;
import org.rocksdb.CompactionJobInfo;
import org.rocksdb.RocksDB;
import org.rocksdb.TableFileCreationBriefInfo;
import org.rocksdb.TableFileCreationReason;

/** Tells {@link SlowDeletes} which files one database's flushes and compactions are about to delete. */
final class ObsoleteFiles extends AbstractEventListener {
    private final Path folder;
    private final SlowDeletes deletes;

    ObsoleteFiles(Path folder, SlowDeletes deletes) {
        super(EnabledEventCallback.ON_TABLE_FILE_CREATION_STARTED, EnabledEventCallback.ON_COMPACTION_COMPLETED);
        this.folder = folder;
        this.deletes = deletes;
    }

    /** A flush has begun a new write-ahead log by now, and ends the need for all earlier ones. */
    @Override
    public void onTableFileCreationStarted(TableFileCreationBriefInfo file) {
        File[] logs = file.getReason() == TableFileCreationReason.FLUSH
                ? folder.toFile().listFiles((parent, name) -> name.endsWith(".log"))
                : null;
        if (logs != null) {
            deletes.hold(Arrays.stream(logs)
                    .sorted(Comparator.comparingInt((File it) -> it.getName().length())
                            .thenComparing(File::getName)
                            .reversed())
                    .skip(1)
                    .map(File::toPath)
                    .toList());
        }
    }

    /** A file that has only changed its level is among the outputs too. */
    @Override
    public void onCompactionCompleted(RocksDB rocks, CompactionJobInfo compaction) {
        List<String> outputs = compaction.outputFiles();
        deletes.hold(compaction.inputFiles().stream()
                .filter(it -> !outputs.contains(it))
                .map(Path::of)
                .toList());
    }
}
