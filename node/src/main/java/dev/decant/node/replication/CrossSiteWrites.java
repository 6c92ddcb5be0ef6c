package dev.decant.node.replication;

import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.partitioningBy;
import static java.util.stream.Collectors.toList;

import com.google.common.util.concurrent.MoreExecutors;
import dev.decant.node.bulk.RowTable;
import dev.decant.node.bulk.WriteHook;
import dev.decant.node.fence.Arrivals;
import dev.decant.node.internals.Envelope;
import dev.decant.node.internals.GroupCommit;
import dev.decant.node.internals.IncomingWrites;
import dev.decant.node.internals.MessageHooks;
import dev.decant.protocol.port.ChangeLog.Source;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.apache.cassandra.concurrent.NamedThreadFactory;
import org.apache.cassandra.concurrent.Stage;
import org.apache.cassandra.db.Mutation;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.net.Message;
import org.apache.cassandra.net.Verb;
import org.apache.cassandra.service.StorageService;

/** A write, or its hint, waits in three batches: to leave its coordinator, to be applied on a replica, and to be acknowledged. */
public final class CrossSiteWrites {
    private static final Duration SEND_DELAY = Duration.ofMillis(100);
    /** For about so long a site's replicas differ, and a read there has to ask all three. */
    private static final Duration APPLY_DELAY = Duration.ofMillis(25);
    /** An acknowledgement only spares the coordinator a hint, which it would write after four seconds. */
    private static final Duration ACK_DELAY = Duration.ofSeconds(1);

    private static final int MAX_WRITES = 128;
    private static final int MAX_ACKS = 1024;

    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);

    private record Write(Message<?> message, Mutation mutation) {}

    /** The writes of the batch that this thread is applying, as they come through the inbound filters. */
    private static final ThreadLocal<List<Write>> ADMITTED = new ThreadLocal<>();

    private static final ThreadLocal<Boolean> SENDER_WAITS = ThreadLocal.withInitial(() -> false);

    private final Set<InetAddressAndPort> otherSites;
    private final Arrivals arrivals;

    /** Apart, so that a slow disk does not hold up what the node sends. */
    private final ScheduledExecutorService sender =
            Executors.newSingleThreadScheduledExecutor(new NamedThreadFactory("CrossSiteSend"));

    private final ScheduledExecutorService appliers = Executors.newScheduledThreadPool(
            Math.max(2, Runtime.getRuntime().availableProcessors() / 2), new NamedThreadFactory("CrossSiteApply"));

    private final Batcher<Envelope> outgoing = new Batcher<>(sender, SEND_DELAY, MAX_WRITES, CrossSiteWrites::send);
    private final Batcher<Runnable> incoming = new Batcher<>(appliers, APPLY_DELAY, MAX_WRITES, this::letIn);
    private final Batcher<Envelope> acks = new Batcher<>(sender, ACK_DELAY, MAX_ACKS, Envelope::sendTogether);

    public CrossSiteWrites(Set<InetAddressAndPort> otherSites, Arrivals arrivals) {
        this.arrivals = arrivals;
        this.otherSites = otherSites;
    }

    /** Call it before any filter that may drop a write is added, so that those run first. */
    public void install() {
        MessageHooks.filterInbound(message -> ADMITTED.get() == null || !joinsBatch(message));
        MessageHooks.filterOutbound((message, to) -> !holds(message, to));
        StorageService.instance.addPreShutdownHook(this::stop);
    }

    /** The writes that this thread sends meanwhile leave at once, and are acknowledged as soon as they are synced. */
    public static void awaiting(Runnable sends) {
        SENDER_WAITS.set(true);
        try {
            sends.run();
        } finally {
            SENDER_WAITS.remove();
        }
    }

    /** Whether the task that handles this message has been taken over. Cassandra bounds the bytes of those that wait. */
    public boolean takes(Message<?> message, Runnable task) {
        return otherSites.contains(message.respondTo()) && mayWait(message) && incoming.offer(task);
    }

    private boolean holds(Message<?> message, InetAddressAndPort to) {
        boolean isAck = message.verb() == Verb.MUTATION_RSP;
        // The next hints wait for the answers to these, so those do not go with the acknowledgements.
        if (!otherSites.contains(to) || !(isAck || message.verb() == Verb.HINT_RSP || mayWait(message))) {
            return false;
        }
        Envelope envelope = new Envelope(message, to);
        if (envelope.canShareAFrame() && SENDER_WAITS.get()) {
            Envelope.sendTogether(List.of(envelope.awaited()));
            return true;
        }
        return envelope.canShareAFrame() && (isAck ? acks : outgoing).offer(envelope);
    }

    /** Hints and rows may. The catalog's writes may not, since each step of a move waits for them to cross. */
    private static boolean mayWait(Message<?> message) {
        return message.verb() == Verb.HINT_REQ
                || (message.verb() == Verb.MUTATION_REQ && RowTable.takesAllOf((Mutation) message.payload));
    }

    /** Cassandra draws a replica of each site to forward each write. Here a batch goes to as few as it can. */
    private static void send(List<Envelope> writes) {
        Set<InetAddressAndPort> forwarders = new LinkedHashSet<>();
        List<Envelope> routed = new ArrayList<>();
        for (Envelope write : writes) {
            Envelope envelope = write.forwardedByAnyOf(forwarders);
            forwarders.add(envelope.to());
            routed.add(envelope);
        }
        Envelope.sendTogether(routed);
    }

    private void letIn(List<Runnable> tasks) {
        arrivals.letIn(admit(tasks), write -> write.message.respondTo(), CrossSiteWrites::apply);
    }

    /** If it fails, none is acknowledged, and their coordinators keep hints. */
    private static void apply(List<Write> writes) {
        Envelope.sendTogether(writes.stream()
                .flatMap(write -> Envelope.forwardsOf(write.message).stream())
                .toList());
        WriteHook.logAs(
                Source.REMOTE_WRITE,
                () -> GroupCommit.apply(writes.stream().map(Write::mutation).toList()));
        Map<Boolean, List<Envelope>> answers = writes.stream()
                .map(Write::message)
                .collect(partitioningBy(
                        Envelope::isAwaited,
                        mapping(write -> new Envelope(write.emptyResponse(), write.respondTo()), toList())));
        Envelope.sendTogether(answers.getOrDefault(true, List.of()));
        answers.getOrDefault(false, List.of()).forEach(Envelope::send);
    }

    /** Cassandra's tasks drop what has expired, and pass the rest through the filters. */
    private static List<Write> admit(List<Runnable> tasks) {
        List<Write> writes = new ArrayList<>();
        ADMITTED.set(writes);
        try {
            tasks.forEach(Stage.IMMEDIATE::execute);
        } finally {
            ADMITTED.remove();
        }
        return writes;
    }

    private static boolean joinsBatch(Message<?> message) {
        return IncomingWrites.mutationOf(message)
                .map(mutation -> ADMITTED.get().add(new Write(message, mutation)))
                .orElse(false);
    }

    /** Cassandra is about to close its connections and flush for the last time. Later writes take its own path. */
    private void stop() {
        incoming.close();
        outgoing.close();
        acks.close();
        MoreExecutors.shutdownAndAwaitTermination(appliers, STOP_TIMEOUT);
        MoreExecutors.shutdownAndAwaitTermination(sender, STOP_TIMEOUT);
    }
}
