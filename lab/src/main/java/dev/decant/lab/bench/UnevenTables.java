package dev.decant.lab.bench;

import dev.decant.client.DecantClient;
import dev.decant.client.DecantException;
import dev.decant.client.Document;
import dev.decant.client.Op;
import dev.decant.lab.history.Table;
import dev.decant.lab.load.RetryingCalls;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Five tables that are harder to move than rows of 1 KB. Each document follows from its number, so all can be checked afterwards. */
final class UnevenTables {
    private static final int LEAST_BYTES = 100;
    private static final int MOST_BYTES = 100_000;
    private static final int USUAL_BYTES = 1000;
    private static final int OPS_IN_A_BATCH = 100;
    private static final int BATCHES_AT_ONCE = 8;
    private static final int SHARDS = 4;

    /** With the rest between batches, at most 2,000 writes a second. */
    private static final int WRITES_AT_ONCE = 20;

    private static final Duration BETWEEN_WRITES = Duration.ofMillis(10);

    private enum Kind {
        /** From 100 bytes to 100 KB, with as many bytes in each power of ten. */
        SIZES(700),
        /** Three rows in four are deleted. */
        MARKERS(USUAL_BYTES),
        PATCHED(USUAL_BYTES),
        /** All keys are ordered, and have one prefix. */
        PREFIX(USUAL_BYTES),
        /** It is written all the time. */
        WRITTEN(USUAL_BYTES);

        final int meanBytes;

        Kind(int meanBytes) {
            this.meanBytes = meanBytes;
        }

        String table() {
            return "uneven-" + name().toLowerCase(Locale.ROOT);
        }
    }

    private final DecantClient client;
    private final double megabytes;
    private final AtomicLong failedWrites = new AtomicLong();
    private volatile boolean isWriting;
    private CompletableFuture<Void> writer = CompletableFuture.completedFuture(null);

    /** The writes to {@link Kind#WRITTEN} go round its keys. So many are acknowledged. */
    private long written;

    UnevenTables(DecantClient client, double megabytes) {
        this.client = client;
        this.megabytes = megabytes;
    }

    List<Table> tables() {
        return kinds().map(it -> new Table(it.table(), "hot", SHARDS, docs(it))).toList();
    }

    void fill() {
        kinds().forEach(kind -> {
            client.tables()
                    .create(kind.table(), "hot", SHARDS, kind == Kind.PREFIX ? "/" : null)
                    .execute();
            RetryingCalls.await(
                    Duration.ofMinutes(2),
                    () -> client.tables().get(kind.table()).execute().primary() != null);
            int batches = docs(kind) / OPS_IN_A_BATCH;
            RetryingCalls.forEach(
                    IntStream.range(0, batches).boxed(), BATCHES_AT_ONCE, batch -> send(firstWrites(kind, batch)));
        });
    }

    void startWriting() {
        isWriting = megabytes > 0;
        writer = CompletableFuture.runAsync(this::keepWriting, task -> new Thread(task, "uneven-writer").start());
    }

    /** Gives how many of its batches failed. */
    long stopWriting() {
        isWriting = false;
        writer.join();
        return failedWrites.get();
    }

    /** The documents that the client's site lacks, has twice, or has with other contents. */
    long countWrong() {
        return kinds().mapToLong(this::countWrong).sum();
    }

    private long countWrong(Kind kind) {
        BitSet missing = new BitSet();
        IntStream.range(0, docs(kind)).filter(it -> !isDeleted(kind, it)).forEach(missing::set);
        long wrong = 0;
        for (Document found : client.documents(kind.table()).scan()) {
            int number = Integer.parseInt(String.valueOf(found.key()).substring("p/".length()));
            wrong += missing.get(number) && found.json().equals(document(kind, number, lastEdition(kind, number)))
                    ? 0
                    : 1;
            missing.clear(number);
        }
        return wrong + missing.cardinality();
    }

    private List<Op> firstWrites(Kind kind, int batch) {
        List<Op> ops = new ArrayList<>();
        for (int number = batch * OPS_IN_A_BATCH; number < (batch + 1) * OPS_IN_A_BATCH; number++) {
            ops.add(Op.put(kind.table(), key(number), document(kind, number, 0)));
            if (isDeleted(kind, number)) {
                ops.add(Op.delete(kind.table(), key(number)));
            } else if (kind == Kind.PATCHED) {
                ops.add(Op.patch(kind.table(), key(number), "{\"edition\":1}"));
            }
        }
        return ops;
    }

    /** A batch that fails is sent again, so that each key's last edition is known. */
    private void keepWriting() {
        int docs = docs(Kind.WRITTEN);
        for (boolean owes = false; isWriting || owes; RetryingCalls.sleep(BETWEEN_WRITES)) {
            long edition = 1 + written / docs;
            int first = (int) (written % docs);
            List<Op> ops = IntStream.range(first, first + WRITES_AT_ONCE)
                    .mapToObj(it -> Op.put(Kind.WRITTEN.table(), key(it), document(Kind.WRITTEN, it, edition)))
                    .toList();
            try {
                owes = !client.batch(ops).execute().stream().allMatch(Op.Result::succeeded);
            } catch (DecantException failed) {
                owes = true;
            }
            written += owes ? 0 : WRITES_AT_ONCE;
            if (owes && failedWrites.incrementAndGet() > 1000) {
                throw new IllegalStateException("writes to " + Kind.WRITTEN.table() + " keep failing");
            }
        }
    }

    private CompletableFuture<Void> send(List<Op> ops) {
        return client.batch(ops)
                .async()
                .thenAccept(results -> results.stream()
                        .filter(it -> !it.succeeded())
                        .findAny()
                        .ifPresent(it -> {
                            throw new IllegalStateException("an uneven table could not be filled: " + it);
                        }));
    }

    private Stream<Kind> kinds() {
        return megabytes > 0 ? Stream.of(Kind.values()) : Stream.empty();
    }

    /** In whole batches. */
    private int docs(Kind kind) {
        return OPS_IN_A_BATCH
                * (int) Math.ceil(megabytes * 1e6 / Kind.values().length / kind.meanBytes / OPS_IN_A_BATCH);
    }

    private long lastEdition(Kind kind, int number) {
        if (kind == Kind.WRITTEN) {
            return written / docs(kind) + (number < written % docs(kind) ? 1 : 0);
        }
        return kind == Kind.PATCHED ? 1 : 0;
    }

    private static boolean isDeleted(Kind kind, int number) {
        return kind == Kind.MARKERS && number % 4 != 0;
    }

    private static String key(int number) {
        return "p/" + number;
    }

    private static String document(Kind kind, int number, long edition) {
        SplittableRandom random = new SplittableRandom(number);
        double bytes = kind == Kind.SIZES
                ? 1 / (1.0 / LEAST_BYTES - random.nextDouble() * (1.0 / LEAST_BYTES - 1.0 / MOST_BYTES))
                : USUAL_BYTES;
        String opening = "{\"edition\":" + edition + ",\"text\":\"";
        byte[] noise = new byte[((int) bytes - "{\"edition\":0,\"text\":\"\"}".length()) / 2];
        random.nextBytes(noise);
        return opening + HexFormat.of().formatHex(noise) + "\"}";
    }
}
