package dev.decant.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A policy makes a plan again and again, and applies it as an ordinary batch. */
public final class Policies {
    /** @param lastRun null until it has run as it is now */
    public record Policy(
            String name,
            String kind,
            String tablePrefix,
            @Nullable String to,
            @Nullable String idle,
            @Nullable Long rate,
            String every,
            @Nullable String window,
            @Nullable Long maxBytesPerDay,
            String cooldown,
            @Nullable String retain,
            boolean dryRun,
            @Nullable LastRun lastRun) {}

    /**
     * @param moves the tables that it ordered, or in a dry run would have
     * @param problem why it could make or apply no plan
     */
    public record LastRun(
            String at,
            @Nullable String batch,
            List<String> moves,
            List<Skipped> skipped,
            @Nullable String problem) {}

    public record Skipped(String table, String why) {}

    private final Transport transport;

    Policies(Transport transport) {
        this.transport = transport;
    }

    /** It replaces one of that name. */
    public Call<Policy> set(String name, PlanTerms terms) {
        return Guarded.call(
                transport, generationOf(name), Request.put("policies", name).body(terms.fields()), Policy.class);
    }

    public Call<Policy> get(String name) {
        return transport.call(Request.get("policies", name), Policy.class);
    }

    public Call<List<Policy>> list() {
        record All(List<Policy> policies) {}
        return transport.call(Request.get("policies"), All.class).map(All::policies);
    }

    /** Its moves that have begun go on. */
    public Call<Void> delete(String name) {
        return Guarded.after(
                        transport,
                        generationOf(name),
                        guard -> transport.call(guard.apply(Request.delete("policies", name))))
                .map(deleted -> null);
    }

    private static Request generationOf(String name) {
        return Request.get("policies", name, "generation");
    }
}
