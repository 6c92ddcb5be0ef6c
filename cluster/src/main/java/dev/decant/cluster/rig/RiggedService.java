package dev.decant.cluster.rig;

import dev.decant.core.port.Unavailable;
import dev.decant.server.Config;
import dev.decant.server.Daemon;
import dev.decant.server.Surroundings;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.Locale;

/**
 * The real API server or mover, with a wall clock and a way to storage that obey the switchboard: {@code RiggedService
 * server|mover --config FILE}. {@link Wiring} silences its CQL connections; bulk calls do not go through Netty.
 */
public final class RiggedService {
    private RiggedService() {}

    public static void main(String[] args) {
        Switchboard switchboard = Rig.switchboard();
        int process = Rig.process();
        InstantSource skewed = () -> Instant.now().plusNanos(switchboard.skewNanos(process));
        Clock wall = skewed.withZone(ZoneOffset.UTC);
        Runnable failIfIsolated = () -> {
            if (switchboard.isIsolated(process)) {
                throw new Unavailable("isolated from storage");
            }
        };
        Daemon.Role role = Daemon.Role.valueOf(args[0].toUpperCase(Locale.ROOT));
        try {
            System.exit(Daemon.run(role, Config.read(Path.of(args[2])), new Surroundings(wall, failIfIsolated)));
        } catch (RuntimeException failure) {
            failure.printStackTrace();
            System.exit(1);
        }
    }
}
