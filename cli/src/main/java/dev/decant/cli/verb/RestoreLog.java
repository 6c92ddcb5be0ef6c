package dev.decant.cli.verb;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** How far restores have come. One file may serve several backups, names and clusters. */
final class RestoreLog {
    /**
     * So many parts of a saved table are in a new one, and durable in this site.
     *
     * @param subject which table of which backup, and under what name
     * @param creation the idempotency key of the new table's creation, by which a cluster knows that table
     */
    record Progress(String subject, String creation, String versionFloor, String site, int parts) {}

    /** Has one of these. A line from before version floors has neither, and does not count. */
    @JsonIgnoreProperties({"table", "storage", "parts"})
    private record Entry(
            @Nullable Progress progress, @Nullable List<String> ended) {}

    private final ChecksummedLog<Entry> log;
    private final Map<String, Map<String, Progress>> bySubject = new HashMap<>();
    private final Set<String> ended = new HashSet<>();

    RestoreLog(Path file) throws IOException {
        log = new ChecksummedLog<>(file, Entry.class);
        log.records().forEach(this::take);
    }

    /** One for each creation that may have been sent. */
    List<Progress> attemptsAt(String subject) {
        return List.copyOf(bySubject.getOrDefault(subject, Map.of()).values());
    }

    boolean hasEnded(Progress attempt) {
        return ended.contains(attempt.creation());
    }

    void note(Progress progress) throws IOException {
        append(new Entry(progress, null));
    }

    /** In one line, so that a restore of several tables has ended for all or for none. */
    void end(List<Progress> attempts) throws IOException {
        append(new Entry(null, attempts.stream().map(Progress::creation).toList()));
    }

    private void append(Entry entry) throws IOException {
        log.append(entry);
        take(entry);
    }

    private void take(Entry entry) {
        if (entry.progress() != null) {
            bySubject
                    .computeIfAbsent(entry.progress().subject(), subject -> new LinkedHashMap<>())
                    .put(entry.progress().creation(), entry.progress());
        } else if (entry.ended() != null) {
            ended.addAll(entry.ended());
        }
    }
}
