package dev.decant.cli.terminal;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.Console;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;

/** Results go to stdout, as text or as one line of JSON. Everything else goes to stderr, so pipes stay clean. */
@SuppressWarnings("SystemConsoleNull") // Console.isTerminal() comes only with JDK 22
public final class Terminal {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final long LOG_EVERY_NANOS = Duration.ofSeconds(5).toNanos();
    private static final String ERASE_LINE = "\r\033[K";
    private static final String CLIP = "\033[?7l%s\033[?7h";

    private final PrintWriter out;
    private final PrintWriter err;
    private final boolean json;
    private final @Nullable Console console = System.console();
    private @Nullable String phase;
    private long loggedAt;

    public Terminal(CommandLine command, boolean json) {
        this.out = command.getOut();
        this.err = command.getErr();
        this.json = json;
    }

    public boolean isJson() {
        return json;
    }

    public <T> void show(T result, Function<? super T, ?> asText) {
        print(json ? toJson(result) : asText.apply(result).toString());
    }

    /** One line of a result that reads the same with and without {@code --json}. */
    public synchronized void print(String line) {
        endProgress();
        out.println(line);
        if (out.checkError()) {
            throw ExitCode.FAILED.because("cannot write to standard output");
        }
    }

    public synchronized void note(String message) {
        endProgress();
        err.println(message);
    }

    /** On a terminal, one line that is redrawn. In a log, a line for each new phase and otherwise few. */
    public synchronized void progress(String phase, String line) {
        boolean newPhase = !phase.equals(this.phase);
        if (console != null) {
            err.print((newPhase && this.phase != null ? "\n" : ERASE_LINE) + CLIP.formatted(line));
            err.flush();
        } else if (newPhase || System.nanoTime() - loggedAt > LOG_EVERY_NANOS) {
            err.println(line);
            loggedAt = System.nanoTime();
        }
        this.phase = phase;
    }

    public synchronized void endProgress() {
        if (console != null && phase != null) {
            err.println();
            phase = null;
        }
    }

    /** Returns only if a person agrees. */
    public void confirm(String action) {
        if (console == null) {
            throw ExitCode.USAGE.because("this would " + action + ". Add --yes to do so without being asked");
        }
        String answer = console.readLine("This will %s. Go on? [y/N] ", action);
        if (answer == null || !answer.strip().matches("(?i)y(es)?")) {
            throw ExitCode.REFUSED.because("nothing changed");
        }
    }

    private static String toJson(Object result) {
        try {
            return JSON.writeValueAsString(result);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }
}
