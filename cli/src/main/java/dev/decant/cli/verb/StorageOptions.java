package dev.decant.cli.verb;

import com.fasterxml.jackson.databind.JsonNode;
import dev.decant.cassandra.StoreConfig;
import dev.decant.cli.terminal.ExitCode;
import dev.decant.cli.terminal.Terminal;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import dev.decant.server.json.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** For the verbs that talk to Cassandra itself, since they are needed before any server runs. */
final class StorageOptions {
    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    @Option(
            names = "--config",
            required = true,
            paramLabel = "FILE",
            description = "The configuration of any server or mover. Only its \"storage\" and \"sites\" are read.")
    private Path file;

    /**
     * Gives output that a program can read. Off, since people read it by default. Turn it on in scripts. Not measured;
     * no journal entry.
     */
    @Option(names = "--json", description = "Print the result as one line of JSON.")
    private boolean json;

    Terminal terminal() {
        return new Terminal(command.commandLine(), json);
    }

    <T> T ask(Function<StoreConfig, T> question) {
        StoreConfig config = read();
        try {
            return question.apply(config);
        } catch (Unavailable | CompletionException | IllegalStateException e) {
            Throwable cause = Async.cause(e);
            throw (cause instanceof Unavailable ? ExitCode.UNREACHABLE : ExitCode.FAILED).because(cause.getMessage());
        }
    }

    /** None, if the file names none. */
    List<String> sites() {
        List<String> sites = new ArrayList<>();
        field("sites").forEach(site -> sites.add(site.asText()));
        return sites;
    }

    private StoreConfig read() {
        try {
            JsonNode storage = field("storage");
            if (!storage.isObject()) {
                throw ExitCode.USAGE.because(file + " has no \"storage\"");
            }
            return Json.read(Json.write(storage), StoreConfig.class);
        } catch (IllegalArgumentException e) {
            throw ExitCode.USAGE.because(file + ": " + e.getMessage());
        }
    }

    private JsonNode field(String name) {
        try {
            return Json.read(Files.readAllBytes(file), JsonNode.class).path(name);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
