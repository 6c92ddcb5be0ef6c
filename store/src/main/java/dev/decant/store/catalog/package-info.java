/** The catalog as rows of the store, and the facts that say where the store's own groups are. */
package dev.decant.store.catalog;
