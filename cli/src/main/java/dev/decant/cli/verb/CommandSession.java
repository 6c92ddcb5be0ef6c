package dev.decant.cli.verb;

import dev.decant.cli.terminal.Terminal;
import dev.decant.client.DecantClient;
import java.net.URI;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** What every verb has: a cluster to talk to, and a terminal to answer on. */
class CommandSession {
    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    /**
     * Gives output that a program can read. Off, since people read it by default. Turn it on in scripts. Not measured;
     * no journal entry.
     */
    @Option(names = "--json", description = "Print the result as one line of JSON.")
    private boolean json;

    @ArgGroup(validate = false, heading = "%nConnection:%n")
    private ConnectionOptions connection = new ConnectionOptions();

    private ConnectionOptions.@Nullable Access access;
    private @Nullable DecantClient client;
    private @Nullable Terminal terminal;

    final DecantClient client() {
        if (client == null) {
            client = access().client().build();
        }
        return client;
    }

    /** For servers that the cluster itself has named. */
    final DecantClient clientOf(String site, List<URI> servers) {
        return access().clientOf(site, servers);
    }

    final String secret() {
        return access().secret();
    }

    /** Read only once, as the token may come from a pipe. */
    private ConnectionOptions.Access access() {
        if (access == null) {
            access = connection.read(System.getenv());
        }
        return access;
    }

    final Terminal terminal() {
        if (terminal == null) {
            terminal = new Terminal(command.commandLine(), json);
        }
        return terminal;
    }

    final <T> void show(T result, Function<? super T, ?> asText) {
        terminal().show(result, asText);
    }
}
