package dev.decant.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.decant.cli.terminal.Exit;
import dev.decant.cli.terminal.Failures;
import dev.decant.cli.terminal.Units;
import dev.decant.cli.verb.ApplyVerb;
import dev.decant.cli.verb.AuditVerb;
import dev.decant.cli.verb.BackupVerb;
import dev.decant.cli.verb.BatchVerbs;
import dev.decant.cli.verb.DocVerbs;
import dev.decant.cli.verb.DoctorVerb;
import dev.decant.cli.verb.InitVerb;
import dev.decant.cli.verb.MoveVerbs;
import dev.decant.cli.verb.NodeVerbs;
import dev.decant.cli.verb.PlacementVerbs;
import dev.decant.cli.verb.PlanVerbs;
import dev.decant.cli.verb.RepairVerbs;
import dev.decant.cli.verb.RestoreVerb;
import dev.decant.cli.verb.StatusVerb;
import dev.decant.cli.verb.TableVerbs;
import dev.decant.cli.verb.TokenVerbs;
import dev.decant.cluster.ClusterCommand;
import dev.decant.cluster.deploy.DeployCommand;
import dev.decant.lab.demo.DemoCommand;
import dev.decant.server.DaemonCommand;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.HelpCommand;
import picocli.CommandLine.ScopeType;

/** The root of the command line. Each verb lives in the module that does its work, and is listed here. */
@Command(
        name = "decant",
        description = "A JSON table store across sites, whose tables move while they stay live.",
        version = "decant 0.2.0",
        mixinStandardHelpOptions = true,
        usageHelpAutoWidth = true,
        usageHelpWidth = 100,
        abbreviateSynopsis = true,
        sortOptions = false,
        scope = ScopeType.INHERIT,
        subcommands = {
            StatusVerb.class,
            TableVerbs.class,
            DocVerbs.class,
            MoveVerbs.class,
            PlanVerbs.class,
            ApplyVerb.class,
            BatchVerbs.class,
            PlacementVerbs.class,
            NodeVerbs.class,
            RepairVerbs.class,
            BackupVerb.class,
            RestoreVerb.class,
            TokenVerbs.class,
            AuditVerb.class,
            DemoCommand.class,
            ClusterCommand.class,
            DeployCommand.class,
            DaemonCommand.Server.class,
            DaemonCommand.Mover.class,
            InitVerb.class,
            DoctorVerb.class,
            Lab.class,
            Completion.class,
            HelpCommand.class,
        })
public final class Decant {
    private static final String FIRST_STEPS = """

            First steps:
              decant demo
              decant cluster up --dir /tmp/decant && export DECANT_DIR=/tmp/decant
              decant table create reviews --placement hot
              decant move start reviews --placement cold --shards 256 --wait""";

    private Decant() {}

    public static void main(String[] args) {
        // The JVM has already replaced what the locale could not decode: going on would store another key or text.
        if (Arrays.stream(args).anyMatch(arg -> arg.indexOf(0xFFFD) >= 0)) {
            System.err.println("decant: an argument does not fit this locale's encoding. Try LC_ALL=C.UTF-8");
            System.exit(Exit.USAGE.code());
        }
        System.exit(commandLine()
                .setOut(new PrintWriter(System.out, true, UTF_8))
                .setErr(new PrintWriter(System.err, true, UTF_8))
                .execute(args));
    }

    static CommandLine commandLine() {
        var root = new CommandLine(new Decant());
        Lab.addWhatIsInstalled(requireNonNull(root.getSubcommands().get("lab")));
        root.registerConverter(Duration.class, Units::parseDuration)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .setParameterExceptionHandler(Failures::onBadUsage)
                .setExecutionExceptionHandler(Failures::onFailure);
        Examples.handDown(root);
        var exits = new LinkedHashMap<String, String>();
        Arrays.stream(Exit.values()).forEach(exit -> exits.put(String.valueOf(exit.code()), exit.meaning()));
        // Set here rather than in the annotation, which every verb inherits.
        root.getCommandSpec()
                .usageMessage()
                .exitCodeListHeading("%nExit codes:%n")
                .exitCodeList(exits)
                .footer(FIRST_STEPS);
        return root;
    }
}
