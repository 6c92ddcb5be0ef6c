package dev.decant.storage.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.decant.store.format.Charter;
import dev.decant.store.format.ReplicaId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Optional;

/** Whose a folder is, and in which format: one line of text in its file {@code identity}. */
record Identity(String text) {
    static final String FILE = "identity";

    static Identity ofNode(String name, String site) {
        return of("node " + name + " of site " + site);
    }

    static Identity ofReplica(long cluster, ReplicaId replica) {
        return of("replica " + replica + " of cluster " + HexFormat.of().toHexDigits(cluster));
    }

    private static Identity of(String owner) {
        return new Identity(owner + ", in format " + Charter.FORMAT);
    }

    /** False if the folder does not say whose it is. It is refused if it says anything else. */
    boolean isOn(Path folder) throws IOException {
        Optional<byte[]> found = CheckedFile.read(folder.resolve(FILE));
        found.ifPresent(it -> require(it, folder));
        return found.isPresent();
    }

    void require(byte[] found, Path folder) {
        if (!Arrays.equals(found, bytes())) {
            throw Failures.foreign(
                    folder + " belongs to " + new String(found, UTF_8).strip() + ", and this is " + text);
        }
    }

    void putOn(Path folder) throws IOException {
        CheckedFile.write(folder.resolve(FILE), bytes());
    }

    byte[] bytes() {
        return (text + "\n").getBytes(UTF_8);
    }
}
