package dev.decant.core.batch;

import static java.util.stream.Collectors.toMap;

import dev.decant.core.Refusal;
import dev.decant.core.Settings;
import dev.decant.core.batch.Batch.Header;
import dev.decant.core.batch.Batch.Progress;
import dev.decant.core.batch.Batch.Wish;
import dev.decant.core.catalog.Catalog;
import dev.decant.core.catalog.Order;
import dev.decant.core.plan.Gauge;
import dev.decant.core.plan.Plan;
import dev.decant.core.port.Ports;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/** What operators do with batches, through any server. */
public final class Batches {
    private final Ports ports;
    private final Settings settings;
    private final Catalog catalog;
    private final Gauge gauge;
    private final BatchBook book;

    public Batches(Ports ports, Settings settings, Catalog catalog, Gauge gauge) {
        this.ports = ports;
        this.settings = settings;
        this.catalog = catalog;
        this.gauge = gauge;
        this.book = new BatchBook(ports, settings.limits());
    }

    /** What applying the plan would start; empty if it has been applied. Fails as {@link #apply} would. */
    public CompletableFuture<Optional<Review>> preview(Plan plan) {
        return earlier(plan)
                .thenCompose(earlier -> earlier.isPresent()
                        ? CompletableFuture.completedFuture(Optional.empty())
                        : review(plan).thenApply(Optional::of));
    }

    /** Fails with {@link BadPlan} unless every line is good. The same plan gives the same batch, in any site. */
    public CompletableFuture<Batch> apply(Plan plan, String by) {
        return earlier(plan)
                .thenCompose(earlier -> earlier.map(CompletableFuture::completedFuture)
                        .orElseGet(() -> review(plan).thenCompose(review -> open(plan, review, by))));
    }

    public CompletableFuture<Batch> status(String name) {
        return known(name).thenApply(Batches::asOne);
    }

    /** The latest first. */
    public CompletableFuture<List<Batch>> list() {
        Comparator<Batch> byAge =
                Comparator.comparingLong(it -> it.header().origin().micros());
        return book.all()
                .thenApply(all ->
                        all.stream().collect(toMap(it -> it.header().name(), it -> it, Batch::plus, TreeMap::new)))
                .thenApply(byName ->
                        byName.values().stream().sorted(byAge.reversed()).toList());
    }

    public CompletableFuture<Batch> pause(String name) {
        return steer(name, wish -> wish.isPause() ? wish : new Wish(wish.count() + 1));
    }

    public CompletableFuture<Batch> resume(String name) {
        return steer(name, wish -> wish.isPause() ? new Wish(wish.count() + 1) : wish);
    }

    /** Stops the moves that are not yet promoted. */
    public CompletableFuture<Batch> cancel(String name) {
        return steer(name, wish -> Wish.CANCEL);
    }

    /** A name that is unknown here may have been applied in another site a moment ago, so they are asked too. */
    private CompletableFuture<List<Batch>> plansOf(String name) {
        return book.find(name)
                .thenCompose(here -> here.isEmpty() ? book.settle(name) : CompletableFuture.completedFuture(here));
    }

    private CompletableFuture<List<Batch>> known(String name) {
        CompletableFuture<List<Batch>> found =
                name.matches(Plan.NAME) ? plansOf(name) : CompletableFuture.completedFuture(List.of());
        return found.thenApply(plans -> {
            if (plans.isEmpty()) {
                throw new Refusal(Refusal.Kind.NOT_FOUND, "batch-not-found", "there is no batch of that name");
            }
            return plans;
        });
    }

    private static Batch asOne(List<Batch> plans) {
        return plans.stream().reduce(Batch::plus).orElseThrow();
    }

    private CompletableFuture<Optional<Batch>> earlier(Plan plan) {
        return plansOf(plan.name()).thenApply(found -> {
            if (!found.isEmpty()
                    && found.stream().noneMatch(it -> it.header().digest().equals(plan.digest()))) {
                throw new Refusal(
                        Refusal.Kind.CONFLICT,
                        "batch-exists",
                        "batch " + plan.name() + " has other moves: give this one another name");
            }
            return found.stream()
                    .reduce(Batch::plus)
                    .filter(same -> plan.problems().isEmpty());
        });
    }

    private CompletableFuture<Review> review(Plan plan) {
        int most = settings.limits().movesPerBatch();
        if (plan.moves().size() > most
                || (plan.moves().isEmpty() && plan.problems().isEmpty())) {
            throw new Refusal(Refusal.Kind.INVALID, "bad-plan", "a plan must have from 1 to " + most + " moves");
        }
        return Review.of(plan, settings, catalog, gauge).thenApply(review -> {
            if (!review.problems().isEmpty()) {
                throw new BadPlan(review.problems());
            }
            return review;
        });
    }

    private CompletableFuture<Batch> open(Plan plan, Review review, String by) {
        Order.Origin origin = new Order.Origin(settings.site(), by, ports.loop().wallMicros(), "");
        Header header =
                new Header(plan.name(), plan.digest(), origin, plan.moves().size(), review.bytes());
        List<Item> items = review.moves().stream()
                .map(it -> new Item(it.move(), it.bytes(), Item.Stage.WAITING, ""))
                .toList();
        return book.open(header, items).thenApply(opened -> new Batch(header, Wish.FIRST, Progress.before(header)));
    }

    /** A wish must build on the one that the home site knows, and counts only once that site has it. */
    private CompletableFuture<Batch> steer(String name, UnaryOperator<Wish> change) {
        return known(name).thenCompose(this::atHome).thenCompose(plans -> {
            Batch batch = asOne(plans);
            Wish wish = batch.wish().isCancel() || batch.hasEnded() ? batch.wish() : change.apply(batch.wish());
            return wish.equals(batch.wish())
                    ? CompletableFuture.completedFuture(batch)
                    : book.wish(name, wish)
                            .thenCompose(written -> atHome(plans))
                            .thenApply(heard -> new Batch(batch.header(), wish, batch.progress()));
        });
    }

    private CompletableFuture<List<Batch>> atHome(List<Batch> plans) {
        return plans.stream().allMatch(it -> it.header().origin().site().equals(settings.site()))
                ? CompletableFuture.completedFuture(plans)
                : book.settle(plans.get(0).header().name());
    }
}
