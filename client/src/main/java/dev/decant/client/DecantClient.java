package dev.decant.client;

import java.net.URI;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * A connection to the API servers of one site. It is safe to share among threads, and meant to be.
 *
 * <pre>{@code
 * var decant = DecantClient.builder().servers(urls).token(token).build();
 * decant.documents("reviews").put("r1", "{\"stars\": 5}").execute();
 * decant.documents("reviews").get("r1").async().thenAccept(System.out::println);
 * for (Document review : decant.documents("reviews").scan()) { ... }
 * }</pre>
 *
 * <p>It fails over among servers but never to another site, because only within a site is a read sure to see an
 * earlier write.
 */
public final class DecantClient {
    private final Transport transport;
    private final Feeds feeds;

    private DecantClient(Transport transport) {
        this.transport = transport;
        this.feeds = new Feeds(transport);
    }

    public static Builder builder() {
        return new Builder();
    }

    /** Of whichever table has this name when a call arrives. */
    public Documents documents(String table) {
        return new Documents(transport, table, null);
    }

    /** Of the table with this {@link Table#id}, and of no later one of its name. */
    public Documents documents(String table, String tableId) {
        return new Documents(transport, table, Objects.requireNonNull(tableId));
    }

    /** Up to 1,000 gets, puts and deletes in one call. Not atomic: each has its own result, in the same order. */
    public Call<List<Op.Result>> batch(List<Op> ops) {
        return new Writes(transport).batch(List.copyOf(ops));
    }

    public Tables tables() {
        return new Tables(transport);
    }

    public Feeds feeds() {
        return feeds;
    }

    public Moves moves() {
        return new Moves(transport);
    }

    public Background background() {
        return new Background(transport);
    }

    public Level level() {
        return new Level(transport);
    }

    public Backups backups() {
        return new Backups(transport);
    }

    public Repairs repairs() {
        return new Repairs(transport);
    }

    public Batches batches() {
        return new Batches(transport);
    }

    public Policies policies() {
        return new Policies(transport);
    }

    public Placements placements() {
        return new Placements(transport);
    }

    public Tokens tokens() {
        return new Tokens(transport);
    }

    public Call<Status> status() {
        return transport.call(Request.get("status"), Status.class);
    }

    /** The storage nodes of every site. */
    public Call<List<StorageNode>> nodes() {
        record All(List<StorageNode> nodes) {}
        return transport.call(Request.get("nodes"), All.class).map(All::nodes);
    }

    public Machines machines() {
        return new Machines(transport, null);
    }

    public Call<Sites> sites() {
        return transport.call(Request.get("sites"), Sites.class);
    }

    /** Gives these sites up for good. It is done when {@link #sites} shows them as retired. */
    public Call<Sites> retireSites(List<String> sites) {
        record Retirement(List<String> sites) {}
        return transport.call(Request.post("retirements").body(new Retirement(sites)), Sites.class);
    }

    /** Adds a site whose nodes are running. It needs every site, and the new one then joins in the background. */
    public Call<Sites> addSite(String site, List<Sites.FirstNode> nodes) {
        return putSite(site, nodes, false);
    }

    /** Fails as {@link #addSite} would, and changes nothing. */
    public Call<Sites> checkSite(String site, List<Sites.FirstNode> nodes) {
        return putSite(site, nodes, true);
    }

    private Call<Sites> putSite(String site, List<Sites.FirstNode> nodes, boolean dryRun) {
        record Addition(List<Sites.FirstNode> nodes) {}
        return transport.call(
                Request.put("sites", site).query("dryRun", dryRun).body(new Addition(nodes)), Sites.class);
    }

    /** Needs at least {@link #servers} and {@link #token}. */
    public static final class Builder {
        private final HttpClient.Builder http =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(Duration.ofSeconds(2));
        private List<URI> servers = List.of();
        private @Nullable String token;
        private @Nullable String site;
        private int attempts = 8;
        private Duration timeout = Duration.ofSeconds(15);

        private Builder() {}

        /** The servers to spread calls over, such as {@code https://decant-1.example.com:8420}. */
        public Builder servers(List<URI> servers) {
            this.servers = List.copyOf(servers);
            return this;
        }

        public Builder token(@Nullable String token) {
            this.token = token;
            return this;
        }

        /** The site to keep to. By default, that of the first server to answer. */
        public Builder site(@Nullable String site) {
            this.site = site;
            return this;
        }

        /**
         * How often a call may be sent; 8 by default. All tries of a put or delete are one write with one version,
         * which takes a request more. With 1, each call is exactly one request. With more, the JDK may also send a read again at once if its connection closes.
         */
        public Builder attempts(int attempts) {
            this.attempts = attempts;
            return this;
        }

        /** How long to wait for one server before trying the next; 15 s by default. Plans and placements get 20 times that. */
        public Builder timeout(Duration timeout) {
            this.timeout = timeout;
            return this;
        }

        /** Whom to trust over HTTPS, where the JVM's own trust store will not do. */
        public Builder tls(SSLContext context) {
            http.sslContext(context);
            return this;
        }

        public DecantClient build() {
            Objects.requireNonNull(token, "a token is required");
            if (servers.isEmpty() || attempts < 1) {
                throw new IllegalArgumentException("at least one server and one attempt are required");
            }
            return new DecantClient(new Transport(
                    new HttpSender(http.build(), token, site, timeout, attempts > 1),
                    new ServerRotation(servers),
                    attempts));
        }
    }
}
