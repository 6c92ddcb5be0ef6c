package dev.decant.cli.verb;

import com.fasterxml.jackson.databind.JsonNode;
import dev.decant.cli.terminal.ExitCode;
import dev.decant.cli.terminal.Terminal;
import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import dev.decant.server.Config;
import dev.decant.server.FoundingPlan;
import dev.decant.server.StoreAdmin;
import dev.decant.server.StoreConfig;
import dev.decant.server.json.Json;
import dev.decant.storage.StorageConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** For the verbs that talk to the storage nodes themselves, since they are needed before any server runs. */
final class StorageOptions {
    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    @Option(
            names = "--config",
            required = true,
            paramLabel = "FILE",
            description = "The configuration of any server or mover.")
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

    /** The node whose own configuration this is, if it is one's. */
    Optional<StorageConfig> node() {
        return field("seeds").isMissingNode() ? Optional.empty() : Optional.of(parse(file, StorageConfig.class));
    }

    StoreConfig store() {
        return node().map(it -> new StoreConfig(
                        it.cluster(),
                        Stream.concat(Stream.of(it.address()), it.seeds().stream())
                                .distinct()
                                .toList(),
                        it.credentials(),
                        it.retired()))
                .orElseGet(() -> config().store());
    }

    <T> T askStore(Function<StoreAdmin, T> question) {
        return askStore(List.of(), question);
    }

    <T> T askStore(List<String> moreSeeds, Function<StoreAdmin, T> question) {
        Duration lease = node().map(StorageConfig::lease).orElseGet(() -> config().lease());
        try (StoreAdmin admin =
                new StoreAdmin(store().withSeeds(moreSeeds), field("site").asText(), lease)) {
            return answerOf(() -> question.apply(admin));
        } catch (IllegalArgumentException e) {
            throw ExitCode.USAGE.because(file + ": " + e.getMessage());
        }
    }

    private Config config() {
        try {
            return Config.read(file);
        } catch (IllegalArgumentException e) {
            throw ExitCode.USAGE.because(e.getMessage());
        }
    }

    FoundingPlan plan() {
        return planBeside(file);
    }

    static FoundingPlan planBeside(Path file) {
        Path beside = file.resolveSibling(FoundingPlan.FILE);
        if (!Files.exists(beside)) {
            throw ExitCode.USAGE.because(
                    beside + " is missing: give the configuration of a site's first mover or server");
        }
        return parse(beside, FoundingPlan.class);
    }

    static <T> T parse(Path path, Class<T> type) {
        try {
            return Json.read(Files.readAllBytes(path), type);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (IllegalArgumentException e) {
            throw ExitCode.USAGE.because(path + ": " + e.getMessage());
        }
    }

    private static <T> T answerOf(Supplier<T> question) {
        try {
            return question.get();
        } catch (Unavailable | RequestRefused | CompletionException | IllegalStateException e) {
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

    private JsonNode field(String name) {
        try {
            return Json.read(Files.readAllBytes(file), JsonNode.class).path(name);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
