package dev.decant.node.repair;

import dev.decant.node.admission.BackgroundBudget;
import dev.decant.node.bulk.RowTable;
import dev.decant.node.internals.MessageHooks;
import dev.decant.node.internals.Overrides;
import dev.decant.protocol.port.WorkPriority;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.apache.cassandra.concurrent.ScheduledExecutors;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.gms.Gossiper;
import org.apache.cassandra.net.MessagingService;
import org.apache.cassandra.net.Verb;
import org.apache.cassandra.schema.Schema;
import org.apache.cassandra.service.StorageService;

/** Which hints this node keeps, and how fast it sends them. */
public final class HintPolicy {
    /** A replica has about twenty peers however large its ring is, and none of their budgets can see what they do to it. */
    private static final int HINTS_A_SECOND_TO_A_PEER = 250;

    /** A hint is a message and a write by itself, at both ends. */
    private static final long HINT_NANOS = 200_000;

    private HintPolicy() {}

    public static void install() {
        Overrides.liftHintThrottle();
        // On the thread that replays this peer's hints, which does nothing else. A hint that expires in a hold is sent
        // again.
        MessageHooks.beforeSending(Verb.HINT_REQ, (hint, peer) -> {
            LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1) / HINTS_A_SECOND_TO_A_PEER);
            BackgroundBudget.NODE.admit(
                    WorkPriority.REPAIR, hint.serializedSize(MessagingService.current_version), HINT_NANOS);
        });
    }

    /**
     * A site that is cut off gets no hints. They would bring each write three times and one by one, where the repair brings
     * each key once and many together. But the catalog has no change logs, so its ring keeps them.
     */
    public static void leaveCutsToTheRepair() {
        ScheduledExecutors.scheduledTasks.scheduleWithFixedDelay(
                () -> {
                    boolean holdsOnlyRows = Schema.instance.getUserKeyspaces().stream()
                            .flatMap(keyspace -> Schema.instance.getKeyspaceMetadata(keyspace).tables.stream())
                            .allMatch(RowTable::isOne);
                    Set<String> reached = Gossiper.instance.getLiveMembers().stream()
                            .map(DatabaseDescriptor.getEndpointSnitch()::getDatacenter)
                            .collect(Collectors.toSet());
                    for (String site : StorageService.instance
                            .getTokenMetadata()
                            .cachedOnlyTokenMap()
                            .getTopology()
                            .getDatacenterRacks()
                            .keySet()) {
                        if (holdsOnlyRows && !reached.contains(site)) {
                            DatabaseDescriptor.disableHintsForDC(site);
                        } else {
                            DatabaseDescriptor.enableHintsForDC(site);
                        }
                    }
                },
                1,
                1,
                TimeUnit.SECONDS);
    }
}
