package dev.decant.lab.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.mover.config.Limits;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.support.Async;
import dev.decant.server.access.Grant;
import dev.decant.server.access.Role;
import dev.decant.server.access.Token;
import dev.decant.server.access.Tokens;
import dev.decant.sim.Deployment;
import dev.decant.sim.World;
import dev.decant.sim.machine.Machine;
import dev.decant.sim.store.Backend;
import dev.decant.store.catalog.StoreClient;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Tokens on the simulator's store, where time and faults are ours to choose. */
class TokensTest {
    private static final MetadataPartition PARTITION = MetadataPartition.everywhere("tokens");

    private static final Grant ALICE = new Grant("alice", Role.OPERATOR, "");

    private static final long YEAR_MICROS = Duration.ofDays(365).toNanos() / 1000;
    private int names;
    private final World world = World.small(1, List.of("a"));
    private final Ports ports = boot("one");
    private final Tokens one =
            new Tokens(ports.loop(), ports.metadata(), ports.loop().random(), null);
    private final Ports others = boot("two");
    private final Tokens two =
            new Tokens(others.loop(), others.metadata(), others.loop().random(), null);
    private final Tokens.Issued issued = issue();

    private Ports boot(String name) {
        return world.ports(world.boot(name, "a"), (event, subject, detail) -> {});
    }

    private Tokens.Issued issue() {
        return world.await(one.issue(request("shop-" + names++, Optional.empty()), ALICE));
    }

    private static Tokens.Request request(String name, Optional<Duration> lifetime) {
        return new Tokens.Request(name, Role.READER, "reviews:", lifetime);
    }

    @Test
    void aNewTokenWorksAtOnceOnEveryServerOfTheSite() {
        assertThat(world.await(two.check(issued.secret()))).isPresent();
        assertThat(world.await(two.check(issue().secret()))).map(Grant::prefix).contains("reviews:");
    }

    @Test
    void aTokenThatHasExpiredIsRefusedThenFreesItsNameAndAtLastItsLine() {
        Tokens.Request brief = request("brief", Optional.of(Duration.ofSeconds(5)));
        String secret = world.await(one.issue(brief, ALICE)).secret();
        assertThat(world.await(two.check(secret))).isPresent();
        assertThatThrownBy(() -> world.await(two.issue(brief, ALICE))).hasMessageContaining("a token named brief");

        world.runFor(Duration.ofSeconds(5));
        assertThat(world.await(two.check(secret))).isEmpty();
        world.await(two.issue(brief, ALICE));

        ((Machine) others.loop()).clocks().stepWall(Duration.ofDays(31).toNanos());
        world.nodes().setClocksAhead(Duration.ofDays(31).toNanos() / 1000);
        assertThat(world.await(two.list())).containsExactly(issued.token());
    }

    @Test
    void oneWrongClockNeitherProlongsNorEndsAToken() {
        Tokens ahead = withClockOff("ahead", Duration.ofHours(1));
        Tokens behind = withClockOff("behind", Duration.ofHours(-1));
        String secret = world.await(ahead.issue(request("brief", Optional.of(Duration.ofSeconds(5))), ALICE))
                .secret();
        assertThat(List.of(ahead, behind))
                .allMatch(it -> world.await(it.check(secret)).isPresent());

        world.runFor(Duration.ofSeconds(6));

        assertThat(List.of(ahead, behind))
                .allMatch(it -> world.await(it.check(secret)).isEmpty());
    }

    @Test
    void storageClocksThatAreAheadTakeNoTokensLine() {
        world.await(one.issue(request("brief", Optional.of(Duration.ofDays(7))), ALICE));

        world.nodes().setClocksAhead(YEAR_MICROS);

        assertThat(world.await(two.list())).hasSize(2);
    }

    /** The guarantees assume that two of the three clocks are right: a server cannot tell two wrong ones from one. */
    @Test
    void aTokenIsRefusedOnlyWhileAllStorageClocksAreAhead() {
        Tokens right = withClockOff("right", Duration.ZERO);
        String secret = world.await(right.issue(request("brief", Optional.of(Duration.ofDays(7))), ALICE))
                .secret();
        world.nodes().setClocksAhead(YEAR_MICROS);
        world.await(right.list());
        boolean worked = world.await(right.check(secret)).isPresent();

        world.nodes().setClocksAhead(0);
        world.await(right.list());

        assertThat(world.await(right.check(secret))).isPresent();
        assertThat(worked).isFalse();
    }

    /** As a server wires it. */
    private Tokens withClockOff(String name, Duration by) {
        Machine machine = world.boot(name, "a");
        machine.clocks().stepWall(by.toNanos());
        StoreClient store =
                world.connect(machine, (event, subject, detail) -> {}).client();
        return new Tokens(machine, store::micros, store.metadata(), machine.random(), null, () -> true);
    }

    /** Or a replica that had missed it would bring the token back. */
    @Test
    void noStorageNodesClockEndsARevocation() {
        Token brief = world.await(one.issue(request("brief", Optional.of(Duration.ofDays(7))), ALICE))
                .token();
        world.nodes().setClocksAhead(-YEAR_MICROS);
        world.await(one.revoke(brief.id()));
        world.nodes().setClocksAhead(YEAR_MICROS);
        world.runFor(Duration.ofMinutes(1));

        assertThat(world.await(two.list()))
                .filteredOn(it -> it.id().equals(brief.id()))
                .singleElement()
                .matches(Token::revoked);
    }

    @Test
    void aTokenWithAPrefixIsShownNoAddress() {
        String failure = "ring hot: /10.1.0.7:9042: no connection; storage node db-3.example:7100 did not answer [eu]";

        assertThat(new Grant("shop", Role.READER, "reviews:").show(failure))
                .isEqualTo("ring hot: [address] no connection; storage node [address] did not answer [eu]");
        assertThat(ALICE.show(failure)).isEqualTo(failure);
    }

    @Test
    void twoDeadSitesKeepNeitherARevocationNorANewTokenFromTheOthers() {
        World four = World.small(1, List.of("a", "b", "dead", "gone"));
        List<Tokens> sites = inEachSite(four);
        new Deployment(four, new Deployment.Shape(0, 1, Duration.ofSeconds(10), Limits.STANDARD));
        Optional<Duration> aDay = Optional.of(Duration.ofDays(1));
        Tokens.Issued old = four.await(sites.get(0).issue(request("old", aDay), ALICE));

        four.backend().cutOff(1, true, true);
        four.backend().cutOff(2, true, true);
        four.backend().cutOff(3, true, true);
        Tokens.Issued next = four.await(sites.get(0).issue(request("next", Optional.empty()), ALICE));
        four.await(sites.get(0).revoke(old.token().id()));
        four.runFor(Duration.ofMinutes(1));
        four.backend().setCut(0, 1, false);
        four.backend().setCut(1, 0, false);
        four.runFor(Duration.ofMinutes(1));

        assertThat(four.await(sites.get(1).check(old.secret()))).isEmpty();
        assertThat(four.await(sites.get(1).check(next.secret()))).isPresent();
    }

    /** As the guarantees assume. A site that serves through a cut cannot know of what was done beyond it. */
    @Test
    void aSiteThatIsCutOffAdmitsARevokedTokenUntilItIsToldDirectly() {
        World cut = World.small(1, List.of("a", "b"));
        List<Tokens> sites = inEachSite(cut);
        Tokens.Issued old = cut.await(sites.get(0).issue(request("old", Optional.empty()), ALICE));
        cut.backend().cutOff(1, true, true);

        assertThat(cut.await(sites.get(0).revoke(old.token().id())))
                .map(Tokens.Revoked::everywhere)
                .contains(false);
        cut.runFor(Duration.ofMinutes(1));
        assertThat(cut.await(sites.get(1).check(old.secret()))).isPresent();

        cut.await(sites.get(1).revoke(old.token().id()));
        assertThat(cut.await(sites.get(1).check(old.secret()))).isEmpty();
    }

    /** To end one of them would fail its client's requests at a healing. Revoking the name finds both by this list. */
    @Test
    void twoTokensThatGotOneNameInACutBothWorkAndAreListedInBothSites() {
        World cut = World.small(1, List.of("a", "b"));
        List<Tokens> sites = inEachSite(cut);
        cut.backend().cutOff(1, true, true);
        List<Tokens.Issued> both = sites.stream()
                .map(it -> cut.await(it.issue(request("same", Optional.empty()), ALICE)))
                .toList();
        cut.backend().heal();
        cut.runFor(Duration.ofMinutes(1));

        assertThat(both).noneMatch(Tokens.Issued::everywhere);
        for (Tokens site : sites) {
            assertThat(cut.await(site.list())).extracting(Token::name).containsExactly("same", "same");
            assertThat(both).allMatch(it -> cut.await(site.check(it.secret())).isPresent());
        }
    }

    private static List<Tokens> inEachSite(World world) {
        return world.sites().stream()
                .map(site -> world.ports(world.boot("in-" + site, site), (event, subject, detail) -> {}))
                .map(its -> new Tokens(its.loop(), its.metadata(), its.loop().random(), null))
                .toList();
    }

    @Test
    void aServerThatSleptThroughARevocationLooksBeforeItAnswers() {
        assertThat(world.await(two.check(issued.secret()))).isPresent();
        world.await(one.revoke(issued.token().id()));
        world.runFor(Duration.ofSeconds(10));

        assertThat(world.await(two.check(issued.secret()))).isEmpty();
    }

    @Test
    void aLateCopyOfTheIssueDoesNotUndoARevocation() {
        List<MetadataRow> asIssued = world.await(ports.metadata().read(PARTITION, "", 10));
        world.await(one.revoke(issued.token().id()));
        world.await(ports.metadata().write(PARTITION, asIssued));

        assertThat(world.await(two.check(issued.secret()))).isEmpty();
    }

    @Test
    void only4096AreValidAtOnce() {
        MetadataRow line = world.await(ports.metadata().read(PARTITION, "", 1)).get(0);
        world.await(ports.metadata()
                .write(
                        PARTITION,
                        IntStream.range(0, 4094)
                                .mapToObj(i ->
                                        new MetadataRow("ffffffff%08x".formatted(i) + "0".repeat(48), 1, line.value()))
                                .toList()));
        Tokens.Issued last = issue();

        assertThatThrownBy(this::issue).hasMessageContaining("4096 valid ones");
        world.await(one.revoke(last.token().id()));
        assertThat(world.await(two.check(issue().secret()))).isPresent();
    }

    @Test
    void revokedTokensMakeRoomAndStayRevoked() {
        MetadataRow asIssued =
                world.await(ports.metadata().read(PARTITION, "", 1)).get(0);
        world.await(one.revoke(issued.token().id()));
        MetadataRow revoked =
                world.await(ports.metadata().read(PARTITION, "", 1)).get(0);
        List<MetadataRow> more = IntStream.range(0, 9000)
                .mapToObj(i -> new MetadataRow("ffffffff%08x".formatted(i) + "0".repeat(48), 2, revoked.value()))
                .toList();
        world.await(ports.metadata().write(PARTITION, more));

        for (int i = 0; i < 4; i++) {
            assertThat(world.await(two.check(issue().secret()))).isPresent();
        }
        assertThat(world.await(ports.metadata().read(PARTITION, "", 9000))).hasSizeLessThan(1000);

        // As from a replica that missed all of it, once the erasure is forgotten.
        world.await(ports.metadata().write(PARTITION, List.of(new MetadataRow(asIssued.key(), 3, asIssued.value()))));
        assertThat(world.await(two.check(issued.secret()))).isEmpty();
    }

    @Test
    void manyIssuesAtOnceShareTheirReadsOfAllTokens() {
        int[] settled = {0};
        MetadataStore counting = (MetadataStore) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {MetadataStore.class}, (self, method, arguments) -> {
                    settled[0] += method.getName().equals("settle") ? 1 : 0;
                    return method.invoke(ports.metadata(), arguments);
                });
        Tokens tokens = new Tokens(ports.loop(), counting, ports.loop().random(), null);

        List<Tokens.Issued> all = world.await(Async.map(
                IntStream.range(0, 256).boxed().toList(),
                i -> tokens.issue(request("app-" + i, Optional.empty()), ALICE)));

        assertThat(all).allMatch(Tokens.Issued::everywhere);
        assertThat(settled[0]).isLessThanOrEqualTo(32);
    }

    @Test
    void withoutTheCatalogATokenIsTrustedOnlyForAWhile() {
        world.await(two.check(issued.secret()));
        world.nodes().killRing(Backend.CATALOG, 0);
        world.runFor(Duration.ofSeconds(5));
        assertThat(world.await(two.check(issued.secret()))).isPresent();

        world.runFor(Duration.ofSeconds(5));
        boolean failed = world.await(two.check(issued.secret()).handle((grant, failure) -> failure != null));
        assertThat(failed).isTrue();
    }

    @Test
    void aDamagedLineGrantsNoMoreAndHarmsNoOtherToken() {
        MetadataRow line = world.await(ports.metadata().read(PARTITION, "", 1)).get(0);
        Tokens.Issued other = issue();
        Random random = new Random(1);
        for (int stamp = 10; stamp < 1000; stamp++) {
            byte[] damaged = line.value().clone();
            damaged[random.nextInt(damaged.length)] = (byte) random.nextInt(256);
            world.await(ports.metadata().write(PARTITION, List.of(new MetadataRow(line.key(), stamp, damaged))));
            world.await(two.list());

            assertThat(world.await(two.check(other.secret()))).isPresent();
            world.await(two.check(issued.secret())).ifPresent(grant -> {
                assertThat(grant.role()).isEqualTo(Role.READER);
                assertThat(grant.coversAllTables()).isFalse();
            });
        }
    }
}
