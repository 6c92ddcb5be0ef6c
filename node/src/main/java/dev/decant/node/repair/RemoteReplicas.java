package dev.decant.node.repair;

import dev.decant.node.replication.CrossSiteWrites;
import dev.decant.node.replication.QuorumDeadline;
import dev.decant.protocol.port.Unavailable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.cassandra.concurrent.ScheduledExecutors;
import org.apache.cassandra.concurrent.Stage;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.db.ConsistencyLevel;
import org.apache.cassandra.db.IMutation;
import org.apache.cassandra.db.Keyspace;
import org.apache.cassandra.db.Mutation;
import org.apache.cassandra.dht.Token;
import org.apache.cassandra.exceptions.RequestExecutionException;
import org.apache.cassandra.gms.FailureDetector;
import org.apache.cassandra.locator.EndpointsForToken;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.locator.NetworkTopologyStrategy;
import org.apache.cassandra.locator.Replica;
import org.apache.cassandra.locator.ReplicaLayout;
import org.apache.cassandra.locator.ReplicaPlan;
import org.apache.cassandra.service.StorageProxy;
import org.apache.cassandra.service.WriteResponseHandler;
import org.apache.cassandra.transport.Dispatcher;

/** A shard's replicas in one other site: those that are up, and how many make a quorum there. */
record RemoteReplicas(String site, List<InetAddressAndPort> alive, int quorum) {
    /** Gossip takes far longer to notice a node that has stopped. */
    private static final long ASK_THE_REST_AFTER_SECONDS = 2;

    /** For each other site that is wanted. Fails if one has no quorum, so that a cut costs no reads. */
    static List<RemoteReplicas> of(Keyspace keyspace, Token token, Predicate<String> wanted) {
        NetworkTopologyStrategy strategy = (NetworkTopologyStrategy) keyspace.getReplicationStrategy();
        EndpointsForToken replicas = strategy.getNaturalReplicasForToken(token);
        List<RemoteReplicas> sites = new ArrayList<>();
        for (String site : strategy.getDatacenters()) {
            if (!site.equals(DatabaseDescriptor.getLocalDataCenter()) && wanted.test(site)) {
                List<InetAddressAndPort> alive = replicas.filter(in(site).and(FailureDetector.isReplicaAlive))
                        .endpointList();
                sites.add(new RemoteReplicas(site, List.copyOf(alive), ConsistencyLevel.localQuorumFor(strategy, site))
                        .requireQuorum());
            }
        }
        return sites;
    }

    private RemoteReplicas requireQuorum() {
        if (alive.size() < quorum) {
            throw noQuorum();
        }
        return this;
    }

    Unavailable noQuorum() {
        return new Unavailable("too few replicas answer in " + site);
    }

    /** The answers of a quorum. */
    <T> CompletableFuture<List<T>> ask(Function<InetAddressAndPort, CompletableFuture<Optional<T>>> question) {
        List<InetAddressAndPort> replicas = new ArrayList<>(alive);
        Collections.shuffle(replicas);
        CompletableFuture<List<T>> enough = new CompletableFuture<>();
        List<Optional<T>> outcomes = new ArrayList<>();
        Consumer<InetAddressAndPort> askOne = replica -> question.apply(replica)
                .exceptionally(garbled -> Optional.empty())
                .thenAccept(outcome -> {
                    synchronized (outcomes) {
                        outcomes.add(outcome);
                        List<T> answers =
                                outcomes.stream().flatMap(Optional::stream).toList();
                        if (answers.size() == quorum) {
                            enough.complete(answers);
                        } else if (outcomes.size() - answers.size() > alive.size() - quorum) {
                            enough.completeExceptionally(noQuorum());
                        }
                    }
                });
        replicas.subList(0, quorum).forEach(askOne);
        ScheduledExecutors.scheduledFastTasks.schedule(
                () -> {
                    if (!enough.isDone()) {
                        replicas.subList(quorum, replicas.size()).forEach(askOne);
                    }
                },
                ASK_THE_REST_AFTER_SECONDS,
                TimeUnit.SECONDS);
        return enough;
    }

    /**
     * Sends one copy to the site, where it is passed on to every replica, and to any that is joining. One that is down gets a hint.
     *
     * @return waits until a quorum has it
     */
    Runnable write(Keyspace keyspace, Mutation mutation) {
        ReplicaLayout.ForTokenWrite layout =
                ReplicaLayout.forTokenWriteLiveAndDown(keyspace, mutation.key().getToken());
        EndpointsForToken all = layout.all().filter(in(site));
        ConsistencyLevel level = List.of(ConsistencyLevel.ONE, ConsistencyLevel.TWO, ConsistencyLevel.THREE)
                .get(quorum - 1);
        ReplicaPlan.ForWrite plan = new ReplicaPlan.ForWrite(
                keyspace,
                keyspace.getReplicationStrategy(),
                level,
                layout.pending().filter(in(site)),
                all,
                all.filter(FailureDetector.isReplicaAlive),
                all);
        Dispatcher.RequestTime now = Dispatcher.RequestTime.forImmediateExecution();
        WriteResponseHandler<IMutation> answers = QuorumDeadline.answersTo(plan, now);
        CrossSiteWrites.awaiting(() -> StorageProxy.sendToHintedReplicas(
                mutation, plan, answers, DatabaseDescriptor.getLocalDataCenter(), Stage.MUTATION, now));
        return () -> {
            try {
                answers.get();
            } catch (RequestExecutionException e) {
                throw noQuorum();
            }
        };
    }

    private static Predicate<Replica> in(String site) {
        return replica -> site.equals(DatabaseDescriptor.getEndpointSnitch().getDatacenter(replica));
    }
}
