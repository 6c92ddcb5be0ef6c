package dev.decant.cluster;

import dev.decant.cluster.layout.NodeFiles;
import dev.decant.cluster.layout.ProcessFiles;
import dev.decant.cluster.layout.Ring;
import dev.decant.cluster.rig.Addresses;
import dev.decant.cluster.rig.Link;
import dev.decant.cluster.rig.Rig;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Turns a shape into the files of a local cluster. It starts nothing. */
final class Blueprint {
    static final String LINK = "link";

    private final Folder folder;
    private final Shape shape;
    private final Sizing sizing;
    private final SecureRandom random = new SecureRandom();
    private final Addresses addresses = Addresses.draw(random);
    private final int[] addressesTaken = new int[Addresses.MAX_SITES];
    private final List<Member> members = new ArrayList<>();

    Blueprint(Folder folder, Shape shape) {
        this.folder = folder;
        this.shape = shape;
        this.sizing = Sizing.ofThisMachine(shape);
    }

    void write() throws IOException {
        List<Ring> rings = shape.ringNames().stream().map(this::ring).toList();
        writeNodes(rings);
        writeLink();
        Map<String, String> ringOfPlacement = new LinkedHashMap<>();
        Shape.PLACEMENTS.forEach(placement -> ringOfPlacement.put(placement, shape.ringOf(placement)));
        new ClusterFile(
                        secret(),
                        Shape.PLACEMENTS,
                        shape.siteNames(),
                        shape.delay().toMillis() + "ms",
                        shape.lease().toSeconds() + "s",
                        shape.ringOfCatalog(),
                        ringOfPlacement,
                        0,
                        members)
                .write(folder.clusterFile());
    }

    private Ring ring(String name) {
        List<Ring.Node> nodes = new ArrayList<>();
        for (String site : shape.siteNames()) {
            for (int n = 1; n <= shape.nodes(); n++) {
                nodes.add(new Ring.Node(site + "-" + name + "-" + n, site, nextAddress(site)));
            }
        }
        return new Ring(name, nodes);
    }

    private String nextAddress(String site) {
        int number = shape.siteNames().indexOf(site);
        return addresses.of(number, addressesTaken[number]++);
    }

    private void writeNodes(List<Ring> rings) throws IOException {
        List<Path> jars = new ArrayList<>(Jars.ofNode());
        jars.add(Jars.ofCluster());
        List<Path> classPath = Jars.frozen(jars, folder.jars());
        for (Ring ring : rings) {
            for (Ring.Node node : ring.nodes()) {
                Path config = folder.config(node.name());
                Path data = folder.data(node.name());
                new NodeFiles(addresses.prefix(), ring, node, sizing.node(), config, data, folder.run(node.name()))
                        .render(classPath, Rig.options(node.address(), folder.switchboard()))
                        .writeTo(config);
                members.add(Member.storage(ring, node, data));
            }
        }
    }

    private void writeLink() throws IOException {
        List<String> options = new ArrayList<>(sizing.link().options());
        options.add("-XX:MaxDirectMemorySize=1g");
        List<String> arguments = new ArrayList<>(List.of(folder.switchboard().toString()));
        members.forEach(node -> arguments.add(node.address()));
        new ProcessFiles()
                .command(options, Jars.frozen(Jars.ofDecant(), folder.jars()), Link.class.getName(), arguments)
                .writeTo(folder.config(LINK));
    }

    private String secret() {
        byte[] bytes = new byte[24];
        random.nextBytes(bytes);
        return HexFormat.of().formatHex(bytes);
    }
}
