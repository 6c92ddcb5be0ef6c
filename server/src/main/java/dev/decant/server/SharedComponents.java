package dev.decant.server;

import dev.decant.mover.config.Settings;
import dev.decant.protocol.port.Ports;
import dev.decant.server.access.FirstToken;
import dev.decant.server.http.Authorizer;
import dev.decant.server.monitoring.NodeMonitor;
import dev.decant.server.monitoring.SiteReports;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.port.Buckets;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;

/** What every process has, and builds its {@link ProcessRole} from. */
record SharedComponents(
        Config config,
        Settings settings,
        Ports ports,
        StoreClient store,
        Buckets buckets,
        NodeMonitor nodes,
        Authorizer authorizer,
        FirstToken firstToken,
        SiteReports reports,
        PrometheusMeterRegistry meters) {}
