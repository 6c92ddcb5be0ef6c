/**
 * The {@link dev.decant.core.port.Bulk} port. A mover only directs: rows go from node to node inside one site, and a
 * comparison moves digests. Start at {@link dev.decant.bulk.BulkNode}, which is the whole protocol, and at {@code
 * Comparison}, on which safety rests.
 */
package dev.decant.bulk;
