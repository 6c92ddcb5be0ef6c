package dev.decant.operations.batch;

import dev.decant.operations.plan.DurationEstimate;
import dev.decant.operations.plan.MovePlan;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.support.RecordCodec;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * One batch as a site sees it: what was applied, what operators want of it now, and how far it has come.
 *
 * @param rolledBack how many of its tables a rollback of the batch has ordered back
 * @param outlook what its driver has measured
 */
public record MoveBatch(Header header, DesiredState desired, Progress progress, long rolledBack, Outlook outlook) {
    /**
     * @param fraction of its time. Empty if no driver has timed it, as when its moves are held
     * @param eta empty while that depends on a fault or an operator. It fades unless the driver renews it
     */
    public record Outlook(Optional<Double> fraction, Optional<Duration> eta) {
        static final Outlook NONE = new Outlook(Optional.empty(), Optional.empty());
    }

    /** @param origin where the plan was applied */
    public record Header(String name, String digest, Order.Origin origin, int moves, long bytes) {
        String id() {
            return name + " " + digest;
        }

        /** The site whose movers drive the batch. That of a retired site goes where its moves do. */
        String home(List<String> sites) {
            return sites.contains(origin.site()) ? origin.site() : sites.get(0);
        }

        byte[] toBytes() {
            return RecordCodec.out()
                    .text(digest)
                    .text(origin.site())
                    .text(origin.by())
                    .number(origin.micros())
                    .number(moves)
                    .number(bytes)
                    .seal();
        }

        static Header read(String name, RecordCodec.In in) {
            return new Header(
                    name,
                    in.text(),
                    new Order.Origin(in.text(), in.text(), in.number(), ""),
                    in.integer(),
                    in.number());
        }
    }

    /** Operators have paused or resumed it this many times, so an odd count means paused. A cancel is final. */
    public record DesiredState(long count) {
        static final DesiredState FIRST = new DesiredState(0);
        static final DesiredState CANCEL = new DesiredState(Integer.MAX_VALUE - 1);

        boolean isPause() {
            return count % 2 == 1;
        }

        boolean isCancel() {
            return equals(CANCEL);
        }
    }

    /** @param purged counts among the promoted too */
    public record Counts(int total, int waiting, int moving, int promoted, int purged, int cancelled, int refused) {
        Counts plus(Counts other) {
            return new Counts(
                    total + other.total,
                    waiting + other.waiting,
                    moving + other.moving,
                    promoted + other.promoted,
                    purged + other.purged,
                    cancelled + other.cancelled,
                    refused + other.refused);
        }
    }

    /**
     * What the driver last reported.
     *
     * @param obeyed the latest desired state that it has passed on to every move under way
     * @param etaSeconds only for servers of earlier releases, which know no {@link Outlook}
     * @param problems the first few lines that were refused
     */
    public record Progress(
            DesiredState obeyed,
            Counts moves,
            long bytes,
            Optional<Long> etaSeconds,
            Optional<String> waitingFor,
            List<MovePlan.Problem> problems) {

        static Progress before(Header header) {
            Counts all = new Counts(header.moves(), header.moves(), 0, 0, 0, 0, 0);
            String mover = "a mover in " + header.origin().site() + " to take it up";
            return new Progress(DesiredState.FIRST, all, 0, Optional.empty(), Optional.of(mover), List.of());
        }

        boolean hasEnded() {
            return moves.waiting() + moves.moving() == 0;
        }

        /** The last word on a batch whose lines no site has any more. */
        Progress abandoned() {
            int lost = moves.waiting() + moves.moving();
            Counts left = new Counts(
                    moves.total(), 0, 0, moves.promoted(), moves.purged(), moves.cancelled(), moves.refused() + lost);
            MovePlan.Problem why = new MovePlan.Problem(
                    0,
                    lost
                            + " lines were lost with their site's catalog: list the batch's moves, and apply the plan under a new name");
            return hasEnded()
                    ? this
                    : new Progress(obeyed, left, bytes, Optional.empty(), Optional.empty(), List.of(why));
        }

        Progress plus(Progress other) {
            return new Progress(
                    obeyed.count() < other.obeyed.count() ? obeyed : other.obeyed,
                    moves.plus(other.moves),
                    bytes + other.bytes,
                    Stream.concat(etaSeconds.stream(), other.etaSeconds.stream())
                            .max(Long::compare),
                    waitingFor.or(other::waitingFor),
                    Stream.concat(problems.stream(), other.problems.stream()).toList());
        }

        byte[] toBytes() {
            return RecordCodec.out()
                    .number(obeyed.count())
                    .number(moves.total())
                    .number(moves.waiting())
                    .number(moves.moving())
                    .number(moves.promoted())
                    .number(moves.purged())
                    .number(moves.cancelled())
                    .number(moves.refused())
                    .number(bytes)
                    .optional(etaSeconds, RecordCodec.Out::number)
                    .optional(waitingFor, RecordCodec.Out::text)
                    .list(problems, (out, problem) -> out.number(problem.line()).text(problem.message()))
                    .seal();
        }

        static Progress read(RecordCodec.In in) {
            return new Progress(
                    new DesiredState(in.number()),
                    new Counts(
                            in.integer(),
                            in.integer(),
                            in.integer(),
                            in.integer(),
                            in.integer(),
                            in.integer(),
                            in.integer()),
                    in.number(),
                    in.optional(RecordCodec.In::number),
                    in.optional(RecordCodec.In::text),
                    in.list(it -> new MovePlan.Problem(it.integer(), it.text())));
        }
    }

    public enum State {
        RUNNING,
        PAUSED,
        CANCELLING,
        CANCELLED,
        DONE;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** Plans that were applied under one name at once have all been accepted, so all run, and they show as one batch. */
    MoveBatch plus(MoveBatch rival) {
        Header both = new Header(
                header.name(),
                header.digest(),
                header.origin(),
                header.moves() + rival.header.moves(),
                header.bytes() + rival.header.bytes());
        return new MoveBatch(
                both,
                desired,
                progress.plus(rival.progress),
                rolledBack,
                new Outlook(
                        Optional.empty(),
                        eta().flatMap(own -> rival.eta().map(other -> own.compareTo(other) > 0 ? own : other))));
    }

    public boolean hasEnded() {
        return progress.hasEnded();
    }

    public State state() {
        if (hasEnded()) {
            return desired.isCancel() && progress.moves().cancelled() > 0 ? State.CANCELLED : State.DONE;
        }
        return desired.isCancel() ? State.CANCELLING : desired.isPause() ? State.PAUSED : State.RUNNING;
    }

    /** The time until the last promotion. */
    public Optional<Duration> eta() {
        return hasEnded() ? Optional.of(Duration.ZERO) : outlook.eta().filter(any -> state() == State.RUNNING);
    }

    /** Of its time, if that has been measured. Otherwise of the usual time of its moves and their bytes. */
    public double fraction() {
        return outlook.fraction()
                .filter(any -> !hasEnded())
                .orElse(DurationEstimate.work(progress.moves().promoted(), progress.bytes())
                        / DurationEstimate.work(header.moves(), header.bytes()));
    }
}
