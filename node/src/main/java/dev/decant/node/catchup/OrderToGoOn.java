package dev.decant.node.catchup;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** An operator's word that a catch-up shall do without the other sites, or if it must, without their nodes that are down: a file in {@code run.dir}. */
public final class OrderToGoOn {
    private final Path file;

    /** An order holds for the run that it was given to, so this deletes one that is left. */
    public OrderToGoOn(Path runDir) throws IOException {
        file = runDir.resolve("go-on");
        Files.deleteIfExists(file);
    }

    public boolean isGiven() {
        return Files.exists(file);
    }

    String howToGive() {
        return "If you cannot wait, and no disk of this site was put back or emptied, create the file " + file
                + " to go on without them";
    }
}
