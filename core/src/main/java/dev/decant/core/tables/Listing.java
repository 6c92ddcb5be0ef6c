package dev.decant.core.tables;

import java.util.List;
import java.util.Optional;

/** A page, which may be short or empty, and where the next one starts unless this is the last. */
public record Listing<T>(List<T> items, Optional<String> next) {}
