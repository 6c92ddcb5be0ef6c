package dev.decant.operations.plan;

import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.support.RecordCodec;
import java.util.List;
import java.util.Optional;

/**
 * What a policy did when it last ran.
 *
 * @param edition the stamp of the policy's row, which tells it from one that it has replaced
 * @param moves the tables that it has ordered, or would have
 * @param problem why it could make no plan, or apply none
 */
public record PolicyRun(
        long edition,
        long micros,
        Optional<String> batch,
        List<String> moves,
        List<PlanProposal.LeftOut> skipped,
        Optional<String> problem) {
    private static final int MOST_SKIPPED = 200;

    byte[] toBytes() {
        return RecordCodec.out()
                .number(edition)
                .number(micros)
                .optional(batch, RecordCodec.Out::text)
                .list(moves, RecordCodec.Out::text)
                .list(
                        skipped.stream().limit(MOST_SKIPPED).toList(),
                        (out, it) -> out.text(it.table()).text(it.why()))
                .optional(problem, RecordCodec.Out::text)
                .seal();
    }

    static PolicyRun of(MetadataRow row) {
        return RecordCodec.read(
                row.value(),
                in -> new PolicyRun(
                        in.number(),
                        in.number(),
                        in.optional(RecordCodec.In::text),
                        in.list(RecordCodec.In::text),
                        in.list(it -> new PlanProposal.LeftOut(it.text(), it.text())),
                        in.optional(RecordCodec.In::text)));
    }
}
