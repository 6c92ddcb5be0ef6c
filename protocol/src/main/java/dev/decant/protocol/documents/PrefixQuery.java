package dev.decant.protocol.documents;

import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.catalog.TableView;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.KeySpan;
import java.util.Optional;

/**
 * Which of a table's ordered keys to list.
 *
 * @param start the text of the {@linkplain KeySpan cut} at which the listing begins, unless that is the prefix's first or last key
 */
public record PrefixQuery(String prefix, boolean descending, Optional<String> start) {
    public PrefixQuery(String prefix, boolean descending) {
        this(prefix, descending, Optional.empty());
    }

    /** Beyond a whole key, which need not exist or have the prefix. */
    public PrefixQuery after(String key) {
        return from(spanAt(0).cutAfter(new Key(0, key)).text());
    }

    /** From the text of an earlier page's end. */
    public PrefixQuery from(String cut) {
        return new PrefixQuery(prefix, descending, Optional.of(cut));
    }

    KeySpan spanIn(TableView view) {
        String separator = view.separator();
        if (separator.isEmpty() || !prefix.contains(separator)) {
            throw new RequestRefused(
                    RequestRefused.Kind.INVALID,
                    "invalid-prefix",
                    separator.isEmpty()
                            ? "only a table that was created with a keySeparator is listed by prefix"
                            : "a prefix must contain the table's key separator, " + separator);
        }
        return spanAt(Key.of(prefix, separator).hash());
    }

    private KeySpan spanAt(long hash) {
        KeySpan all = KeySpan.startingWith(new Key(hash, prefix), descending);
        return start.map(cut -> all.beyond(new Key(hash, cut))).orElse(all);
    }
}
