package dev.decant.cluster.faults;

import dev.decant.protocol.port.Unavailable;
import dev.decant.server.Config;
import dev.decant.server.ProcessEnvironment;
import dev.decant.server.ServerProcess;
import java.nio.file.Path;
import java.util.Locale;

/**
 * The real API server or mover, with a wall clock and a way to storage that obey the switchboard: {@code
 * FaultInjectedService server|mover --config FILE}. {@link ConnectionInterceptor} silences its connections; bulk
 * calls do not go through Netty.
 */
public final class FaultInjectedService {
    private FaultInjectedService() {}

    public static void main(String[] args) {
        FaultSwitches switches = FaultHooks.switches();
        int process = FaultHooks.process();
        FaultHooks.allowIsolation();
        Runnable failIfIsolated = () -> {
            if (switches.isIsolated(process)) {
                throw new Unavailable("isolated from storage");
            }
        };
        ServerProcess.Role role = ServerProcess.Role.valueOf(args[0].toUpperCase(Locale.ROOT));
        try {
            System.exit(ServerProcess.run(
                    role, Config.read(Path.of(args[2])), new ProcessEnvironment(FaultHooks.wall(), failIfIsolated)));
        } catch (RuntimeException failure) {
            failure.printStackTrace();
            System.exit(1);
        }
    }
}
