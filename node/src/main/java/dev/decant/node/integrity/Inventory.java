package dev.decant.node.integrity;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.cassandra.io.util.File;
import org.apache.cassandra.utils.SyncUtil;

/**
 * The files that a disk must have, by their paths in the data folder. A file is added only once it is safely there, and
 * removed before anything may delete it, so no kill or loss of power leaves a listed file missing.
 *
 * <p>While a compaction commits, it is Cassandra that decides which of its files to delete. The disk must then have
 * either all of its inputs, or all of its outputs.
 *
 * <p>Each change is one synced line of the file {@code inventory}: a checksum, a rising number, and paths after {@code +}
 * or {@code -}. Such a commit is {@code ~INPUT,INPUT>OUTPUT}, and stands until one of those is added. The last number is also noted apart from the data, which shows a list that is itself old or gone.
 */
public final class Inventory {
    private static final String FILE = "inventory";
    private static final int CHECKSUM_CHARS = 8;
    private static final int MOST_LINES = 4_096;

    private record Exchange(List<String> inputs, List<String> outputs) {
        static Exchange parse(String text) {
            String[] sides = text.split(">", -1);
            return new Exchange(List.of(sides[0].split(",", -1)), List.of(sides[1].split(",", -1)));
        }

        String word() {
            return " ~" + String.join(",", inputs) + ">" + String.join(",", outputs);
        }
    }

    private final Path dataDir;
    private final Path file;
    private final ByteBuffer noted;
    private final Set<String> paths = new TreeSet<>();
    private final Set<Exchange> exchanges = new LinkedHashSet<>();
    private Runnable afterEachNote = () -> {};
    private long number;
    private int lines;
    private boolean isWhole = true;

    /** Changes nothing in the data folder. One that has never had a list has an empty one. */
    public Inventory(Path dataDir, Path runDir) throws IOException {
        this.dataDir = dataDir;
        this.file = dataDir.resolve(FILE);
        try (FileChannel note = FileChannel.open(runDir.resolve(FILE), CREATE, READ, WRITE)) {
            noted = note.map(FileChannel.MapMode.READ_WRITE, 0, Long.BYTES);
        }
        if (Files.exists(file)) {
            load(Files.readString(file, ISO_8859_1).split("\n", 0));
        }
    }

    /** The action runs once a change is noted apart from the data, and before anything rests on it. */
    public synchronized void afterEachNote(Runnable action) {
        afterEachNote = action;
    }

    private void load(String[] stored) {
        for (int i = 0; i < stored.length; i++) {
            String change = stored[i].substring(Math.min(CHECKSUM_CHARS + 1, stored[i].length()));
            if (stored[i].equals(withChecksum(change))) {
                long before = number;
                apply(change);
                // An older copy was put in its place while the node ran, and the node wrote on.
                isWhole &= i == 0 || number == before + 1;
            } else if (i == 0 || i < stored.length - 1) {
                // The first line was synced before the file had its name, and only the last can be torn.
                isWhole = false;
            }
        }
    }

    /** Whether the list, as it was found, is the last that this node wrote, as far as anything shows. */
    synchronized boolean isCurrent() {
        return isWhole && number >= noted.getLong(0);
    }

    /** Some listed file that is gone, of those whose paths begin so. */
    synchronized Optional<Path> missing(String prefix) {
        Stream<String> outputsOfLostInputs = exchanges.stream()
                .filter(exchange -> firstGone(exchange.inputs().stream()).isPresent())
                .flatMap(exchange -> exchange.outputs().stream());
        return firstGone(Stream.concat(paths.stream(), outputsOfLostInputs).filter(path -> path.startsWith(prefix)));
    }

    private Optional<Path> firstGone(Stream<String> listed) {
        return listed.map(dataDir::resolve).filter(Files::notExists).findFirst();
    }

    /** A run must begin with this, since no line may follow a torn one. */
    synchronized void replace(Collection<String> all) throws IOException {
        replaceWith(changeOf("+", all));
    }

    private void rewrite() throws IOException {
        replaceWith(
                changeOf("+", paths) + exchanges.stream().map(Exchange::word).collect(Collectors.joining()));
    }

    private void replaceWith(String change) throws IOException {
        Path next = dataDir.resolve(FILE + ".new");
        write(next, change, /* append= */ false);
        Files.move(next, file, ATOMIC_MOVE);
        SyncUtil.trySyncDir(new File(dataDir));
        paths.clear();
        exchanges.clear();
        lines = 0;
        isWhole = true;
        note(change);
    }

    synchronized void add(Collection<String> more) throws IOException {
        if (!paths.containsAll(more)) {
            append(changeOf("+", more));
        }
    }

    synchronized void remove(String path) throws IOException {
        if (paths.contains(path)) {
            append(changeOf("-", List.of(path)));
        }
    }

    /** In one line, so that at no moment the rows rest on files that are not listed. */
    synchronized void exchange(List<String> inputs, List<String> outputs) throws IOException {
        append(changeOf("-", inputs) + (outputs.isEmpty() ? "" : new Exchange(inputs, outputs).word()));
    }

    private void append(String change) throws IOException {
        if (Files.notExists(file)) {
            // This line alone would pass for the whole list.
            apply(change);
            rewrite();
            return;
        }
        write(file, change, /* append= */ true);
        note(change);
        if (lines > MOST_LINES) {
            rewrite();
        }
    }

    private String changeOf(String sign, Collection<String> changed) {
        long next = Math.max(number, noted.getLong(0)) + 1;
        return next + changed.stream().map(path -> " " + sign + path).collect(Collectors.joining());
    }

    /** Only after the sync, or a loss of power could leave the note ahead of the list. */
    private void note(String change) {
        apply(change);
        noted.putLong(0, number);
        afterEachNote.run();
    }

    private void apply(String change) {
        List<String> words = List.of(change.split(" ", -1));
        number = Long.parseLong(words.get(0));
        lines++;
        for (String word : words.subList(1, words.size())) {
            String path = word.substring(1);
            if (word.startsWith("+")) {
                paths.add(path);
                exchanges.removeIf(
                        it -> it.inputs().contains(path) || it.outputs().contains(path));
            } else if (word.startsWith("~")) {
                exchanges.add(Exchange.parse(path));
            } else {
                paths.remove(path);
            }
        }
    }

    /** Not through a channel, which an interrupt would close. */
    private static void write(Path to, String change, boolean append) throws IOException {
        try (FileOutputStream out = new FileOutputStream(to.toFile(), append)) {
            out.write((withChecksum(change) + "\n").getBytes(ISO_8859_1));
            out.getFD().sync();
        }
    }

    private static String withChecksum(String change) {
        int crc = ComponentChecksums.crc(ByteBuffer.wrap(change.getBytes(ISO_8859_1)));
        return HexFormat.of().toHexDigits(crc) + " " + change;
    }
}
