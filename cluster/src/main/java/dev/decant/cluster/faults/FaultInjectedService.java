package dev.decant.cluster.faults;

import dev.decant.server.Config;
import dev.decant.server.ServerProcess;
import java.nio.file.Path;
import java.util.Locale;

/**
 * The real API server or mover, with a wall clock and a way to storage that obey the switchboard: {@code
 * FaultInjectedService server|mover --config FILE}. {@link ConnectionInterceptor} silences its connections.
 */
public final class FaultInjectedService {
    private FaultInjectedService() {}

    public static void main(String[] args) {
        FaultHooks.allowIsolation();
        ServerProcess.Role role = ServerProcess.Role.valueOf(args[0].toUpperCase(Locale.ROOT));
        try {
            System.exit(ServerProcess.run(role, Config.read(Path.of(args[2])), FaultHooks.wall()));
        } catch (RuntimeException failure) {
            failure.printStackTrace();
            System.exit(1);
        }
    }
}
