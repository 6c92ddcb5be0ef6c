package dev.decant.client;

import java.util.List;

/** The cluster's format level. It rises by itself once every process runs a release that knows a higher one, and never falls. */
public final class Level {
    /**
     * @param latest the highest level that the answering server knows
     * @param waitingFor the nodes, servers and movers that keep it below that, in words
     */
    public record State(int current, int latest, boolean held, List<String> waitingFor) {}

    private final Transport transport;

    Level(Transport transport) {
        this.transport = transport;
    }

    public Call<State> get() {
        return transport.call(Request.get("level"), State.class);
    }

    /** Keeps the level where it is until {@link #resume}, so that a rolling restart can be undone. It needs every site. */
    public Call<State> hold() {
        return change("hold");
    }

    public Call<State> resume() {
        return change("resume");
    }

    private Call<State> change(String verb) {
        return Guarded.call(transport, Request.get("level", "generation"), Request.post("level", verb), State.class);
    }
}
