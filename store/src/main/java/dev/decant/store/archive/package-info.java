/**
 * What an archive's replicas keep in a bucket: the objects' format and names, and how they are read. {@code replica.Archive} says how
 * a replica uses them.
 */
package dev.decant.store.archive;
