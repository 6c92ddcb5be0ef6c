package dev.decant.client;

import java.time.Duration;

/** Creating, finding and deleting tables. */
public final class Tables {
    private final Transport transport;

    Tables(Transport transport) {
        this.transport = transport;
    }

    /** Harmless to repeat with the same shape. The table is usable on a server once it shows a primary there. */
    public Call<Table> create(String name, String placement, int shards) {
        return transport.call(Request.put("tables", name).body(new Shape(placement, shards)), Table.class);
    }

    public Call<Table> get(String name) {
        return transport.call(Request.get("tables", name), Table.class);
    }

    public Listing<Table> list() {
        return list(null);
    }

    /** The tables whose names start with the prefix. */
    public Listing<Table> list(String prefix) {
        return new Listing<>(transport, Request.get("tables").query("prefix", prefix), "tables", Table.class);
    }

    /** Deletes the table, but keeps its documents on disk for a while: null for the server's default. */
    public Call<Void> delete(String name, Duration retain) {
        return transport
                .call(Request.delete("tables", name).query("retain", Request.spell(retain)))
                .map(accepted -> null);
    }
}
