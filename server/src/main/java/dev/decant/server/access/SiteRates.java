package dev.decant.server.access;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** What a process asks of those with which it shares its tokens' rates. By default there are none. */
public interface SiteRates {
    SiteRates ALONE = new SiteRates() {};

    /** How many share them. */
    default CompletableFuture<Integer> servers() {
        return completedFuture(1);
    }

    /** Says that the token has run out of its part here, and gives on how many servers it has lately, this one included. */
    default CompletableFuture<Integer> claim(String actor) {
        return completedFuture(1);
    }

    /** Tells what the tokens have asked for here, and gives the cap of each that has one. */
    default CompletableFuture<Map<String, Double>> exchange(Map<String, RateDivision.Demand> demands) {
        return completedFuture(Map.of());
    }
}
