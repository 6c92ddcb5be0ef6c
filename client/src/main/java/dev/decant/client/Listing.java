package dev.decant.client;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonParser;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/** A result of any length, fetched a page at a time: iterate it, stream it, or follow its cursors by hand. */
public final class Listing<T> implements Iterable<T> {
    private final Transport transport;
    private final Request request;
    private final String field;
    private final Class<T> type;
    private final int pageSize;

    /**
     * A page may be short or empty.
     *
     * @param cursor where the next page starts, or null after the last one
     */
    public record Page<T>(List<T> items, @Nullable String cursor) {}

    Listing(Transport transport, Request request, String field, Class<T> type) {
        this(transport, request, field, type, 1_000);
    }

    private Listing(Transport transport, Request request, String field, Class<T> type, int pageSize) {
        this.transport = transport;
        this.request = request;
        this.field = field;
        this.type = type;
        this.pageSize = pageSize;
    }

    /** The same listing in pages of at most this many items, up to 1,000. */
    public Listing<T> pageSize(int pageSize) {
        return new Listing<>(transport, request, field, type, pageSize);
    }

    /** The page at a cursor; the first for null. */
    public Call<Page<T>> page(@Nullable String cursor) {
        return transport
                .call(request.query("limit", pageSize).query("cursor", cursor))
                .map(response -> parse(response.body()));
    }

    /** Hands every item to the action, one at a time, without blocking the caller. */
    public CompletableFuture<Void> forEachAsync(Consumer<? super T> action) {
        var done = new CompletableFuture<Void>();
        var underWay = new AtomicReference<CompletableFuture<?>>(done);
        visit(null, action, done, underWay);
        var unused = done.whenComplete(
                (all, failure) -> requireNonNull(underWay.get()).cancel(true));
        return done;
    }

    public Stream<T> stream() {
        return StreamSupport.stream(spliterator(), false);
    }

    @Override
    public Iterator<T> iterator() {
        return new Iterator<>() {
            private @Nullable Page<T> page;
            private Iterator<T> items = Collections.emptyIterator();

            @Override
            public boolean hasNext() {
                while (!items.hasNext() && (page == null || page.cursor() != null)) {
                    page = page(page == null ? null : page.cursor()).execute();
                    items = page.items().iterator();
                }
                return items.hasNext();
            }

            @Override
            public T next() {
                if (!hasNext()) {
                    throw new NoSuchElementException();
                }
                return items.next();
            }
        };
    }

    /** Composing each page onto the last would keep a future for every page until the end. */
    private void visit(
            @Nullable String cursor,
            Consumer<? super T> action,
            CompletableFuture<Void> done,
            AtomicReference<CompletableFuture<?>> underWay) {
        CompletableFuture<Page<T>> next = page(cursor).async();
        underWay.set(next);
        if (done.isDone()) {
            next.cancel(true);
        }
        var unused = next.thenAccept(page -> {
                    page.items().stream().takeWhile(item -> !done.isDone()).forEach(action);
                    if (page.cursor() == null || done.isDone()) {
                        done.complete(null);
                    } else {
                        visit(page.cursor(), action, done, underWay);
                    }
                })
                .exceptionally(failure -> {
                    done.completeExceptionally(failure);
                    return null;
                });
    }

    /** Streams rather than builds a tree, so that documents reach {@link Json.Verbatim} untouched. */
    private Page<T> parse(byte[] json) {
        List<T> items = null;
        String cursor = null;
        try (JsonParser parser = Json.parser(json)) {
            parser.nextToken();
            for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
                parser.nextToken();
                if (name.equals(field)) {
                    items = Json.MAPPER.readerForListOf(type).readValue(parser);
                } else if (name.equals("cursor")) {
                    cursor = parser.getValueAsString();
                } else {
                    parser.skipChildren();
                }
            }
            if (items == null) {
                throw new IOException("it has no such field");
            }
            return new Page<>(items, cursor);
        } catch (IOException e) {
            throw new UncheckedIOException("the answer is not a page of " + field, e);
        }
    }
}
