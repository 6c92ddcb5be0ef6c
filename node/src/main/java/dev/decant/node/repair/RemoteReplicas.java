package dev.decant.node.repair;

import com.google.common.collect.Streams;
import dev.decant.node.replication.CrossSiteWrites;
import dev.decant.node.replication.QuorumDeadline;
import dev.decant.protocol.port.Unavailable;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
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

    /** See {@link VersionQuery#ask}. */
    interface Question {
        CompletableFuture<Optional<List<List<Long>>>> ask(InetAddressAndPort replica, List<HeldVersions> shards);
    }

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

    /**
     * For each shard, the hashes of the rows that a quorum here is not known to have.
     *
     * <p>Answers wait for the replicas' budgets, so they may lie further apart than a {@link QuorumDeadline} allows: one
     * replica may have lost its disk, and caught up, before the other got the row. So after late answers a quorum is
     * asked again. Whichever replica loses its disk from then on, another has the row to give it back.
     */
    CompletableFuture<List<SortedSet<Long>>> lacking(List<HeldVersions> shards, Question question) {
        Dispatcher.RequestTime began = Dispatcher.RequestTime.forImmediateExecution();
        return lackingInAny(shards, question)
                .thenCompose(lacking -> quorum > 1 && QuorumDeadline.hasPassed(began)
                        ? askAgain(shards, lacking, question)
                        : CompletableFuture.completedFuture(lacking));
    }

    /** Not about the rows that will be sent anyway, for which the replicas have already paid. */
    private CompletableFuture<List<SortedSet<Long>>> askAgain(
            List<HeldVersions> shards, List<SortedSet<Long>> lacking, Question question) {
        List<HeldVersions> shown = new ArrayList<>();
        List<SortedSet<Long>> ofShown = new ArrayList<>();
        for (int i = 0; i < shards.size(); i++) {
            HeldVersions rest = shards.get(i).without(lacking.get(i));
            if (!rest.stamps().isEmpty()) {
                shown.add(rest);
                ofShown.add(lacking.get(i));
            }
        }
        return shown.isEmpty()
                ? CompletableFuture.completedFuture(lacking)
                : lackingInAny(shown, question).thenApply(more -> {
                    Streams.forEachPair(ofShown.stream(), more.stream(), Collection::addAll);
                    return lacking;
                });
    }

    private CompletableFuture<List<SortedSet<Long>>> lackingInAny(List<HeldVersions> shards, Question question) {
        return ask(replica -> question.ask(replica, shards)).thenApply(answers -> {
            List<SortedSet<Long>> lacking = new ArrayList<>();
            for (int i = 0; i < shards.size(); i++) {
                SortedSet<Long> ofShard = new TreeSet<>();
                for (List<List<Long>> answer : answers) {
                    ofShard.addAll(answer.get(i));
                }
                lacking.add(ofShard);
            }
            return lacking;
        });
    }

    /** The answers of a quorum. */
    private <T> CompletableFuture<List<T>> ask(Function<InetAddressAndPort, CompletableFuture<Optional<T>>> question) {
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
