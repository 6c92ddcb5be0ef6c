package dev.decant.node.fence;

import dev.decant.node.internals.MessageHooks;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.apache.cassandra.concurrent.ScheduledExecutors;
import org.apache.cassandra.hints.HintsService;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.net.Verb;
import org.apache.cassandra.service.StorageService;

/** Takes no read, write or schema from a node that is shut out, and gives it no schema. */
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

    private RetiredSiteFilter() {}

    static void install(Predicate<InetAddressAndPort> isShutOut, Predicate<InetAddressAndPort> isRetired) {
        // A write may also come by way of a neighbour that has not fenced yet.
        MessageHooks.filterInbound(message -> HARMLESS.contains(message.verb())
                || !(isShutOut.test(message.from()) || isRetired.test(message.respondTo())));
        MessageHooks.filterOutbound((message, to) -> !WITHHELD.contains(message.verb()) || !isShutOut.test(to));
        ScheduledExecutors.optionalTasks.scheduleWithFixedDelay(() -> dropHints(isRetired), 1, 1, TimeUnit.MINUTES);
    }

    /** Cassandra would keep hours of writes for a site that never returns. */
    private static void dropHints(Predicate<InetAddressAndPort> isRetired) {
        StorageService.instance.getTokenMetadata().getAllEndpoints().stream()
                .filter(isRetired)
                .forEach(HintsService.instance::deleteAllHintsForEndpoint);
    }
}
