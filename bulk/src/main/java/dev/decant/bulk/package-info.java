/**
 * The {@link dev.decant.protocol.port.BulkTransfer} port. A mover only directs: rows go from node to node inside one
 * site, and a comparison moves digests. Start at {@link dev.decant.bulk.BulkNode}, which is the whole protocol, and at
 * {@code DigestComparison}, on which safety rests.
 */
package dev.decant.bulk;
