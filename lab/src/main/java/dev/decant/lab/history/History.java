package dev.decant.lab.history;

import java.util.ArrayList;
import java.util.List;

/** All that one recorder saw, on one clock. */
public record History(HistoryHeader header, List<Entry> entries) {

    public <T extends Entry> List<T> all(Class<T> kind) {
        return entries.stream().filter(kind::isInstance).map(kind::cast).toList();
    }

    public History with(Entry entry) {
        List<Entry> longer = new ArrayList<>(entries);
        longer.add(entry);
        return new History(header, longer);
    }
}
