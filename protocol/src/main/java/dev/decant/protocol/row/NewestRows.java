package dev.decant.protocol.row;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * The merge of what several replicas, or several copies, have answered. Whoever reads that way must write back what one of them
 * {@linkplain Row#lackingIn lacks} before it answers, or a later read that asks fewer of them would take the answer back.
 */
public final class NewestRows {
    private final Map<Key, Row> byKey;

    public NewestRows() {
        this(Comparator.naturalOrder());
    }

    public NewestRows(Comparator<Key> order) {
        byKey = new TreeMap<>(order);
    }

    /** One row for each key, in ascending order. */
    public static List<Row> of(List<Row> rows) {
        NewestRows newest = new NewestRows();
        rows.forEach(newest::add);
        return newest.rows();
    }

    public void add(Row row) {
        byKey.merge(row.key(), row, Row::merge);
    }

    public Optional<Row> get(Key key) {
        return Optional.ofNullable(byKey.get(key));
    }

    /** Whether that row would add nothing. */
    public boolean covers(Row row) {
        return get(row.key()).filter(it -> it.covers(row)).isPresent();
    }

    /** True only if the row of that head would add nothing. */
    public boolean covers(RowHead head) {
        return get(head.key()).filter(it -> it.head().covers(head)).isPresent();
    }

    public void keepOnly(Predicate<Key> isKept) {
        byKey.keySet().removeIf(isKept.negate());
    }

    public int size() {
        return byKey.size();
    }

    public List<Row> rows() {
        return List.copyOf(byKey.values());
    }
}
