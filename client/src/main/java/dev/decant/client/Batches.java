package dev.decant.client;

import java.time.Duration;
import java.util.List;

/** Many moves at once: a plan is a text that lists them, and applying it makes a batch. */
public final class Batches {
    private final Transport transport;

    /** A proposed plan, with the size and time that it should take, and the disk that it should save in each site. */
    public record Proposal(String plan, int moves, long bytes, double seconds, long savedBytes) {}

    /** What applying a plan would do; nothing, if it was {@code applied} before. */
    public record Preview(String name, boolean applied, long bytes, double seconds, List<PlannedMove> moves) {}

    public record PlannedMove(int line, String table, Shape from, Shape to, long bytes) {}

    /** What a rollback or an expiry did: the moves to follow, and the tables that it left as they are. */
    public record Swept(List<Ordered> ordered, List<Skipped> skipped) {}

    public record Ordered(String table, String id) {}

    public record Skipped(String table, String reason) {}

    private record Submission(String plan, boolean dryRun) {}

    Batches(Transport transport) {
        this.transport = transport;
    }

    public Call<Proposal> planRebalance() {
        return propose(PlanTerms.rebalance());
    }

    public Call<Proposal> planSplitHot() {
        return propose(PlanTerms.splitHot());
    }

    /** Plans to move the tables that were idle so long to a placement; the server picks one for null. */
    public Call<Proposal> planArchive(Duration idle, String to) {
        return propose(PlanTerms.archive(idle).to(to));
    }

    /** Plans to empty a placement into another; the server picks for null. */
    public Call<Proposal> planDrain(String placement, String to) {
        return propose(PlanTerms.drain(placement).to(to));
    }

    public Call<Preview> preview(String plan) {
        return transport.call(Request.post("batches").body(new Submission(plan, true)), Preview.class);
    }

    /** Harmless to repeat: the same plan gives the same batch. */
    public Call<Batch> apply(String plan) {
        return transport.call(Request.post("batches").body(new Submission(plan, false)), Batch.class);
    }

    public Call<Batch> get(String name) {
        return transport.call(Request.get("batches", name), Batch.class);
    }

    /** Newest first. */
    public Call<List<Batch>> list() {
        record All(List<Batch> batches) {}
        return transport.call(Request.get("batches"), All.class).map(All::batches);
    }

    public Call<Batch> pause(String name) {
        return transport.call(Request.post("batches", name, "pause"), Batch.class);
    }

    public Call<Batch> resume(String name) {
        return transport.call(Request.post("batches", name, "resume"), Batch.class);
    }

    /** Stops the moves that are not promoted yet. The others stay. */
    public Call<Batch> cancel(String name) {
        return transport.call(Request.post("batches", name, "cancel"), Batch.class);
    }

    /** Cancels the batch, and takes back each table that it has moved. Harmless to repeat. */
    public Call<Swept> rollBack(String name) {
        return transport.call(Request.post("batches", name, "rollback"), Swept.class);
    }

    /** Gives up the rollback of each promoted move, so that the old copies are erased now. */
    public Call<Swept> expire(String name) {
        return transport.call(Request.post("batches", name, "expire"), Swept.class);
    }

    /** Changes nothing. */
    public Call<Proposal> propose(PlanTerms terms) {
        return transport.call(Request.post("plans").body(terms.fields()), Proposal.class);
    }
}
