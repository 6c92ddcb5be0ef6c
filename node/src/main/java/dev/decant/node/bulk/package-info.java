/**
 * The storage node's end of {@link dev.decant.bulk.BulkNode}: it reads its own rows without a coordinator, and takes
 * loads as finished SSTables.
 *
 * <p>A load never passes through the commit log or a memtable, so it holds no lock and no thread that a client's write
 * needs. It is compressed once in a site, and the other replicas get the file.
 */
package dev.decant.node.bulk;
