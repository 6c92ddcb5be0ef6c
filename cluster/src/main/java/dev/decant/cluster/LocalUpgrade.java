package dev.decant.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import dev.decant.cluster.ClusterProcess.Role;
import dev.decant.cluster.layout.ServiceFiles;
import dev.decant.cluster.layout.WholeFile;
import dev.decant.server.Config;
import dev.decant.server.FoundingPlan;
import dev.decant.server.json.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What an operator does on real hosts during {@code decant upgrade}, for a local cluster. Each method does only what is still to
 * do. Until the end, each server's and mover's folder of the earlier release is kept beside its own.
 */
public final class LocalUpgrade {
    private final ClusterFolder folder;
    private final LocalCluster cluster;
    private final ClusterStarter starter;
    private final String site;
    private final Set<String> retired = new HashSet<>();

    /** @param site the one to work from, if not the first */
    public LocalUpgrade(Path dir, Optional<String> site) {
        this.folder = new ClusterFolder(dir);
        this.cluster = LocalCluster.attach(dir);
        this.starter = new ClusterStarter(folder);
        this.site = site.orElse(cluster.sites().get(0));
        starter.adoptUnlisted();
    }

    /** So a cluster that is down can be upgraded too. */
    public void startDeadNodes() {
        starter.ensureLink(cluster.processes(Role.STORAGE), false);
        cluster.processes(Role.STORAGE).forEach(this::startIfDead);
        if (newNodes().isEmpty()) {
            // After a reboot, old nodes wait until a server has told them who is retired.
            cluster.processes(Role.SERVER).forEach(this::startIfDead);
        }
    }

    /** For the command itself. */
    public Config config() {
        return edit(cluster.sites(), files -> files.configOfCommand(site, oldRingsOf(firstService())));
    }

    public FoundingPlan addNodes(List<String> sites) {
        return edit(sites, files -> {
            List<ClusterProcess> unlisted = files.nodes().stream()
                    .filter(node -> cluster.processes().stream()
                            .noneMatch(it -> it.name().equals(node.name())))
                    .toList();
            // Only once, or a node that is starting might read one certificate and the key of the next.
            if (!unlisted.isEmpty()) {
                files.writeNodes();
            }
            List<ClusterProcess> all = Stream.concat(cluster.processes(Role.STORAGE).stream(), unlisted.stream())
                    .toList();
            files.writeLink(all.stream().map(ClusterProcess::address).toList());
            starter.ensureLink(all, true);
            ClusterFile.update(
                    folder.clusterFile(),
                    file -> file.withProcesses(Stream.concat(file.processes().stream(), unlisted.stream())
                            .toList()));
            newNodes().forEach(this::startIfDead);
            return files.plan();
        });
    }

    /** For sites that were retired after they had got new nodes. */
    public void leaveAlone(List<String> sites) {
        retired.addAll(sites);
    }

    public void stop(Role role) {
        services(role).forEach(starter::stop);
    }

    /** One server of each site at a time, and only while the site's restarted ones are ready. All movers at once. */
    public void restartInTurn(Role role, boolean onThisRelease) {
        List<ClusterProcess> due = new ArrayList<>(services(role));
        due.removeIf(it -> cluster.isRunning(it.name()) && cluster.isUpgraded(it) == onThisRelease);
        // A dead one serves nobody.
        due.sort(Comparator.comparing(it -> cluster.isRunning(it.name())));
        while (!due.isEmpty()) {
            Set<String> taken = new HashSet<>();
            List<ClusterProcess> turn = due.stream()
                    .filter(it -> role == Role.MOVER || taken.add(it.site()))
                    .toList();
            services(role).stream().filter(it -> !due.contains(it)).forEach(it -> cluster.awaitReady(it.name()));
            turn.forEach(it -> install(it, onThisRelease));
            turn.parallelStream().forEach(starter::stop);
            turn.forEach(it -> cluster.start(it.name()));
            turn.forEach(it -> cluster.awaitReady(it.name()));
            due.removeAll(turn);
        }
    }

    /** Stops the old nodes, and gives their data folders in words. A retired site stays as it is. */
    public String finish(String id) {
        List<ClusterProcess> old = cluster.processes(Role.STORAGE).stream()
                .filter(it -> !UpgradeLayout.isNewNode(it) && sites().contains(it.site()))
                .toList();
        old.forEach(it -> cluster.kill(it.name()));
        edit(sites(), files -> {
            files.foundedAs(id);
            files.writeNodes();
            files.writeServices();
            return files;
        });
        ClusterFile.update(
                folder.clusterFile(), file -> without(file, old).foundedAs(id).upgraded());
        cluster.processes().forEach(it -> ClusterFolder.delete(folder.configBeforeUpgrade(it.name())));
        return old.stream()
                .map(ClusterProcess::name)
                .collect(Collectors.joining(",", folder.data("{").toString(), "}"));
    }

    /** The new ones, with their data. */
    public void removeNodes() {
        List<ClusterProcess> nodes = newNodes();
        for (ClusterProcess node : nodes) {
            cluster.kill(node.name());
            cluster.loseMemory(node.name());
            cluster.emptyDisk(node.name());
        }
        ClusterFile.update(folder.clusterFile(), file -> without(file, nodes));
    }

    private static ClusterFile without(ClusterFile file, List<ClusterProcess> gone) {
        return file.withProcesses(file.processes().stream()
                .filter(it -> gone.stream().noneMatch(other -> other.name().equals(it.name())))
                .toList());
    }

    private void install(ClusterProcess member, boolean thisRelease) {
        Path before = folder.configBeforeUpgrade(member.name());
        edit(sites(), files -> {
            if (thisRelease) {
                ClusterFolder.copyOnce(folder.config(member.name()), before);
                files.writeService(UpgradeLayout.serviceOf(member), Optional.of(oldRingsOf(member)));
            } else if (Files.exists(before)) {
                try (Stream<Path> kept = Files.list(before)) {
                    for (Path file : kept.toList()) {
                        WholeFile.write(
                                folder.config(member.name()).resolve(file.getFileName()), Files.readString(file));
                    }
                }
            }
            return files;
        });
    }

    private JsonNode oldRingsOf(ClusterProcess member) throws IOException {
        Path before = folder.configBeforeUpgrade(member.name());
        Path config = (Files.exists(before) ? before : folder.config(member.name())).resolve(ServiceFiles.CONFIG);
        return Json.read(Files.readAllBytes(config), JsonNode.class).path("storage");
    }

    private ClusterProcess firstService() {
        return Stream.of(Role.SERVER, Role.MOVER)
                .flatMap(role -> cluster.processes(role, site).stream())
                .findFirst()
                .orElseThrow(() -> new ClusterException("site " + site + " has no server and no mover"));
    }

    private List<ClusterProcess> newNodes() {
        return cluster.processes().stream().filter(UpgradeLayout::isNewNode).toList();
    }

    /** Those that are not retired, once the new nodes are listed. */
    private List<String> sites() {
        return newNodes().stream()
                .map(ClusterProcess::site)
                .filter(it -> !retired.contains(it))
                .distinct()
                .toList();
    }

    private List<ClusterProcess> services(Role role) {
        List<String> sites = sites();
        return cluster.processes(role).stream()
                .filter(it -> sites.contains(it.site()))
                .toList();
    }

    private void startIfDead(ClusterProcess member) {
        if (!cluster.isRunning(member.name())) {
            cluster.start(member.name());
        }
    }

    private interface Edit<T> {
        T on(LocalClusterFiles files) throws IOException;
    }

    private <T> T edit(List<String> sites, Edit<T> edit) {
        try {
            List<String> rings = new ArrayList<>();
            oldRingsOf(firstService()).path("rings").fieldNames().forEachRemaining(rings::add);
            // Machines that only built files have no successor.
            rings.remove("builder");
            UpgradeLayout layout = new UpgradeLayout(cluster.file(), rings);
            String arguments = Files.readString(
                    folder.arguments(cluster.processes(Role.STORAGE).get(0).name()));
            return edit.on(new LocalClusterFiles(
                    folder, layout.shape(arguments), layout.topology(sites), folder.upgradedJars()));
        } catch (IOException e) {
            throw new ClusterException("cannot change the cluster's files", e);
        }
    }
}
