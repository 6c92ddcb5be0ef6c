package dev.decant.lab.history;

import java.util.List;

/**
 * The sites and tables that a history speaks of.
 *
 * @param preloaded whether every site held every table's documents before the history began
 */
public record HistoryHeader(List<String> sites, List<Table> tables, boolean preloaded) {}
