package dev.decant.sim.nodes;

import static java.util.Objects.requireNonNull;

import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.RowHead;
import dev.decant.protocol.row.Storage;
import dev.decant.store.call.AnswerHead;
import dev.decant.store.call.BundleCalls;
import dev.decant.store.call.Call;
import dev.decant.store.call.ReplicaCalls;
import dev.decant.store.call.RequestHead;
import dev.decant.store.catalog.Lines;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import dev.decant.store.format.Lineage;
import dev.decant.store.format.Shard;
import dev.decant.store.format.Tagged;
import dev.decant.store.format.Term;
import java.lang.reflect.Field;
import java.lang.reflect.RecordComponent;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A request on the network, read for a trace or a trap. */
public record WireCall(RequestHead head, Call<?, ?> kind, ByteBuffer encodedBody) {
    /** Their constants are all the calls that there are. Some are private to their packages, hence the names. */
    private static final List<String> DECLARERS = List.of(
            "call.ReplicaCalls",
            "call.LogCalls",
            "call.NodeCalls",
            "call.BallotCalls",
            "call.BundleCalls",
            "call.DeadlineCalls",
            "call.PermitCalls",
            "backup.BackupCalls",
            "catalog.Claims",
            "replica.Archive",
            "transfer.ArchiveCalls",
            "transfer.ObjectSweeper",
            "catalog.Lines",
            "replica.PeerCalls",
            "transfer.ErasureCalls",
            "transfer.TransferCalls");

    private static final Map<Integer, Call<?, ?>> KINDS = kinds();

    /** A bundle reads as its first request, since all of them are of one kind. */
    static WireCall of(byte[] request) {
        return allIn(request).get(0);
    }

    /** The requests of a bundle, or else the one. */
    static List<WireCall> allIn(byte[] request) {
        WireCall outer = read(request);
        return outer.kind.equals(BundleCalls.BUNDLE)
                ? ((BundleCalls.Bundle) outer.body())
                        .requests().stream().map(WireCall::read).toList()
                : List.of(outer);
    }

    static WireCall read(byte[] request) {
        ByteBuffer in = ByteBuffer.wrap(request);
        RequestHead head = Tagged.decodeHead(RequestHead.class, in);
        return new WireCall(head, requireNonNull(KINDS.get(head.code()), "a call of a class that is not listed"), in);
    }

    public Record body() {
        return Tagged.decode(kind.request(), encodedBody.duplicate());
    }

    /** Its kind, and for a write to the catalog also such names as {@code write:fences}. */
    public Stream<String> names() {
        // It is followed by a catch-up, which would bring the rows of a stream that a story has stopped.
        if (kind.name().equals("await-foretold")) {
            return Stream.of(kind.name(), "pull");
        }
        boolean isOfCatalog = kind.equals(ReplicaCalls.WRITE)
                && head.replica().filter(it -> Group.isCatalog(it.group())).isPresent();
        List<Row> lines = isOfCatalog ? ((ReplicaCalls.Write) body()).rows() : List.of();
        return Stream.concat(Stream.of(kind.name()), lines.stream().map(it -> "write:" + Lines.partitionOf(it.key())));
    }

    String answerIn(byte[] bytes) {
        ByteBuffer in = ByteBuffer.wrap(bytes);
        AnswerHead answer = Tagged.decodeHead(AnswerHead.class, in);
        return answer.refusal().isEmpty() ? brief(Tagged.decode(kind.answer(), in)) : "REFUSED: " + answer.refusal();
    }

    /** Leaves out what is empty, and most digits of ids. */
    public static String brief(Object value) {
        if (value instanceof Shard shard) {
            return shard.storage().substring(26) + "@" + briefGroup(shard.group());
        } else if (value instanceof Lineage.Part part) {
            return part.storage().substring(26) + part.vector();
        } else if (value instanceof Term term) {
            return term.rank() + "." + term.start();
        } else if (value instanceof RowHead head) {
            return brief(head.key()) + "@" + head.version();
        } else if (value instanceof Key key) {
            return brief(key.text());
        } else if (value instanceof List<?> list) {
            return list.isEmpty()
                    ? ""
                    : list.stream().map(WireCall::brief).toList().toString();
        } else if (value instanceof Optional<?> optional) {
            return optional.map(WireCall::brief).orElse("");
        } else if (value instanceof Record fields
                && !(value instanceof Row || value instanceof Holder || value instanceof Storage)) {
            return Stream.of(fields.getClass().getRecordComponents())
                    .map(field -> field.getName() + "=" + brief(valueOf(field, fields)))
                    .filter(field -> !field.endsWith("=") && !field.endsWith("=false"))
                    .collect(Collectors.joining(" ", "{", "}"));
        }
        return value instanceof byte[] bytes
                ? bytes.length + " bytes"
                : value.toString().replace('\0', '/');
    }

    public static String briefGroup(long id) {
        return "g" + Long.toHexString(id & 0xffff);
    }

    private static Object valueOf(RecordComponent field, Record owner) {
        try {
            field.getAccessor().setAccessible(true);
            return field.getAccessor().invoke(owner);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("cannot read " + field, e);
        }
    }

    private static Map<Integer, Call<?, ?>> kinds() {
        Map<Integer, Call<?, ?>> kinds = new HashMap<>();
        try {
            for (String declarer : DECLARERS) {
                for (Field field : Class.forName("dev.decant.store." + declarer).getDeclaredFields()) {
                    field.setAccessible(true);
                    if (field.getType() == Call.class && field.get(null) instanceof Call<?, ?> call) {
                        kinds.put(call.code(), call);
                    }
                }
            }
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("cannot list the store's calls", e);
        }
        return kinds;
    }

    @Override
    public String toString() {
        return head.replica().map(it -> briefGroup(it.group()) + " ").orElse("") + kind.name() + " " + brief(body());
    }
}
