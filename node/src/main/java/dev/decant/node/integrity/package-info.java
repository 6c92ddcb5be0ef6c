/**
 * Keeps a node from answering with, or passing on, bytes that are not the ones it wrote.
 *
 * <p>There is one way to recover, and that is to start: {@link dev.decant.node.integrity.DiskCheck} sets damaged files
 * aside, and the node then catches up. While it runs, {@link dev.decant.node.integrity.SSTableVerifier} has every read
 * checked and rereads the rest, and {@link dev.decant.node.integrity.DiskErrorHandler} restarts the node at any damage.
 */
package dev.decant.node.integrity;
