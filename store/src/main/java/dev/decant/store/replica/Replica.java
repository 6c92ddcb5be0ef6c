package dev.decant.store.replica;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** One replica on its node, through all the openings of its disk. */
public final class Replica {
    private final ReplicaContext context;

    public Replica(ReplicaContext context) {
        this.context = context;
    }

    public void start() {}

    public CompletableFuture<Void> stop() {
        return CompletableFuture.allOf();
    }

    public Optional<LocalReplica> current() {
        return Optional.empty();
    }

    public String waitingFor() {
        return context.self() + " is not open";
    }
}
