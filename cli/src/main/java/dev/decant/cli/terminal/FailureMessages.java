package dev.decant.cli.terminal;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonIgnore;
import dev.decant.client.DecantException.Refused;
import dev.decant.client.DecantException.Unanswered;
import dev.decant.client.PlanLineProblem;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.TypeConversionException;
import picocli.CommandLine.UnmatchedArgumentException;

/** Turns whatever ended a command into one message and an exit code. */
public final class FailureMessages {
    private record Failure(
            @JsonIgnore ExitCode exit,
            @Nullable String code,
            @Nullable String detail,
            List<PlanLineProblem> problems) {
        Failure(ExitCode exit, @Nullable String detail) {
            this(exit, null, detail, List.of());
        }

        String inWords() {
            return detail + (code == null ? "" : " (" + code + ")");
        }
    }

    private FailureMessages() {}

    public static int onBadUsage(ParameterException mistake, String[] args) {
        CommandLine command = mistake.getCommandLine();
        if (!command.getSubcommands().isEmpty() && "Missing required subcommand".equals(mistake.getMessage())) {
            command.usage(command.getErr());
            return ExitCode.USAGE.code();
        }
        command.getErr().println("decant: " + mistake.getMessage());
        UnmatchedArgumentException.printSuggestions(mistake, command.getErr());
        command.getErr().println("See '" + command.getCommandSpec().qualifiedName() + " --help'.");
        // The parser may have stopped before it came to that flag.
        if (Arrays.stream(args).takeWhile(arg -> !arg.equals("--")).anyMatch(arg -> arg.matches("--json(=true)?"))) {
            showAsJson(new Failure(ExitCode.USAGE, mistake.getMessage()), command);
        }
        return ExitCode.USAGE.code();
    }

    public static int onFailure(Exception thrown, CommandLine command, ParseResult parsed) {
        Failure failure = explain(thrown);
        var terminal = new Terminal(command, true);
        terminal.note("decant: " + failure.inWords());
        failure.problems().forEach(problem -> terminal.note("  line " + problem.line() + ": " + problem.message()));
        // DECANT_DEBUG shows where a failure arose. Off, since the trace buries the cause. Set it to report a fault.
        // Not measured; no journal entry.
        if (System.getenv("DECANT_DEBUG") != null || isABug(thrown)) {
            thrown.printStackTrace(command.getErr());
        }
        if (command.getParseResult().hasMatchedOption("--json")) {
            showAsJson(failure, command);
        }
        return failure.exit().code();
    }

    private static void showAsJson(Failure failure, CommandLine command) {
        record Report(int exit, Failure error) {}
        if (!command.getOut().checkError()) {
            new Terminal(command, true).show(new Report(failure.exit().code(), failure), Report::toString);
        }
    }

    /** For a command that has changed something, and so can no longer end as refused. */
    public static RuntimeException afterChanges(RuntimeException thrown) {
        Failure failure = explain(thrown);
        return failure.exit() == ExitCode.REFUSED ? ExitCode.FAILED.because(failure.inWords()) : thrown;
    }

    private static Failure explain(Throwable thrown) {
        if (thrown instanceof CompletionException
                || thrown instanceof ExecutionException
                || (thrown instanceof UncheckedIOException && thrown.getCause() instanceof FileSystemException)) {
            return explain(requireNonNull(thrown.getCause()));
        }
        if (thrown instanceof ExitCode.Stop stop) {
            return new Failure(stop.exit(), stop.getMessage());
        }
        if (thrown instanceof Refused refused) {
            return new Failure(ExitCode.REFUSED, refused.code(), refused.getMessage(), refused.problems());
        }
        if (thrown instanceof Unanswered unanswered) {
            String doubt = unanswered.isPending()
                    ? ". The write is pending: it may still take effect, but undoes no later write"
                    : unanswered.mayTakeEffect() ? ". The change may still take effect" : "";
            return new Failure(ExitCode.UNREACHABLE, unanswered.getMessage() + doubt);
        }
        if (thrown instanceof TypeConversionException) {
            return new Failure(ExitCode.USAGE, thrown.getMessage());
        }
        if (thrown instanceof NoSuchFileException missing) {
            return new Failure(ExitCode.USAGE, "no such file: " + missing.getFile());
        }
        if (thrown instanceof AccessDeniedException denied) {
            return new Failure(ExitCode.FAILED, "permission denied: " + denied.getFile());
        }
        if (thrown instanceof CharacterCodingException) {
            return new Failure(ExitCode.USAGE, "the input is not UTF-8");
        }
        return new Failure(ExitCode.FAILED, thrown.getMessage() == null ? thrown.toString() : thrown.getMessage());
    }

    private static boolean isABug(Exception thrown) {
        return thrown instanceof NullPointerException
                || thrown instanceof ClassCastException
                || thrown instanceof IndexOutOfBoundsException;
    }
}
