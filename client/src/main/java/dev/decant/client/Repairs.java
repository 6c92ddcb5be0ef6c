package dev.decant.client;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Repairs on demand. When one is done, what any site acknowledged before it began is readable in every site. */
public final class Repairs {
    private final Transport transport;

    public enum State {
        RUNNING,
        DONE,
        FAILED;

        @JsonValue
        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    private record Scope(@Nullable List<String> tables) {}

    private record Repair(String id, State state) {}

    private record Reopened(double fraction) {}

    Repairs(Transport transport) {
        this.transport = transport;
    }

    /** Starts a repair of these tables, and gives its id. */
    public Call<String> start(@Nullable List<String> tables) {
        return transport
                .call(Request.post("repairs").body(new Scope(tables)), Repair.class)
                .map(Repair::id);
    }

    public Call<String> startAll() {
        return start(null);
    }

    public Call<State> state(String id) {
        return transport.call(Request.get("repairs", id), Repair.class).map(Repair::state);
    }

    /** Serves again those of the table's shards that every site has lost, without their documents. Gives their share of the table. */
    public Call<Double> reopen(String table) {
        return transport
                .call(Request.post("tables", table, "reopen"), Reopened.class)
                .map(Reopened::fraction);
    }
}
