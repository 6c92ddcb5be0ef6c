package dev.decant.cli;

import dev.decant.cluster.ClusterShape;
import dev.decant.cluster.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ExtensionContext.Namespace;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolver;

/** Hands every test that asks the same small cluster, which ends with the last of them. Its logs stay in target/. */
final class SharedCluster implements ParameterResolver {
    @Override
    public boolean supportsParameter(ParameterContext parameter, ExtensionContext context) {
        return parameter.getParameter().getType() == LocalCluster.class;
    }

    @Override
    public LocalCluster resolveParameter(ParameterContext parameter, ExtensionContext context) {
        return context.getRoot()
                .getStore(Namespace.GLOBAL)
                .getOrComputeIfAbsent(SharedCluster.class, key -> start(), LocalCluster.class);
    }

    private static LocalCluster start() {
        var shape = new ClusterShape()
                .frugal(true)
                .sites(2)
                .nodes(1)
                .sharedRing(true)
                .servers(1)
                .movers(1)
                .frugal(true)
                .delay(Duration.ofMillis(20));
        try {
            return LocalCluster.up(Files.createTempDirectory(Path.of("target"), "cluster-"), shape);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
