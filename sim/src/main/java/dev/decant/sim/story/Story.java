package dev.decant.sim.story;

import static java.util.Objects.requireNonNull;

import dev.decant.operations.tables.MoveStatus;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.row.Storage;
import dev.decant.sim.World;
import dev.decant.sim.campaign.Simulator;
import dev.decant.sim.check.InvariantChecker;
import dev.decant.sim.check.RarePaths;
import dev.decant.sim.check.RecoveryChecks;
import dev.decant.sim.check.Violation;
import dev.decant.store.call.NodeCalls;
import dev.decant.store.catalog.LevelHold;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Plays a transcript. Commands start at the margin, and answers are indented below them. It drops the answers that it
 * is given and writes those that it gets, so a story holds if it comes back unchanged.
 */
public final class Story {
    /** How the last line begins if a check has failed. */
    public static final String BROKEN = "  BROKEN ";

    private static final Duration START_UP = Duration.ofSeconds(10);

    private static final Duration LONGEST_WAIT = Duration.ofMinutes(20);

    private final long seed;
    private final Simulator.@Nullable Reader reader;
    private final StringBuilder told = new StringBuilder();
    private final Queue<CompletableFuture<String>> background = new ArrayDeque<>();
    private StoryWorld stage;
    private World world;
    private Requests requests;
    private CallTraps traps;
    private Faults faults;
    private RecoveryChecks ending;

    @SuppressWarnings("NullAway.Init") // the story's first line sets the stage
    public Story(long seed, Simulator.@Nullable Reader reader) {
        this.seed = seed;
        this.reader = reader;
    }

    public String tell(String transcript) {
        try {
            transcript.lines().filter(line -> !line.startsWith(" ")).forEach(this::play);
        } catch (Violation violation) {
            told.append(BROKEN).append(violation.getMessage()).append('\n');
        }
        return told.toString();
    }

    /** For tests of a check itself, once the story has deployed its cluster. */
    public InvariantChecker checker() {
        return stage.invariantChecker();
    }

    /** The rare paths that the story has taken so far. */
    public List<String> pathsTaken() {
        return RarePaths.all().stream().filter(path -> timesSeen(path) > 0).toList();
    }

    private void play(String line) {
        told.append(line).append('\n');
        if (line.isEmpty() || line.startsWith("#")) {
            return;
        }
        if (world != null) {
            world.trace().note("STORY", () -> line);
        }
        StoryCommand words = StoryCommand.of(line);
        switch (words.verb()) {
            case "deploy" -> deploy(words);
            case "wait" -> world.runFor(StoryCommand.duration(words.word(1)));
            case "await" -> await(words);
            case "join" -> answer(background.remove());
            case "seen" -> say(timesSeen(words.word(1)) > 0 ? "yes" : "no");
            case "kept" -> say(keepers());
            case "waits" -> say(waitOf(words.word(1)));
            case "rise" -> rise();
            case "end" -> end();
            default -> act(words);
        }
    }

    private void deploy(StoryCommand words) {
        stage = StoryWorld.of(seed, words);
        world = stage.world();
        requests = new Requests(stage);
        traps = new CallTraps(stage);
        faults = new Faults(stage, traps, new NodeCommands(stage, traps)::run);
        ending = new RecoveryChecks(stage.invariantChecker(), stage.client());
        world.backend().setFaultInjector(traps);
        if (reader != null) {
            world.trace().tell(reader.lines(), reader.everyCall());
        }
        world.runFor(START_UP);
    }

    private void act(StoryCommand words) {
        if (ReleaseCommands.VERBS.contains(words.verb())) {
            say(new ReleaseCommands(stage).run(words));
        } else if (!Requests.VERBS.contains(words.verb())) {
            faults.run(words);
        } else if (words.has("&")) {
            background.add(requests.run(words));
        } else {
            answer(requests.run(words));
        }
    }

    /** The waits for a table or a move are checks too: it must get there within minutes. */
    private void await(StoryCommand words) {
        switch (words.word(1)) {
            case "trap" -> awaitCue(traps::isLastSprung);
            case "event" -> {
                long before = timesSeen(words.word(2));
                awaitCue(() -> timesSeen(words.word(2)) > before);
            }
            case "nodes" -> ending.eventually("P4", world.nodes()::unready);
            case "votes" ->
                awaitCue(() -> world.nodes().node(words.word(2)).node().report().replicas().stream()
                        .map(NodeCalls.ReplicaReport::votes)
                        .reduce(Boolean::logicalAnd)
                        .orElse(false));
            case "level" -> ending.eventually("P4", new ReleaseCommands(stage)::unrisen);
            case "machines" -> ending.awaitMachines();
            case "document" -> ending.eventually("P1", () -> unread(words.word(2), words.word(3)));
            case "site" -> ending.eventually("P4", ending::unjoined);
            case "table" -> ending.eventually("P4", this::unready);
            case "new-home" -> ending.eventually("home", () -> otherHome(words.word(2)));
            case "agreement" -> ending.eventually("P3", ending::disagreement);
            default -> ending.eventually("P4", () -> shortOf(words));
        }
    }

    private void rise() {
        world.await(new LevelHold(world.nodes().clientIn(0)).release(OptionalLong.empty()));
        await(StoryCommand.of("await level"));
    }

    private void awaitCue(Supplier<Boolean> cue) {
        if (!world.runUntil(cue::get, LONGEST_WAIT)) {
            say("it never came");
        }
    }

    private String unready() {
        for (String site : stage.deployment().remainingSites()) {
            String table = world.await(requests.run(StoryCommand.of("table at " + site + "-s1")));
            if (!table.startsWith("primary") || table.startsWith("primary none")) {
                return site + " says of the table: " + table;
            }
        }
        return "";
    }

    private String otherHome(String site) {
        String shown = world.await(requests.run(StoryCommand.of("home at " + site + "-s1")));
        return shown.equals(site) ? "" : site + " shows the home " + shown;
    }

    private String unread(String key, String document) {
        String read = world.await(requests.run(StoryCommand.of("get " + key)));
        return read.equals(document) ? "" : key + " reads as " + read + ", though a disk has " + document;
    }

    private String shortOf(StoryCommand words) {
        MoveStatus move = world.await(requests.status(stage.servers(words).get(0), words.word(1)));
        boolean isThere = words.word(2).equals("erased")
                ? move.erased()
                : move.step().isAtLeast(StoryCommand.constant(Step.class, words.word(2)));
        return isThere
                ? ""
                : "%s is %s, waiting for %s"
                        .formatted(
                                words.word(1), move.state(), move.waitingFor().orElse("nothing"));
    }

    private void end() {
        faults.run(StoryCommand.of("unwire"));
        ending.heal();
        Map<String, Optional<Storage>> primaries = ending.run();
        requests.feed().expectAll(ending, primaries);
        Optional<Storage> primary = requireNonNull(primaries.get(StoryWorld.TABLE));
        say("every promise held; the table "
                + primary.map(it -> "is on " + StoryWorld.nameOf(it)).orElse("is gone"));
    }

    private String waitOf(String node) {
        return world.nodes().node(node).node().report().replicas().stream()
                .map(NodeCalls.ReplicaReport::waitingFor)
                .filter(it -> !it.isEmpty())
                .findFirst()
                .orElse("for nothing");
    }

    /** The nodes that have a folder in {@code aside/}. */
    private String keepers() {
        List<String> names = world.nodes().nodes().stream()
                .filter(it -> it.drive().remains().findAny().isPresent())
                .map(it -> it.self().name())
                .toList();
        return names.isEmpty() ? "nowhere" : String.join(" ", names);
    }

    private long timesSeen(String path) {
        return stage.invariantChecker().timesTaken(path);
    }

    private void answer(CompletableFuture<String> request) {
        say(world.runUntil(request::isDone, LONGEST_WAIT) ? request.join() : "no answer");
    }

    private void say(String answer) {
        told.append("  ").append(answer).append('\n');
    }
}
