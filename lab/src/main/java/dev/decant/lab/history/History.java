package dev.decant.lab.history;

import java.util.ArrayList;
import java.util.List;

/** All that one recorder saw, on one clock. */
public record History(HistoryHeader header, List<HistoryEntry> entries) {

    public <T extends HistoryEntry> List<T> all(Class<T> kind) {
        return entries.stream().filter(kind::isInstance).map(kind::cast).toList();
    }

    public History with(HistoryEntry entry) {
        List<HistoryEntry> longer = new ArrayList<>(entries);
        longer.add(entry);
        return new History(header, longer);
    }
}
