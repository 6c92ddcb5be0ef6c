package dev.decant.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.decant.cli.file.LocalPath;
import dev.decant.cli.terminal.ExitCode;
import dev.decant.cli.terminal.FailureMessages;
import dev.decant.cli.terminal.Units;
import dev.decant.cli.verb.ApplyVerb;
import dev.decant.cli.verb.AuditLogVerb;
import dev.decant.cli.verb.BackgroundVerbs;
import dev.decant.cli.verb.BackupVerb;
import dev.decant.cli.verb.BatchVerbs;
import dev.decant.cli.verb.BucketVerbs;
import dev.decant.cli.verb.DocVerbs;
import dev.decant.cli.verb.DoctorVerb;
import dev.decant.cli.verb.FeedVerbs;
import dev.decant.cli.verb.InitVerb;
import dev.decant.cli.verb.LevelVerbs;
import dev.decant.cli.verb.MoveVerbs;
import dev.decant.cli.verb.NodeVerbs;
import dev.decant.cli.verb.PlacementVerbs;
import dev.decant.cli.verb.PlanVerbs;
import dev.decant.cli.verb.PolicyVerbs;
import dev.decant.cli.verb.RepairVerbs;
import dev.decant.cli.verb.RestoreVerb;
import dev.decant.cli.verb.SiteVerbs;
import dev.decant.cli.verb.StatusVerb;
import dev.decant.cli.verb.TableVerbs;
import dev.decant.cli.verb.TokenVerbs;
import dev.decant.cli.verb.TopVerb;
import dev.decant.cluster.ClusterCommand;
import dev.decant.cluster.deploy.DeployCommand;
import dev.decant.lab.demo.DemoCommand;
import dev.decant.protocol.level.Release;
import dev.decant.server.DaemonCommand;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import javax.net.ssl.SSLSocketFactory;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.HelpCommand;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.RunLast;
import picocli.CommandLine.ScopeType;

/** The root of the command line. Each verb lives in the module that does its work, and is listed here. */
@Command(
        name = "decant",
        description = "A JSON table store across sites, whose tables move while they stay live.",
        version = "decant " + Release.NAME,
        mixinStandardHelpOptions = true,
        usageHelpAutoWidth = true,
        usageHelpWidth = 100,
        abbreviateSynopsis = true,
        sortOptions = false,
        scope = ScopeType.INHERIT)
public final class Decant {
    private static final List<Class<?>> NOUNS = List.of(
            StatusVerb.class,
            TopVerb.class,
            TableVerbs.class,
            DocVerbs.class,
            FeedVerbs.class,
            MoveVerbs.class,
            PlanVerbs.class,
            ApplyVerb.class,
            BatchVerbs.class,
            PolicyVerbs.class,
            PlacementVerbs.class,
            BackgroundVerbs.class,
            NodeVerbs.class,
            SiteVerbs.class,
            LevelVerbs.class,
            RepairVerbs.class,
            BucketVerbs.class,
            BackupVerb.class,
            RestoreVerb.class,
            TokenVerbs.class,
            AuditLogVerb.class,
            DemoCommand.class,
            ClusterCommand.class,
            DeployCommand.class,
            DaemonCommand.Server.class,
            DaemonCommand.Mover.class,
            InitVerb.class,
            DoctorVerb.class,
            Lab.class,
            ShellCompletion.class,
            HelpCommand.class);

    private static final String FIRST_STEPS = """

            First steps:
              decant demo
              decant cluster up --dir /tmp/decant && export DECANT_DIR=/tmp/decant
              decant table create reviews --placement hot
              decant move start reviews --placement cold --shards 256 --wait""";

    private Decant() {}

    public static void main(String[] args) {
        prepareTls();
        int exit = commandLine(args)
                .setOut(new PrintWriter(System.out, true, UTF_8))
                .setErr(new PrintWriter(System.err, true, UTF_8))
                .execute(args);
        stopHttpClients();
        System.exit(exit);
    }

    /** Every HttpClient needs it, even for plain HTTP, and it takes about as long as parsing the command does. */
    private static void prepareTls() {
        Thread thread = new Thread(SSLSocketFactory::getDefault, "prepare-tls");
        thread.setDaemon(true);
        thread.start();
    }

    /** The JVM waits 0.3 s at its exit for any thread in native code, and Java 17's HttpClient has no close(). */
    private static void stopHttpClients() {
        Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().matches("HttpClient-\\d+-SelectorManager"))
                .forEach(Thread::interrupt);
    }

    /** Building every verb takes half a second. Only help, completion and a mistyped noun need them all. */
    private static List<Class<?>> nounsFor(String... args) {
        List<Class<?>> named = NOUNS.stream()
                .filter(noun -> noun != HelpCommand.class && noun != ShellCompletion.class)
                .filter(noun -> args.length > 0
                        && args[0].equals(noun.getAnnotation(Command.class).name()))
                .toList();
        return named.isEmpty() ? NOUNS : named;
    }

    /** A key such as {@code -h} or {@code -Vx3} reads as a call for help, and exit code 0 would say that it was written. */
    private static int run(ParseResult parsed) {
        // The JVM has already replaced what the locale could not decode: going on would store another key or text.
        if (parsed.originalArgs().stream().anyMatch(arg -> arg.indexOf(0xFFFD) >= 0)) {
            throw new ParameterException(
                    parsed.commandSpec().commandLine(),
                    "an argument does not fit this locale's encoding. Try LC_ALL=C.UTF-8");
        }
        for (ParseResult verb = parsed; verb != null; verb = verb.subcommand()) {
            if ((verb.isUsageHelpRequested() || verb.isVersionHelpRequested())
                    && !(verb.matchedPositionals().isEmpty() && verb.unmatched().isEmpty())) {
                throw new ParameterException(
                        verb.commandSpec().commandLine(),
                        "-h, --help, -V and --version take no arguments. Put -- before a key that begins with a dash");
            }
        }
        return new RunLast().execute(parsed);
    }

    static CommandLine commandLine(String... args) {
        var root = new CommandLine(new Decant());
        nounsFor(args).forEach(root::addSubcommand);
        CommandLine lab = root.getSubcommands().get("lab");
        if (lab != null) {
            Lab.addWhatIsInstalled(lab);
        }
        root.registerConverter(Duration.class, Units::parseDuration)
                .registerConverter(Path.class, LocalPath::parse)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .setExecutionStrategy(Decant::run)
                .setParameterExceptionHandler(FailureMessages::onBadUsage)
                .setExecutionExceptionHandler(FailureMessages::onFailure);
        HelpExamples.handDown(root);
        var exits = new LinkedHashMap<String, String>();
        Arrays.stream(ExitCode.values()).forEach(exit -> exits.put(String.valueOf(exit.code()), exit.meaning()));
        // Set here rather than in the annotation, which every verb inherits.
        root.getCommandSpec()
                .usageMessage()
                .exitCodeListHeading("%nExit codes:%n")
                .exitCodeList(exits)
                .footer(FIRST_STEPS);
        return root;
    }
}
