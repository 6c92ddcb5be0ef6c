package dev.decant.server;

import java.nio.file.Path;
import java.time.Clock;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code decant server} and {@code decant mover}. */
public abstract class DaemonCommand implements Callable<Integer> {
    @Command(
            name = "server",
            description = "Run an API server until SIGTERM.",
            footer = "%nExample:%n  decant server --config /etc/decant/us-east.json --name api-7")
    public static final class Server extends DaemonCommand {
        public Server() {
            super(ServerProcess.Role.SERVER);
        }
    }

    @Command(
            name = "mover",
            description = "Run a mover until SIGTERM. It drives moves and repairs, and serves only health and metrics.",
            footer = "%nExample:%n  decant mover --config /etc/decant/us-east.json --name mover-1")
    public static final class Mover extends DaemonCommand {
        public Mover() {
            super(ServerProcess.Role.MOVER);
        }
    }

    private final ServerProcess.Role role;

    @Option(names = "--config", required = true, paramLabel = "FILE", description = "See docs/deploy.md.")
    private Path file;

    @Option(names = "--name", paramLabel = "NAME", description = "Unique in the site, and the same after a restart.")
    private String name;

    @Option(names = "--listen", paramLabel = "HOST:PORT", description = "Where to serve HTTP.")
    private String listen;

    /**
     * Spares the certificates. Off, since tokens would be sent in the clear: only for a network that is yours alone.
     * Not measured; no journal entry.
     */
    @Option(names = "--allow-plaintext", description = "Listen beyond loopback without TLS.")
    private boolean allowPlaintext;

    private DaemonCommand(ServerProcess.Role role) {
        this.role = role;
    }

    @Override
    public Integer call() {
        return ServerProcess.run(role, Config.read(file).withFlags(name, listen, allowPlaintext), Clock.systemUTC());
    }
}
