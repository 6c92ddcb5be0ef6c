package dev.decant.cluster;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import dev.decant.cluster.faults.LoopbackAddresses;
import dev.decant.cluster.faults.WanProxy;
import dev.decant.cluster.layout.ProcessFiles;
import dev.decant.cluster.layout.Ring;
import dev.decant.cluster.layout.ServiceFiles;
import dev.decant.cluster.layout.StoreFiles;
import dev.decant.server.json.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The files of a storage node that joins a running local cluster. It is set up like one of those that are there.
 *
 * @param retired the sites that it shuts out, which a new site's nodes must name
 */
record AddedNode(ClusterFolder folder, String site, String ring, Optional<String> rack, List<String> retired) {
    private static final String NAME = "[a-zA-Z0-9][a-zA-Z0-9_.-]{0,63}";

    /** Gives the file with the node as its last process. The caller holds that file's lock. */
    ClusterFile addTo(ClusterFile file) {
        if (!ring.matches(NAME) || !rack.orElse("rack").matches(NAME)) {
            throw new ClusterException("the name of a ring or a rack must match " + NAME);
        }
        List<ClusterProcess> nodes = file.processes().stream()
                .filter(it -> it.role() == ClusterProcess.Role.STORAGE && it.url() != null)
                .toList();
        Ring.Node node = new Ring.Node(nameIn(file), site, addressIn(file), rack.orElseGet(() -> nextRack(nodes)));
        try {
            writeFiles(node, nodes.get(0), file.ca() != null);
            if (ring.equals(file.catalogRing())) {
                for (ClusterProcess other : file.processes()) {
                    addSeed(other, node);
                }
            }
            WanProxy.add(folder.switches(), node.address());
        } catch (IOException e) {
            throw new ClusterException("cannot write the files of " + node.name(), e);
        }
        ClusterProcess added = ClusterProcess.storage(new Ring(ring, List.of(node)), node, folder.data(node.name()));
        return file.withProcesses(
                Stream.concat(file.processes().stream(), Stream.of(added)).toList());
    }

    private String nameIn(ClusterFile file) {
        return Stream.iterate(1, number -> number + 1)
                .map(number -> site + "-" + ring + "-" + number)
                .filter(name ->
                        file.processes().stream().noneMatch(it -> it.name().equals(name))
                                && !Files.exists(folder.data(name)))
                .findFirst()
                .orElseThrow();
    }

    private String addressIn(ClusterFile file) {
        List<String> taken =
                file.processes().stream().map(ClusterProcess::address).toList();
        int number = file.siteNumber(site);
        return IntStream.range(0, LoopbackAddresses.MAX_PER_SITE)
                .mapToObj(index -> LoopbackAddresses.around(taken.get(0)).of(number, index))
                .filter(it -> !taken.contains(it))
                .findFirst()
                .orElseThrow(() -> new ClusterException(
                        "a site of a local cluster has at most " + LoopbackAddresses.MAX_PER_SITE + " processes"));
    }

    /** The ring's racks in turn. */
    private String nextRack(List<ClusterProcess> nodes) {
        List<String> racks = nodes.stream()
                .filter(it -> it.site().equals(site) && ring.equals(it.ring()))
                .map(ClusterProcess::rack)
                .toList();
        return racks.stream()
                .min(Comparator.comparingInt(it -> Collections.frequency(racks, it)))
                .orElse("rack1");
    }

    private void writeFiles(Ring.Node node, ClusterProcess model, boolean isSecure) throws IOException {
        new CopiedFiles(folder, model, node.name(), node.address())
                .write(
                        StoreFiles.NODE_CONFIG,
                        isSecure,
                        config -> config.put("site", site)
                                .put("ring", ring)
                                .put("rack", node.rack())
                                .put("address", node.calls())
                                .put("http", node.http())
                                .put("data", folder.data(node.name()).toString())
                                .putPOJO("retired", retired));
    }

    /** A process must still find its cluster when it starts after all of the first nodes have been replaced. */
    private void addSeed(ClusterProcess other, Ring.Node node) throws IOException {
        boolean isNode = other.role() == ClusterProcess.Role.STORAGE;
        String name = isNode ? StoreFiles.NODE_CONFIG : ServiceFiles.CONFIG;
        Path file = folder.config(other.name()).resolve(name);
        if ((isNode || other.site().equals(site)) && Files.exists(file)) {
            JsonNode config = Json.MAPPER.readTree(file.toFile());
            config.withArray(JsonPointer.compile(isNode ? "/seeds" : "/store/seeds"))
                    .add(node.calls());
            new ProcessFiles().addJson(name, config).writeTo(folder.config(other.name()));
        }
    }
}
