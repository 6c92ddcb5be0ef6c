package dev.decant.node.repair;

import dev.decant.node.admission.BackgroundBudget;
import dev.decant.node.bulk.RowTable;
import dev.decant.node.internals.MessageHooks;
import dev.decant.node.internals.Overrides;
import dev.decant.protocol.port.WorkPriority;
import java.io.File;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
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
    private static final int HINTS_A_SECOND_TO_A_PEER = 500;

    /** A hint of this size counts twice. */
    private static final int HINT_BYTES = 4 << 10;

    /** So many go together, and share their packets and their sync. */
    private static final int HINTS_AT_ONCE = 32;

    /** What a hint costs outside the thread that replays it. */
    private static final long HINT_NANOS = 50_000;

    /** Each peer's hints are replayed on a thread that does nothing else. */
    private static final ThreadLocal<HintPolicy> OF_PEER = ThreadLocal.withInitial(HintPolicy::new);

    private long unpaidHints;
    private long unpaidBytes;

    private HintPolicy() {}

    public static void install() {
        Overrides.liftHintThrottle();
        MessageHooks.beforeSending(Verb.MUTATION_REQ, new HintMemory()::sending);
        MessageHooks.beforeSending(
                Verb.HINT_REQ,
                (hint, peer) -> OF_PEER.get().awaitTurn(hint.serializedSize(MessagingService.current_version)));
    }

    /** A hint that expires in a hold is sent again. */
    private void awaitTurn(int bytes) {
        unpaidBytes += bytes;
        long hints = ++unpaidHints + unpaidBytes / HINT_BYTES;
        if (hints >= HINTS_AT_ONCE || BackgroundBudget.NODE.isHeld()) {
            // A hint of the greatest size must not expire while it waits.
            LockSupport.parkNanos(
                    TimeUnit.SECONDS.toNanos(Math.min(hints, HINTS_A_SECOND_TO_A_PEER)) / HINTS_A_SECOND_TO_A_PEER);
            BackgroundBudget.NODE.admit(WorkPriority.REPAIR, unpaidBytes, hints * HINT_NANOS);
            unpaidHints = 0;
            unpaidBytes = 0;
        }
    }

    /**
     * A site that is cut off gets no hints. They would bring each write three times and one by one, where the repair brings
     * each key once and many together. But the catalog has no change logs, so its ring keeps them.
     *
     * <p>On any ring, no site gets more hints than it has room for: gossip can go round a link that writes cannot cross.
     */
    public static void limitHints() {
        ScheduledExecutors.scheduledTasks.scheduleWithFixedDelay(
                () -> {
                    boolean holdsOnlyRows = Schema.instance.getUserKeyspaces().stream()
                            .flatMap(keyspace -> Schema.instance.getKeyspaceMetadata(keyspace).tables.stream())
                            .allMatch(RowTable::isOne);
                    Set<String> reached = Gossiper.instance.getLiveMembers().stream()
                            .map(DatabaseDescriptor.getEndpointSnitch()::getDatacenter)
                            .collect(Collectors.toSet());
                    File folder = DatabaseDescriptor.getHintsDirectory().toJavaIOFile();
                    Set<String> full = HintFolder.sitesWithoutRoom(folder, folder.getUsableSpace(), HintPolicy::siteOf);
                    for (String site : StorageService.instance
                            .getTokenMetadata()
                            .cachedOnlyTokenMap()
                            .getTopology()
                            .getDatacenterRacks()
                            .keySet()) {
                        if (full.contains(site) || (holdsOnlyRows && !reached.contains(site))) {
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

    private static Optional<String> siteOf(UUID hostId) {
        return Optional.ofNullable(StorageService.instance.getEndpointForHostId(hostId))
                .map(DatabaseDescriptor.getEndpointSnitch()::getDatacenter);
    }
}
