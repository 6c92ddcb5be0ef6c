package dev.decant.cluster.deploy;

import dev.decant.cluster.ClusterException;
import dev.decant.cluster.layout.CredentialRotation;
import dev.decant.cluster.layout.Ring;
import dev.decant.cluster.layout.Topology;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "deploy",
        description = "Prepare a cluster of real machines. See docs/deploy.md.",
        footerHeading = "%nExamples:%n",
        footer = "  decant deploy render deploy/topology/small.yaml --out rendered")
public final class DeployCommand {
    private static final int REPLICAS = 3;

    @Spec
    private CommandSpec spec;

    @Command(description = "Write each host's configuration, systemd units and control script. It touches no host.")
    void render(
            @Parameters(paramLabel = "TOPOLOGY", description = "The topology file.") Path source,
            @Option(
                            names = "--out",
                            required = true,
                            paramLabel = "DIR",
                            description = "Keep it: it holds the secrets.")
                    Path out) {
        TopologyFile file = TopologyFile.read(source);
        Topology topology = file.topology();
        topology.rings().forEach(this::warnIfSmall);
        if (file.listsBuilders()) {
            spec.commandLine()
                    .getErr()
                    .println(
                            "warning: the ring builder and its placement are left out, as replicas build their own files");
        }
        try {
            DeploymentWriter writer = new DeploymentWriter(file, out);
            int hosts = writer.write();
            int nodes = topology.rings().stream()
                    .mapToInt(ring -> topology.remainingSites().stream()
                            .mapToInt(site -> ring.nodesIn(site).size())
                            .sum())
                    .sum();
            PrintWriter result = spec.commandLine().getOut();
            result.printf(
                    "%,d hosts, with %,d storage nodes and %,d API servers and movers%n",
                    hosts, nodes, topology.services().size());
            topology.placements()
                    .forEach((name, ring) -> result.printf(
                            "  placement %s is on ring %s, with the %s profile%n",
                            name, ring, topology.profileOf(name)));
            result.printf(
                    "  %s goes to %s on that host%n",
                    out.resolve("hosts/HOST"), file.paths().config());
            writer.advice().forEach(line -> result.println("  " + line));
            if (writer.admitsFirstToken()) {
                result.printf("  %s is the first operator's token%n", out.resolve("secrets/token"));
            } else {
                result.println("  the first operator's token is revoked, once every server and mover has restarted");
            }
        } catch (IOException e) {
            throw new ClusterException("cannot write " + out, e);
        }
    }

    @Command(
            description =
                    "Take one of the three steps that replace the storage secret and the certificate authority, and render again.")
    void rotate(
            @Parameters(paramLabel = "TOPOLOGY", description = "The topology file.") Path source,
            @Option(names = "--out", required = true, paramLabel = "DIR", description = "As it was rendered.")
                    Path out) {
        if (!Files.isDirectory(out.resolve("secrets"))) {
            throw new ClusterException(out + " has no secrets to replace: name the folder that was rendered");
        }
        if (TopologyFile.read(source).plaintext()) {
            throw new ClusterException("with plaintext, processes use neither a storage secret nor an authority");
        }
        try {
            Path secrets = out.resolve("secrets");
            Optional<CredentialRotation> begun = CredentialRotation.unrendered(secrets);
            // First as it is, so that a mistake in the topology takes no step.
            render(source, out);
            CredentialRotation rotation = begun.isPresent() ? begun.get() : CredentialRotation.advance(secrets);
            // A step that was begun counts as rendered by now, so a failure here would let the next run skip it.
            if (begun.isEmpty()) {
                new DeploymentWriter(TopologyFile.read(source), out).write();
            }
            spec.commandLine()
                    .getOut()
                    .printf(
                            "Rendered %s.%nCopy the files and restart every process, one at a time, before the next step.%n",
                            rotation);
        } catch (IOException e) {
            throw new ClusterException("cannot write " + out + "; mend that, and run `deploy render`", e);
        }
    }

    private void warnIfSmall(Ring ring) {
        for (String site : ring.sites()) {
            if (ring.nodesIn(site).size() < REPLICAS) {
                spec.commandLine()
                        .getErr()
                        .printf(
                                "warning: ring %s has fewer than %d nodes in %s, so one failure there stops it%n",
                                ring.name(), REPLICAS, site);
            }
        }
    }
}
