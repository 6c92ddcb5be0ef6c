package dev.decant.operations.plan;

import dev.decant.mover.config.Placement;
import dev.decant.mover.config.Settings;
import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.level.FormatLevel;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.protocol.support.PeriodicTask;
import dev.decant.protocol.support.RecordCodec;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.function.Supplier;

/** The cluster's policies and their last runs. Each process also keeps the policies as it last read them. */
public final class PolicyBook {
    private static final MetadataPartition POLICIES = MetadataPartition.everywhere("policies");
    private static final MetadataPartition RUNS = MetadataPartition.everywhere("policy-runs");
    private static final Duration LEAST_USAGE_PERIOD = Duration.ofSeconds(2);
    private static final int MOST_POLICIES = 100;

    /** @param edition the stamp of its row */
    public record Edition(Policy policy, long edition) {}

    /** @param lastRun of this edition */
    public record Standing(Policy policy, Optional<PolicyRun> lastRun) {}

    private final Ports ports;
    private final Settings settings;
    private final OperatorRows policies;
    private final OperatorRows runs;
    private final Map<String, MetadataRow> rows = new TreeMap<>();
    private final Map<String, Edition> known = new TreeMap<>();
    private Runnable onChange = () -> {};
    private boolean isLoaded;

    public PolicyBook(Ports ports, Settings settings) {
        this.ports = ports;
        this.settings = settings;
        this.policies = new OperatorRows(ports, POLICIES);
        this.runs = new OperatorRows(ports, RUNS);
    }

    public PeriodicTask routine(Supplier<Duration> rest) {
        return new PeriodicTask(ports, rest, () -> readAll(ports.metadata()::poll));
    }

    public void onChange(Runnable listener) {
        onChange = listener;
    }

    /** As last read. */
    public List<Edition> known() {
        return List.copyOf(known.values());
    }

    /** Whether the order or batch is a policy's, and has to wait for its window. So it has until the policies have been read. */
    public boolean isOutsideWindow(Order.Origin origin, long micros) {
        return Policy.authorOf(origin)
                .filter(name -> !isLoaded
                        || (known.containsKey(name) && !known.get(name).policy.isOpenAt(micros)))
                .isPresent();
    }

    /** Servers publish their clients' uses more often only while a policy needs that. */
    public Duration usagePeriod() {
        return known.values().stream()
                .map(it -> it.policy.usagePeriod())
                .map(it -> it.compareTo(LEAST_USAGE_PERIOD) < 0 ? LEAST_USAGE_PERIOD : it)
                .reduce(settings.limits().usagePeriod(), BinaryOperator.minBy(Comparator.naturalOrder()));
    }

    public CompletableFuture<Long> generationOf(String name) {
        return policies.generationOf(Policy.checkedName(name));
    }

    /** To set it as it is changes nothing, so its timer runs on. */
    public CompletableFuture<Standing> set(Policy wanted, OptionalLong generation) {
        Policy policy = wanted.checked();
        byte[] value = encode(Optional.of(policy));
        return ports.level()
                .require(FormatLevel.V5, "setting a policy")
                .thenCompose(
                        reached -> settings.placements().lookFor(policy.goal().to()))
                .thenRun(() -> policy.goal().to().ifPresent(to -> requireDestination(policy, to)))
                .thenCompose(valid -> readAll(ports.metadata()::read))
                .thenCompose(read -> policies.inReach(policy.name()))
                .thenCompose(before -> {
                    if (known.size() >= MOST_POLICIES && !known.containsKey(policy.name())) {
                        throw new RequestRefused(
                                RequestRefused.Kind.CONFLICT,
                                "too-many-policies",
                                "there can be at most " + MOST_POLICIES + " policies");
                    }
                    return before.filter(it -> Arrays.equals(it.value(), value))
                            .map(CompletableFuture::completedFuture)
                            .orElseGet(() -> policies.replace(policy.name(), before, value, generation));
                })
                .thenCompose(row -> withLastRun(learn(row).orElseThrow()));
    }

    private void requireDestination(Policy policy, String to) {
        Placement placement = settings.placements().all().stream()
                .filter(it -> !it.closed() && it.isCalled(to))
                .findFirst()
                .orElseThrow(() -> PlanGoal.mistake(
                        "to",
                        "names no open placement: " + settings.placements().choices()));
        PlanGoal.require(
                policy.goal().kind() != PlanGoal.Kind.WARM || !placement.cold(),
                "to",
                "must not be a cold placement or an archive, as warm takes tables off those");
    }

    /** Harmless to repeat, but a name that no policy has ever had is a mistake. */
    public CompletableFuture<?> delete(String name, OptionalLong generation) {
        return policies.inReach(Policy.checkedName(name))
                .thenCompose(before -> policies.replace(
                        name,
                        Optional.of(before.orElseThrow(() -> unknown(name))),
                        encode(Optional.empty()),
                        generation))
                .thenAccept(this::learn);
    }

    /** One that is unknown here may have been set in another site a moment ago. */
    public CompletableFuture<Standing> get(String name) {
        return policies.here(Policy.checkedName(name))
                .thenCompose(row -> row.flatMap(this::learn).isPresent()
                        ? CompletableFuture.completedFuture(row)
                        : policies.inReach(name))
                .thenCompose(row -> withLastRun(row.flatMap(this::learn).orElseThrow(() -> unknown(name))));
    }

    public CompletableFuture<List<Standing>> list() {
        return readAll(ports.metadata()::read).thenCompose(read -> Async.map(known(), this::withLastRun));
    }

    /** Needs every site, as one may just have replaced or deleted it. */
    public CompletableFuture<Optional<Edition>> inAnySite(String name) {
        return policies.inAnySite(name).thenApply(row -> row.flatMap(this::learn));
    }

    /** Fetches a change that was lost on its way from another site. */
    public CompletableFuture<Void> settle() {
        return readAll(ports.metadata()::settle);
    }

    public CompletableFuture<Optional<PolicyRun>> lastRunOf(Edition policy) {
        return runs.here(policy.policy.name())
                .thenApply(row -> row.map(PolicyRun::of).filter(it -> it.edition() == policy.edition));
    }

    public CompletableFuture<?> record(String name, PolicyRun run) {
        return runs.here(name).thenCompose(before -> runs.replace(name, before, run.toBytes()));
    }

    private CompletableFuture<Standing> withLastRun(Edition policy) {
        return lastRunOf(policy).thenApply(run -> new Standing(policy.policy, run));
    }

    private CompletableFuture<Void> readAll(MetadataReads.Source source) {
        return MetadataReads.all(source, POLICIES, settings.limits().partitionPageLines())
                .thenAccept(all -> {
                    all.forEach(this::learn);
                    isLoaded = true;
                });
    }

    /** Gives what the row says. Reads may end out of order, so it keeps only the row that the store would. */
    private Optional<Edition> learn(MetadataRow row) {
        Optional<Edition> said = RecordCodec.read(
                row.value(), in -> in.optional(it -> new Edition(Policy.read(row.key(), it), row.stamp())));
        MetadataRow before = rows.get(row.key());
        if (before == null || MetadataRow.PRECEDENCE.compare(row, before) > 0) {
            rows.put(row.key(), row);
            known.compute(row.key(), (name, old) -> said.orElse(null));
            onChange.run();
        }
        return said;
    }

    private static byte[] encode(Optional<Policy> policy) {
        return RecordCodec.out().optional(policy, (out, it) -> it.write(out)).seal();
    }

    private static RequestRefused unknown(String name) {
        return new RequestRefused(RequestRefused.Kind.NOT_FOUND, "policy-not-found", "there is no policy " + name);
    }
}
