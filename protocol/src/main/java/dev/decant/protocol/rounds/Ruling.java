package dev.decant.protocol.rounds;

import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.port.BallotStore;
import dev.decant.protocol.row.Coded;
import dev.decant.protocol.row.DocumentVersion;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Version;
import dev.decant.protocol.support.RecordCodec;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * What a round made of one request. Every later try of that request gets the same.
 *
 * @param version of the row that it left, or was refused for. Empty if the key had none. Of {@code NOT_HOME}, the home in its place
 */
public record Ruling(RequestId request, Kind kind, String version) {
    public enum Kind implements Coded {
        APPLIED(1),
        CONDITION_FAILED(2),
        NOT_FOUND(3),
        TOO_LARGE(4),
        NO_GREATER_VERSION(5),
        NOT_HOME(6),
        /** A plain write that no try has stored, and none will. */
        OVERTAKEN(7),
        /** One that no try will store, though an earlier one may have. */
        FORGOTTEN(8);

        private final int code;

        Kind(int code) {
            this.code = code;
        }

        @Override
        public int code() {
            return code;
        }
    }

    /** That version, if it is one. */
    public Optional<DocumentVersion> shown() {
        return DocumentVersion.parse(version).filter(it -> kind != Kind.NOT_HOME);
    }

    Ruling requireFor(RequestId asked) {
        if (asked.content() != request.content()) {
            throw RequestRefused.reservationReused();
        }
        return this;
    }

    /** Gives the version, or throws the refusal. */
    public String answer() {
        return switch (kind) {
            case APPLIED -> version;
            case CONDITION_FAILED ->
                throw new RequestRefused(
                        RequestRefused.Kind.CONDITION_FAILED,
                        "condition-failed",
                        "the document is not as the condition says: read it again");
            case NOT_HOME -> throw RequestRefused.notHome(version);
            case OVERTAKEN -> throw RequestRefused.reservationOvertaken();
            case FORGOTTEN -> throw RequestRefused.reservationExpired();
            case NOT_FOUND -> throw RequestRefused.noDocument();
            case TOO_LARGE ->
                throw new RequestRefused(
                        RequestRefused.Kind.TOO_LARGE,
                        "document-too-large",
                        "the patched document would be over 1 MiB, or over 4 MiB with all that was patched since its last put: put it whole");
            case NO_GREATER_VERSION ->
                throw new RequestRefused(
                        RequestRefused.Kind.CONFLICT,
                        "no-greater-version",
                        "this document was restored with the greatest version; put it without a condition");
        };
    }

    static void write(RecordCodec.Out out, Ruling ruling) {
        RequestId id = ruling.request;
        out.number(id.epoch())
                .bytes(ByteBuffer.allocate(3 * Long.BYTES)
                        .putLong(id.high())
                        .putLong(id.low())
                        .putLong(id.content())
                        .array())
                .code(ruling.kind)
                .text(ruling.version);
    }

    static Ruling read(RecordCodec.In in) {
        long epoch = in.number();
        ByteBuffer id = ByteBuffer.wrap(in.bytes());
        return new Ruling(
                new RequestId(epoch, id.getLong(), id.getLong(), id.getLong()), in.code(Kind.class), in.text());
    }

    private byte[] toBytes() {
        RecordCodec.Out out = RecordCodec.out();
        write(out, this);
        return out.seal();
    }

    /** A row of its own, beside that record. */
    Row filedUnder(Key record) {
        return Row.document(
                request.keyBeside(record),
                new Version(request.epoch() << BallotStore.EPOCH_SHIFT, BallotStore.DONE),
                toBytes());
    }
}
