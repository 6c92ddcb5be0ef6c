package dev.decant.server.port;

import dev.decant.cassandra.Placement.Profile;
import dev.decant.cassandra.RingConfig;
import dev.decant.cassandra.Schema;
import dev.decant.cassandra.Store;
import dev.decant.cassandra.StoreConfig;
import dev.decant.core.Refusal;
import dev.decant.core.plan.Placement;
import dev.decant.core.plan.Placement.Contact;
import dev.decant.core.port.Loop;
import dev.decant.core.port.Unavailable;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** Where core's placements meet Cassandra's keyspaces. */
public final class Keyspaces {
    private final Loop loop;
    private final Store store;
    private final List<String> sites;

    /** Making a schema blocks. The queue is bounded by the room for operators' requests. */
    private final Executor schemas = Executors.newSingleThreadExecutor(new DefaultThreadFactory("schema", true));

    public Keyspaces(Loop loop, Store store, List<String> sites) {
        this.loop = loop;
        this.store = store;
        this.sites = sites;
    }

    public List<Placement> configured() {
        return store.placements().entrySet().stream()
                .map(it -> new Placement(
                        it.getKey(), it.getValue().ring(), it.getValue().profile() == Profile.COLD, List.of(), false))
                .toList();
    }

    public void connect(Placement placement) {
        store.extend(with(placement));
    }

    /** The placement with its ring's contact points, so that it is whole by itself. Refuses a ring that cannot be found. */
    public Placement complete(Placement wanted, List<Placement> known) {
        Optional<List<Contact>> ofRing = known.stream()
                .filter(it -> it.ring().equals(wanted.ring()))
                .map(Placement::contactPoints)
                .findFirst();
        if (ofRing.isPresent() || store.config().rings().containsKey(wanted.ring())) {
            return new Placement(wanted.name(), wanted.ring(), wanted.cold(), ofRing.orElse(List.of()), false);
        }
        List<Contact> given = wanted.contactPoints();
        if (!given.stream().map(Contact::site).toList().containsAll(sites)
                || !given.stream().allMatch(it -> it.address().matches("[\\w.:-]+:[0-9]{1,5}"))) {
            throw new Refusal(
                    Refusal.Kind.INVALID,
                    "invalid-placement",
                    "name one of the rings %s, or give a new one's contact points, as HOST:PORT, for each of %s"
                            .formatted(store.config().rings().keySet(), sites));
        }
        return wanted;
    }

    public CompletableFuture<Void> create(Placement placement) {
        StoreConfig config = with(placement);
        return CompletableFuture.runAsync(() -> Schema.create(config, placement.ring(), sites), schemas)
                .handleAsync(
                        (created, failure) -> {
                            if (failure != null) {
                                throw new Unavailable(
                                        "cannot make a keyspace on ring " + placement.ring() + ": "
                                                + failure.getMessage(),
                                        failure);
                            }
                            return null;
                        },
                        loop);
    }

    /** A ring that the configuration does not name is reached with the credentials of the catalog's. */
    private StoreConfig with(Placement placement) {
        StoreConfig config = store.config();
        RingConfig ring = Optional.ofNullable(config.rings().get(placement.ring()))
                .orElseGet(() -> config.rings()
                        .get(config.catalogRing())
                        .at(placement.contactPoints().stream()
                                .filter(contact -> contact.site().equals(config.site()))
                                .map(Contact::address)
                                .toList()));
        String keyspace = "decant_" + placement.name().replace('-', '_');
        Profile profile = placement.cold() ? Profile.COLD : Profile.HOT;
        return config.with(
                placement.name(), new dev.decant.cassandra.Placement(placement.ring(), keyspace, profile), ring);
    }
}
