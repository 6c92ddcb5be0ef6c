package dev.decant.cluster.layout;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * How far a deployment is in replacing its storage secret and its certificate authority. A generation gives way to the
 * next in three steps. Processes one step apart accept each other, so they can be restarted one at a time.
 */
public record CredentialRotation(int steps) {
    private static final String FILE = "rotation-steps";
    private static final String RENDERED = "rotation-rendered";
    private static final List<String> MEANINGS = List.of(
            "only the new secret and authority are accepted",
            "a new secret and authority are accepted, and the old ones still used",
            "the new secret and authority are used, and the old ones still accepted");

    static CredentialRotation keptIn(Path folder) throws IOException {
        return read(folder.resolve(FILE));
    }

    private static CredentialRotation read(Path file) throws IOException {
        return new CredentialRotation(
                Files.exists(file) ? Integer.parseInt(Files.readString(file).strip()) : 0);
    }

    /** Once every host's files are written. */
    public static void noteRendered(Path folder) throws IOException {
        WholeFile.write(folder.resolve(RENDERED), keptIn(folder).steps + "\n");
    }

    /** The step that was taken, if its render was cut short. */
    public static Optional<CredentialRotation> unrendered(Path folder) throws IOException {
        CredentialRotation taken = keptIn(folder);
        Path rendered = folder.resolve(RENDERED);
        return Files.exists(rendered) && !read(rendered).equals(taken) ? Optional.of(taken) : Optional.empty();
    }

    /** Takes one step, in the folder of a deployment's secrets. */
    public static CredentialRotation advance(Path folder) throws IOException {
        CredentialRotation next = new CredentialRotation(keptIn(folder).steps + 1);
        WholeFile.write(folder.resolve(FILE), next.steps + "\n");
        return next;
    }

    /** The generations that are accepted. The first is the one in use. */
    List<Integer> generations() {
        return Stream.of((steps + 1) / 3, steps / 3, (steps + 2) / 3).distinct().toList();
    }

    @Override
    public String toString() {
        return "step %d of 3: %s".formatted((steps + 2) % 3 + 1, MEANINGS.get(steps % 3));
    }
}
