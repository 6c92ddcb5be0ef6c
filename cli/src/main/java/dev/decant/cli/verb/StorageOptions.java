package dev.decant.cli.verb;

import com.fasterxml.jackson.databind.JsonNode;
import dev.decant.cassandra.StoreConfig;
import dev.decant.cli.terminal.ExitCode;
import dev.decant.cli.terminal.Terminal;
import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import dev.decant.server.Config;
import dev.decant.server.FoundingPlan;
import dev.decant.server.OwnStoreConfig;
import dev.decant.server.StoreAdmin;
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

    <T> T ask(Function<StoreConfig, T> question) {
        StoreConfig config = read();
        return answerOf(() -> question.apply(config));
    }

    boolean isOnCassandra() {
        return field("store").isMissingNode() && node().isEmpty();
    }

    /** The node whose own configuration this is, if it is one's. */
    Optional<StorageConfig> node() {
        return field("seeds").isMissingNode() ? Optional.empty() : Optional.of(parse(file, StorageConfig.class));
    }

    OwnStoreConfig store() {
        return node().map(it -> new OwnStoreConfig(
                        it.cluster(),
                        Stream.concat(Stream.of(it.address()), it.seeds().stream())
                                .distinct()
                                .toList(),
                        it.credentials()))
                .or(() -> Optional.ofNullable(parse(file, Config.class).store()))
                .orElseThrow(() -> ExitCode.USAGE.because(
                        file + " has no \"store\". On Cassandra, use the host's control script"));
    }

    <T> T askStore(Function<StoreAdmin, T> question) {
        Duration lease = node().map(StorageConfig::lease)
                .orElseGet(() -> parse(file, Config.class).lease());
        try (StoreAdmin admin = new StoreAdmin(store(), field("site").asText(), lease)) {
            return answerOf(() -> question.apply(admin));
        } catch (IllegalArgumentException e) {
            throw ExitCode.USAGE.because(file + ": " + e.getMessage());
        }
    }

    FoundingPlan plan() {
        Path beside = file.resolveSibling(FoundingPlan.FILE);
        if (!Files.exists(beside)) {
            throw ExitCode.USAGE.because(
                    beside + " is missing: give the configuration of a site's first mover or server");
        }
        return parse(beside, FoundingPlan.class);
    }

    private static <T> T parse(Path path, Class<T> type) {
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
