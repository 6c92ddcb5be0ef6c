package dev.decant.operations.tables;

import java.util.List;
import java.util.Optional;

/** A page, which may be short or empty, and where the next one starts unless this is the last. */
public record ResultPage<T>(List<T> items, Optional<String> next) {}
