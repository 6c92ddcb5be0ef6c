package dev.decant.sim.story;

import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.level.FormatLevel;
import dev.decant.protocol.level.Release;
import dev.decant.protocol.support.Async;
import dev.decant.sim.SimulatedProcess;
import dev.decant.sim.nodes.Releases;
import dev.decant.sim.nodes.SimulatedNode;
import dev.decant.store.catalog.LevelHold;
import dev.decant.store.catalog.StoreClient;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The commands of a story about rolling restarts and the format level. */
record ReleaseCommands(StoryWorld stage) {
    static final List<String> VERBS = List.of("upgrade", "downgrade", "hold-level", "resume-level", "level", "heard");

    private static final Duration TIME_TO_START = Duration.ofSeconds(2);

    String run(StoryCommand words) {
        return switch (words.verb()) {
            case "upgrade" -> restart(words.word(1), Release.THIS);
            case "downgrade" -> restart(words.word(1), Release.UNTOLD);
            case "hold-level" -> ask(words, store -> new LevelHold(store).hold(OptionalLong.empty()));
            case "resume-level" -> ask(words, store -> new LevelHold(store).release(OptionalLong.empty()));
            case "level" -> ask(words, store -> store.level().require(FormatLevel.LATEST, "it"));
            default -> heard(words.word(1));
        };
    }

    /** The running processes of the remaining sites that have not heard of the latest level, in words, or empty. */
    String unrisen() {
        List<String> sites = stage.deployment().remainingSites();
        return releases()
                .running()
                .filter(it -> sites.contains(it.site()) && it.release().equals(Release.THIS))
                .filter(it -> !it.level().hasReached(FormatLevel.LATEST))
                .map(it -> it.name() + " has not heard of the rise")
                .findFirst()
                .orElse("");
    }

    private String heard(String names) {
        Pattern pattern = StoryWorld.patternOf(names);
        return releases()
                .running()
                .filter(it -> pattern.matcher(it.name()).matches())
                .map(it -> "level " + it.level().heard().code())
                .distinct()
                .sorted()
                .collect(Collectors.joining(", "));
    }

    private String restart(String names, Release release) {
        List<Object> all = Stream.<Object>concat(
                        stage.world().nodes().nodes().stream(), stage.deployment().members().stream())
                .toList();
        for (Object one : StoryWorld.matching(names, all)) {
            releases().install(one.toString(), release);
            try {
                restart(one);
            } catch (IllegalArgumentException refused) {
                return one + " refuses: " + refused.getMessage();
            }
            stage.world().runFor(TIME_TO_START);
        }
        return "ok";
    }

    private static void restart(Object one) {
        if (one instanceof SimulatedNode node) {
            node.kill();
            node.restart();
        } else if (one instanceof SimulatedProcess<?> process) {
            process.machine().crash();
            process.restart();
        }
    }

    private String ask(StoryCommand words, Function<StoreClient, CompletableFuture<Void>> call) {
        return stage.world()
                .await(stage.servers(words)
                        .get(0)
                        .ask(role -> call.apply(stage.deployment().clientOf(role)))
                        .handle((done, failure) -> failure == null ? "ok" : inWords(Async.cause(failure))));
    }

    private static String inWords(Throwable failure) {
        return failure instanceof RequestRefused ? "refused: " + failure.getMessage() : "unavailable";
    }

    private Releases releases() {
        return stage.world().nodes().releases();
    }
}
