package dev.decant.server;

import dev.decant.cassandra.Store;
import dev.decant.core.Settings;
import dev.decant.core.port.Ports;
import dev.decant.server.http.Gate;
import dev.decant.server.port.Keyspaces;
import dev.decant.server.watch.SiteReports;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;

/** What every process has, and builds its {@link Duty} from. */
record Parts(
        Config config,
        Settings settings,
        Ports ports,
        Store store,
        Keyspaces keyspaces,
        Gate gate,
        SiteReports reports,
        PrometheusMeterRegistry meters) {}
