package dev.decant.cluster.deploy;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.decant.cluster.ClusterFile;
import dev.decant.cluster.ClusterProcess;
import dev.decant.cluster.layout.Ring;
import dev.decant.cluster.layout.WholeFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Keeps each storage host's name through the renders into one folder, wherever it stands in the topology. No name is given twice. */
final class NodeNames {
    private static final String FILE = "rings.json";
    private static final ObjectMapper JSON = new ObjectMapper();

    /** By ring, each as {@code NAME@HOST}. One that has left its ring has no host. A ring that is dropped may still hold tables, and stays. */
    private final Map<String, List<String>> everNamed = new TreeMap<>();

    private final List<String> advice = new ArrayList<>();

    NodeNames(Path out, Optional<ClusterFile> earlier) throws IOException {
        if (Files.exists(out.resolve(FILE))) {
            everNamed.putAll(
                    JSON.readValue(out.resolve(FILE).toFile(), new TypeReference<Map<String, List<String>>>() {}));
        }
        earlier.stream()
                .flatMap(it -> it.processes().stream())
                .filter(it -> it.role() == ClusterProcess.Role.STORAGE)
                .collect(Collectors.groupingBy(
                        ClusterProcess::ring,
                        Collectors.mapping(it -> it.name() + "@" + it.address(), Collectors.toList())))
                .forEach(everNamed::putIfAbsent);
    }

    /** The ring, with the names that its hosts had, and the next numbers for new hosts. */
    Ring name(Ring ring) {
        List<String> before = everNamed.getOrDefault(ring.name(), List.of());
        Map<String, String> hostByName = new LinkedHashMap<>();
        before.forEach(it -> hostByName.put(it.substring(0, it.indexOf('@')), it.substring(it.indexOf('@') + 1)));
        List<Ring.Node> nodes = new ArrayList<>();
        for (Ring.Node node : ring.nodes()) {
            String start = node.site() + "-" + ring.name() + "-";
            String name = Stream.iterate(1, number -> number + 1)
                    .map(number -> start + number)
                    .filter(it -> hostByName.getOrDefault(it, node.address()).equals(node.address()))
                    .findFirst()
                    .orElseThrow();
            if (hostByName.put(name, node.address()) == null && before.stream().anyMatch(it -> it.startsWith(start))) {
                advice.add("once it runs: decant node add %s --in %s --ring %s --address %s"
                        .formatted(name, node.site(), ring.name(), node.calls()));
            }
            nodes.add(new Ring.Node(name, node.site(), node.address(), node.rack()));
        }
        Set<String> staying = nodes.stream().map(Ring.Node::name).collect(Collectors.toSet());
        List<String> after = new ArrayList<>();
        hostByName.forEach((name, host) -> {
            if (!staying.contains(name) && !host.isEmpty()) {
                advice.add("%s on %s is left out: drain and remove it before you switch it off".formatted(name, host));
            }
            after.add(name + "@" + (staying.contains(name) ? host : ""));
        });
        everNamed.put(ring.name(), after);
        return new Ring(ring.name(), nodes);
    }

    /** What the operator has to do for the hosts that have come and gone since the last render. */
    List<String> advice() {
        return advice;
    }

    void writeTo(Path out) throws IOException {
        WholeFile.write(out.resolve(FILE), JSON.writerWithDefaultPrettyPrinter().writeValueAsString(everNamed) + "\n");
    }
}
