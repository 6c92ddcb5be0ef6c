/**
 * A table's metadata: a set of facts that only grows, and the pure functions that say what they mean.
 *
 * <p>Read {@link dev.decant.protocol.catalog.Step}, then {@link dev.decant.protocol.catalog.TableIncarnation}.
 */
package dev.decant.protocol.catalog;
