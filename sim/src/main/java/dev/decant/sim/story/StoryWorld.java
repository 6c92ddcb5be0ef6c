package dev.decant.sim.story;

import dev.decant.mover.config.Limits;
import dev.decant.operations.role.ServerRole;
import dev.decant.protocol.level.Release;
import dev.decant.protocol.row.Storage;
import dev.decant.sim.Deployment;
import dev.decant.sim.SimulatedProcess;
import dev.decant.sim.World;
import dev.decant.sim.check.Client;
import dev.decant.sim.check.InvariantChecker;
import dev.decant.sim.nodes.SimulatedStore;
import dev.decant.store.catalog.LevelHold;
import dev.decant.store.format.Group;
import dev.decant.store.port.StoreLimits;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Pattern;

/** Where a story plays: a world with no random faults, one table, production's limits, and the same checks as a random run. */
record StoryWorld(
        World world, Deployment deployment, InvariantChecker invariantChecker, Client client, WireTraps wire) {
    static final String TABLE = "t";

    private record StoryLimits(
            int logBacklog,
            Duration roundRest,
            Duration epochLength,
            long bytesInBequests,
            long sliceBytes,
            int missesWhenCold,
            int viewSlices)
            implements Limits {
        @Override
        public long chunkBytes() {
            return Math.min(sliceBytes, Limits.STANDARD.chunkBytes());
        }
    }

    private record NodeLimits(long logBytes, int leastFileBytes, int pageBytes, Duration logLasts)
            implements StoreLimits {}

    static StoryWorld of(long seed, StoryCommand deploy) {

        List<String> sites = List.of(deploy.word(1).split(","));
        World world = empty(seed, sites, deploy);
        // Before the first pull, which may wait at its sender for long.
        WireTraps wire = new WireTraps(world.nodes());
        if (deploy.has("without-last")) {
            world.nodes().leaveOutLastSite();
        }
        if (deploy.has("old-level")) {
            world.nodes().foundAtOldLevel();
        }
        if (deploy.has("level")) {
            world.nodes().foundAtLevel(deploy.number("level", 0));
        }
        world.found();
        if (deploy.has("old-level") || deploy.has("level")) {
            world.await(new LevelHold(world.nodes().clientIn(0)).hold(OptionalLong.empty()));
        }

        Limits limits = new StoryLimits(
                deploy.number("log-backlog", Limits.STANDARD.logBacklog()),
                deploy.duration("round-rest", Limits.STANDARD.roundRest()),
                deploy.duration("epoch", Limits.STANDARD.epochLength()),
                deploy.has("without-bequests") ? 0 : Limits.STANDARD.bytesInBequests(),
                deploy.number("slice-bytes", (int) Limits.STANDARD.sliceBytes()),
                deploy.has("bulk-views") ? 0 : Limits.STANDARD.missesWhenCold(),
                deploy.has("bulk-views") ? 1 : Limits.STANDARD.viewSlices());
        Deployment deployment = new Deployment(
                world,
                new Deployment.Shape(
                        deploy.number("servers", 2),
                        deploy.number("movers", 1),
                        deploy.duration("lease", Duration.ofSeconds(10)),
                        limits));
        InvariantChecker invariantChecker = new InvariantChecker(deployment);
        Client client = new Client(invariantChecker);
        if (deploy.has("own-fields")) {
            client.rounds().giveEachPatchAField();
        }
        return new StoryWorld(world, deployment, invariantChecker, client, wire);
    }

    private static World empty(long seed, List<String> sites, StoryCommand deploy) {
        NodeLimits limits = new NodeLimits(
                deploy.number("log-bytes", Integer.MAX_VALUE),
                deploy.number("file-bytes", StoreLimits.STANDARD.leastFileBytes()),
                deploy.number("page-bytes", StoreLimits.STANDARD.pageBytes()),
                deploy.duration("log-lasts", StoreLimits.STANDARD.logLasts()));
        SimulatedStore.Shape usual = SimulatedStore.Shape.of(deploy.number("nodes", Group.FULL_SEATS), limits);
        Duration lease = deploy.duration("node-lease", usual.lease());
        return new World(
                seed,
                sites,
                new SimulatedStore.Shape(
                        usual.rings(), lease, limits, deploy.has("old-release") ? Release.UNTOLD : Release.THIS));
    }

    static Pattern patternOf(String names) {
        return Pattern.compile(names.replace("*", ".*").replace(',', '|'));
    }

    /** Names with commas between, in which a star stands for anything. */
    static <M> List<M> matching(String names, List<M> members) {
        Pattern pattern = patternOf(names);
        List<M> found = members.stream()
                .filter(member -> pattern.matcher(member.toString()).matches())
                .toList();
        if (found.isEmpty()) {
            throw new IllegalArgumentException("nobody is called " + names);
        }
        return found;
    }

    /** A story gives each storage a shape of its own, and calls it by that. */
    static String nameOf(Storage storage) {
        return storage.placement() + "/" + storage.shards();
    }

    /** Those named after "at", or else the first. */
    List<SimulatedProcess<ServerRole>> servers(StoryCommand words) {
        return words.option("at")
                .map(names -> matching(names, deployment.servers()))
                .orElse(deployment.servers().subList(0, 1));
    }

    int site(String name) {
        return world.sites().indexOf(matching(name, world.sites()).get(0));
    }
}
