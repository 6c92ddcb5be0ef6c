package dev.decant.client;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Creating, finding and deleting tables. */
public final class Tables {
    private final Transport transport;

    /** A deleted table, whose documents can be read for as long as it is retained. */
    public record Deleted(String name, String id, String deletedAt, String deletedBy, String retain) {}

    /** Estimates: the size of one copy, and the requests of all sites. */
    public record Usage(long bytes, double requestsPerSecond) {}

    private record Creation(
            String placement,
            int shards,
            @Nullable String keySeparator,
            @Nullable String versionFloor,
            @Nullable String home) {}

    private record ToFill(
            String placement,
            int shards,
            @Nullable String keySeparator,
            String versionFloor,
            @Nullable String home,
            boolean restoring) {}

    private record Home(String home) {}

    /** @param key with ordered keys, a prefix. Null if no document has it */
    public record HotKey(@Nullable String key, double requestsPerSecond) {}

    Tables(Transport transport) {
        this.transport = transport;
    }

    /** Harmless to repeat with the same shape. The table is usable on a server once it shows a primary there. */
    public Call<Table> create(String name, String placement, int shards) {
        return create(name, placement, shards, null);
    }

    /** With a separator, keys that are equal up to its first occurrence can be {@linkplain Documents#list listed} in order. */
    public Call<Table> create(String name, String placement, int shards, @Nullable String keySeparator) {
        return create(name, placement, shards, keySeparator, null);
    }

    /** @param home see {@link Table#home}. Null for the first of the placement's sites */
    public Call<Table> create(
            String name, String placement, int shards, @Nullable String keySeparator, @Nullable String home) {
        return transport.call(
                Request.put("tables", name)
                        .body(new Creation(placement, shards, keySeparator, null, home))
                        .idempotencyKey(UUID.randomUUID().toString()),
                Table.class);
    }

    /**
     * Creates a table in which every put and delete goes above the version, so that none is undone by {@link Op#restore}.
     * A table that is there is refused, unless a call with the same key created it. Repeat the call until it shows a
     * primary, and only then restore: it is refused if a racing creation came first.
     */
    public Call<Table> createForRestore(
            String name, Shape shape, @Nullable String keySeparator, String greatestVersion, String idempotencyKey) {
        return createForRestore(name, shape, keySeparator, null, greatestVersion, idempotencyKey);
    }

    /** The same, with a {@linkplain Table#home home}, or null for the first of the placement's sites. */
    public Call<Table> createForRestore(
            String name,
            Shape shape,
            @Nullable String keySeparator,
            @Nullable String home,
            String greatestVersion,
            String idempotencyKey) {
        return transport.call(
                forRestore(name, shape, keySeparator, home, greatestVersion, idempotencyKey), Table.class);
    }

    /**
     * Like {@link #createForRestore}, which also repeats it. But while the table shows {@link Table#restoring}, it takes nothing but
     * {@link Op#restore}. Fill it, have it repaired, and then {@link #endFill}.
     */
    public Call<Table> createToFill(
            String name,
            Shape shape,
            @Nullable String keySeparator,
            @Nullable String home,
            String greatestVersion,
            String idempotencyKey) {
        return transport.call(
                Request.put("tables", name)
                        .body(new ToFill(shape.placement(), shape.shards(), keySeparator, greatestVersion, home, true))
                        .idempotencyKey(idempotencyKey),
                Table.class);
    }

    /** Has every site serve the table. Harmless to repeat. */
    public Call<Table> endFill(Table table) {
        return transport.call(Request.put("tables", table.name(), "whole").query("id", table.id()), Table.class);
    }

    /** A repeat of {@link #createForRestore} that can create nothing. It is refused unless the key created this table. */
    public Call<Table> repeatForRestore(
            Table table, Shape shape, @Nullable String keySeparator, String greatestVersion, String idempotencyKey) {
        return transport.call(
                forRestore(table.name(), shape, keySeparator, null, greatestVersion, idempotencyKey)
                        .query("id", table.id()),
                Table.class);
    }

    private static Request forRestore(
            String name,
            Shape shape,
            @Nullable String keySeparator,
            @Nullable String home,
            String greatestVersion,
            String idempotencyKey) {

        return Request.put("tables", name)
                .body(new Creation(shape.placement(), shape.shards(), keySeparator, greatestVersion, home))
                .idempotencyKey(idempotencyKey);
    }

    /**
     * Gives a home to this table, which must have {@link Table#ANY_HOME}. Harmless to repeat. The table shows it once no other site
     * decides its conditions, and that site has all that they decided. With {@link Table#ANY_HOME}, an upgrade gives the table none.
     */
    public Call<Table> setHome(Table table, String site) {
        return transport.call(
                Request.put("tables", table.name(), "home")
                        .query("id", table.id())
                        .body(new Home(site)),
                Table.class);
    }

    /** Keeps policies and proposed plans from moving the table. An operator still can. */
    public Call<Table> pin(String name) {
        return changePin(name, Request.put("tables", name, "pin"));
    }

    public Call<Table> unpin(String name) {
        return changePin(name, Request.delete("tables", name, "pin"));
    }

    private Call<Table> changePin(String name, Request change) {
        return get(name)
                .flatMap(table -> Guarded.call(
                        transport,
                        Request.get("tables", name, "pin", "generation"),
                        change.query("id", table.id()),
                        Table.class));
    }

    public Call<Table> get(String name) {
        return transport.call(Request.get("tables", name), Table.class);
    }

    public Call<Usage> usage(String name) {
        return transport.call(Request.get("tables", name, "usage"), Usage.class);
    }

    /** The busiest first. */
    public Call<List<Busiest>> top(Busiest.By by, int limit) {
        return Busiest.of(transport, "tables", by, limit);
    }

    /** An estimate from samples of all sites' requests, the busiest first. */
    public Call<List<HotKey>> topKeys(String table, int limit) {
        record All(List<HotKey> keys) {}
        return transport
                .call(Request.get("tables", table, "top-keys").query("limit", limit), All.class)
                .map(All::keys);
    }

    /**
     * With each table's size. Any of the three may be null.
     *
     * @param sort {@code name}, or with the greatest first {@code size}, {@code rate} or {@code idle}
     * @param node only the tables that have a replica on this storage node
     */
    public Listing<Table> find(@Nullable String prefix, @Nullable String sort, @Nullable String node) {
        return new Listing<>(
                transport,
                Request.get("tables")
                        .query("prefix", prefix)
                        .query("sort", sort)
                        .query("node", node)
                        .query("sizes", true),
                "tables",
                Table.class);
    }

    /** Like {@link #list(String)}, with each table's {@link Table#bytes}. */
    public Listing<Table> listWithSizes(@Nullable String prefix) {
        return find(prefix, null, null);
    }

    public Listing<Table> list() {
        return list(null);
    }

    /** The tables whose names start with the prefix. */
    public Listing<Table> list(@Nullable String prefix) {
        return new Listing<>(transport, Request.get("tables").query("prefix", prefix), "tables", Table.class);
    }

    /**
     * Deletes this table and no later one of its name, however late a try arrives. Its documents stay on disk for a
     * while: null for the server's default.
     */
    public Call<Void> delete(Table table, Duration retain) {
        Request request = Request.delete("tables", table.name())
                .query("retain", Request.spell(retain))
                .query("id", Objects.requireNonNull(table.id()))
                // It tells a retry from a call that finds the table deleted by another, with another retention.
                .idempotencyKey(UUID.randomUUID().toString());
        return transport.call(request).map(accepted -> null);
    }

    /** The deleted tables of this name that are still retained, the latest first. */
    public Call<List<Deleted>> listDeleted(String name) {
        record All(List<Deleted> tables) {}
        return transport.call(Request.get("tables", name, "deleted"), All.class).map(All::tables);
    }
}
