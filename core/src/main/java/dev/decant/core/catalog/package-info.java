/**
 * A table's metadata: a set of facts that only grows, and the pure functions that say what they mean.
 *
 * <p>Read {@link dev.decant.core.catalog.Step}, then {@link dev.decant.core.catalog.Life}.
 */
package dev.decant.core.catalog;
