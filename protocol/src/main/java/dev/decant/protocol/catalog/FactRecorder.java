package dev.decant.protocol.catalog;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Writes a fact at this site's quorum, in such a way that the movers of every site will come to look at it. */
public interface FactRecorder {

    /** The first fact of a new order. */
    CompletableFuture<Void> place(String table, Fact.Reached first);

    CompletableFuture<Void> confirm(String table, Order order, Fact.Confirmed fact);

    CompletableFuture<Void> record(String table, Fact fact);

    /** In one write. */
    CompletableFuture<Void> record(String table, List<Fact> facts);
}
