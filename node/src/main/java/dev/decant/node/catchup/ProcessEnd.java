package dev.decant.node.catchup;

import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.OptionalLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notes when this process ended, which it cannot do itself if it is killed. A shell waits on a pipe, which the kernel
 * closes once the last thread has left its last call, and then writes a line to a file. So that file's time is no earlier
 * than any change that the process made.
 */
final class ProcessEnd {
    private static final Logger LOG = LoggerFactory.getLogger(ProcessEnd.class);

    private final Path file;
    private Optional<Process> shell = Optional.empty();

    ProcessEnd(Path file) {
        this.file = file;
    }

    /** Of the last run, by the clock of the file systems. Empty if its shell was killed with it. */
    OptionalLong millis() throws IOException {
        return Files.isRegularFile(file) && Files.size(file) > 0
                ? OptionalLong.of(Files.getLastModifiedTime(file).toMillis())
                : OptionalLong.empty();
    }

    void watch() throws IOException {
        // A new file, since the last run's shell may still have the old one open.
        Files.deleteIfExists(file);
        try {
            shell = Optional.of(new ProcessBuilder("/bin/sh", "-c", "trap '' HUP INT TERM; read _; echo")
                    .directory(new File("/"))
                    .redirectOutput(file.toFile())
                    .redirectError(Redirect.DISCARD)
                    .start());
        } catch (IOException e) {
            LOG.warn("Could not start a shell, so on a busy machine a kill may cost a catch-up: {}", e.toString());
        }
    }

    /** Does what the end of the process would. */
    void close() throws IOException, InterruptedException {
        if (shell.isPresent()) {
            shell.get().getOutputStream().close();
            shell.get().waitFor();
        }
    }
}
