package dev.decant.cli.verb;

import static java.util.Objects.requireNonNull;

import dev.decant.cli.terminal.ExitCode;
import dev.decant.cli.terminal.Terminal;
import dev.decant.cluster.LocalCluster;
import dev.decant.server.Config;
import dev.decant.upgrade.steps.Installation;
import dev.decant.upgrade.steps.LocalHosts;
import dev.decant.upgrade.steps.RealHosts;
import dev.decant.upgrade.steps.Upgrade;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "upgrade",
        description = {
            "Take a running cluster from Cassandra to this release's own store. See docs/upgrading.md.",
            "It says what to do next, and waits for that. It can be stopped at any time, and run again."
        },
        footer =
                "%nExamples:%n  decant upgrade --config /etc/decant/us-east-mover-1/config.json%n  decant upgrade --dir run")
public final class UpgradeVerb implements Runnable {
    private record Result(String message) {}

    static final class Target {
        @Option(
                names = "--config",
                paramLabel = "FILE",
                description = "The new configuration of a site's first mover or server.")
        private @Nullable Path config;

        @Option(
                names = "--dir",
                paramLabel = "DIR",
                description = "A local cluster's folder. Its processes are restarted for you.")
        private @Nullable Path dir;
    }

    @Spec
    private CommandSpec command;

    @ArgGroup(multiplicity = "1")
    private Target target;

    @Option(
            names = "--site",
            paramLabel = "SITE",
            description = "With --dir: work from this site (default: the first).")
    private @Nullable String site;

    @Option(
            names = "--timeout",
            paramLabel = "DURATION",
            description = "Stop waiting after this long, with exit code 4.")
    private @Nullable Duration timeout;

    @Option(names = "--go-back", description = "Give the upgrade up, and return to the earlier release.")
    private boolean goesBack;

    @Option(names = "--json", description = "Print the result as one line of JSON.")
    private boolean json;

    @Option(
            names = "--retire",
            paramLabel = "SITE",
            description = "First give up this site, which was lost during the upgrade. It cannot be undone.")
    private List<String> lost = List.of();

    @Option(names = "--yes", description = "Do not ask before --retire.")
    private boolean isSure;

    @Override
    public void run() {
        Terminal terminal = new Terminal(command.commandLine(), json);
        if (site != null && target.dir == null) {
            throw ExitCode.USAGE.because("--site goes with --dir: a configuration names its own site");
        }
        if (target.dir != null && !LocalCluster.attach(target.dir).file().predatesTheStore()) {
            if (goesBack) {
                throw ExitCode.REFUSED.because(
                        "the cluster in " + target.dir + " has no earlier release to go back to");
            }
            terminal.show(new Result("The cluster in " + target.dir + " is on this release's store."), Result::message);
            return;
        }
        if (!lost.isEmpty() && goesBack) {
            throw ExitCode.USAGE.because("give --retire or --go-back, but not both");
        }
        if (!lost.isEmpty() && !isSure) {
            terminal.confirm(
                    "retire " + String.join(", ", lost) + " for good, and lose the writes that no other site has");
        }
        try (Upgrade upgrade = new Upgrade(installation(), terminal::progress)) {
            if (!lost.isEmpty()) {
                upgrade.retire(lost);
            }
            Optional<Duration> patience = Optional.ofNullable(timeout);
            String message = (goesBack ? upgrade.goBack(patience) : upgrade.run(patience))
                    .orElseThrow(() -> ExitCode.STILL_RUNNING.because(
                            "the upgrade still waits for that; run this again to go on"));
            terminal.show(new Result(message), Result::message);
        } catch (IllegalArgumentException e) {
            throw ExitCode.USAGE.because(e.getMessage());
        }
    }

    private Installation installation() {
        return target.config != null
                ? new RealHosts(Config.read(target.config), StorageOptions.planBeside(target.config))
                : LocalHosts.of(requireNonNull(target.dir), Optional.ofNullable(site));
    }
}
