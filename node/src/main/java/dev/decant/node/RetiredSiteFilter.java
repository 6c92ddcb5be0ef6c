package dev.decant.node;

import dev.decant.node.internals.MessageHooks;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.apache.cassandra.concurrent.ScheduledExecutors;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.hints.HintsService;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.net.Verb;
import org.apache.cassandra.schema.Schema;
import org.apache.cassandra.service.StorageService;

/**
 * Takes no read, write or schema from a retired site. An empty keyspace, {@code decant_retired_SITE}, says which those are,
 * so the schema keeps that on disk and brings it to a node with an empty one.
 */
final class RetiredSiteFilter {
    private static final Set<Verb> HARMLESS = EnumSet.of(
            Verb.GOSSIP_DIGEST_SYN,
            Verb.GOSSIP_DIGEST_ACK,
            Verb.GOSSIP_DIGEST_ACK2,
            Verb.GOSSIP_SHUTDOWN,
            Verb.ECHO_REQ,
            Verb.ECHO_RSP,
            Verb.PING_REQ,
            Verb.PING_RSP,
            Verb.MUTATION_RSP,
            Verb.HINT_RSP,
            Verb.FAILURE_RSP);
    /** The new schema gives that site no replicas, so with it the site could not even be exported. */
    private static final Set<Verb> WITHHELD = EnumSet.of(Verb.SCHEMA_PUSH_REQ, Verb.SCHEMA_PULL_RSP);

    private static final Map<String, String> MARKERS = new ConcurrentHashMap<>();

    private RetiredSiteFilter() {}

    static void install() {
        MessageHooks.filterInbound(message -> HARMLESS.contains(message.verb()) || !isRetired(message.from()));
        MessageHooks.filterOutbound((message, to) -> !WITHHELD.contains(message.verb()) || !isRetired(to));
        ScheduledExecutors.optionalTasks.scheduleWithFixedDelay(RetiredSiteFilter::dropHints, 1, 1, TimeUnit.MINUTES);
    }

    /** Cassandra would keep hours of writes for a site that never returns. */
    private static void dropHints() {
        StorageService.instance.getTokenMetadata().getAllEndpoints().stream()
                .filter(RetiredSiteFilter::isRetired)
                .forEach(HintsService.instance::deleteAllHintsForEndpoint);
    }

    private static boolean isRetired(InetAddressAndPort peer) {
        String site = DatabaseDescriptor.getEndpointSnitch().getDatacenter(peer);
        return !site.equals(DatabaseDescriptor.getLocalDataCenter())
                && Schema.instance.getKeyspaceMetadata(MARKERS.computeIfAbsent(site, RetiredSiteFilter::markerOf))
                        != null;
    }

    private static String markerOf(String site) {
        return "decant_retired_" + site.toLowerCase(Locale.ROOT).replaceAll("[^a-z0-9]", "_");
    }
}
