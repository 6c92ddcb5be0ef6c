package dev.decant.cluster;

import java.io.BufferedReader;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/** One JVM of a local cluster, as the operating system sees it. Another command may have started it. */
record ChildProcess(ClusterFolder folder, String name, long pid) {
    private static final int LAST_WORDS = 15;
    private static final int COMMAND_LINE_BYTES = 16 * 1024;
    private static final long KERNEL_THREAD = 0x200000;
    private static final int LOOKS_DURING_EXEC = 500;
    private static final Duration BETWEEN_LOOKS = Duration.ofMillis(10);

    /**
     * Job control gives the JVM a process group of its own, so that it outlives this command and a Ctrl-C. It stays in
     * our session: Linux shares the CPU among sessions first, which would make priorities between nodes meaningless.
     */
    private static final String DETACH = "set -m; nohup \"$@\" </dev/null >>\"$0\" 2>&1 & echo $!";

    static ChildProcess launch(ClusterFolder folder, String name) {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        Path log = folder.log(name);
        List<String> command = List.of("bash", "-c", DETACH, log.toString(), java, "@" + folder.arguments(name));
        try {
            ProcessBuilder builder = new ProcessBuilder(command)
                    .directory(Files.createDirectories(log.getParent()).toFile())
                    .redirectError(ProcessBuilder.Redirect.DISCARD);
            // glibc would keep eight arenas a core for each process, and never give their memory back.
            builder.environment().put("MALLOC_ARENA_MAX", "4");
            try (BufferedReader out = builder.start().inputReader()) {
                return new ChildProcess(folder, name, Long.parseLong(out.readLine()));
            }
        } catch (IOException e) {
            throw new ClusterException("cannot start " + name, e);
        }
    }

    /** Goes by the command line, so that a pid which the system has given to another process is never signalled. */
    boolean isRunning() {
        String command = commandLine();
        // A node that restarts in place has none for a moment, and must not be taken for dead.
        for (int look = 0; command.isEmpty() && !isGone() && look < LOOKS_DURING_EXEC; look++) {
            LockSupport.parkNanos(BETWEEN_LOOKS.toNanos());
            command = commandLine();
        }
        return isOurs(command);
    }

    /** A killed JVM keeps its sockets until its last thread has gone; a zombie that nobody reaps keeps nothing. */
    boolean isGone() {
        String command = commandLine();
        if (!command.isEmpty()) {
            return !isOurs(command);
        }
        try (Stream<Path> threads = Files.list(proc("task"))) {
            String status = Files.readString(proc("stat"));
            String[] fields = status.substring(status.lastIndexOf(')') + 2).split(" ", -1);
            // A thread of the kernel has no command line either, and may have been given the pid.
            return (fields[0].equals("Z") && threads.count() <= 1) || (Long.parseLong(fields[6]) & KERNEL_THREAD) != 0;
        } catch (IOException | UncheckedIOException gone) {
            return true;
        }
    }

    private boolean isOurs(String commandLine) {
        return commandLine.contains("@" + folder.arguments(name));
    }

    /** In one read, as it changes while the process starts. Empty in the middle of an exec, and once it has died. */
    private String commandLine() {
        try (InputStream in = new FileInputStream(proc("cmdline").toFile())) {
            byte[] bytes = new byte[COMMAND_LINE_BYTES];
            return new String(bytes, 0, Math.max(0, in.read(bytes)), StandardCharsets.UTF_8);
        } catch (IOException gone) {
            return "";
        }
    }

    void kill() {
        if (isRunning()) {
            ProcessHandle.of(pid).ifPresent(ProcessHandle::destroyForcibly);
        }
    }

    /** Java itself can send only TERM and KILL. */
    void signal(String signal) {
        if (!isRunning()) {
            throw new ClusterException(name + " is not running");
        }
        try {
            new ProcessBuilder("sh", "-c", "kill -" + signal + " " + pid)
                    .start()
                    .onExit()
                    .join();
        } catch (IOException e) {
            throw new ClusterException("cannot signal " + name, e);
        }
    }

    Duration cpuTime() {
        return ProcessHandle.of(pid)
                .filter(process -> isRunning())
                .flatMap(process -> process.info().totalCpuDuration())
                .orElse(Duration.ZERO);
    }

    String lastWords() {
        try {
            List<String> lines = new String(Files.readAllBytes(folder.log(name)), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> !line.startsWith("\t"))
                    .map(line -> "  " + line.substring(0, Math.min(line.length(), 300)))
                    .toList();
            return "the end of " + folder.log(name) + ":\n"
                    + String.join("\n", lines.subList(Math.max(0, lines.size() - LAST_WORDS), lines.size()));
        } catch (IOException e) {
            return "it left no log";
        }
    }

    private Path proc(String entry) {
        return Path.of("/proc", Long.toString(pid), entry);
    }
}
