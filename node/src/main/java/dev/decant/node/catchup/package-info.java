/**
 * Keeps a node that may have forgotten writes out of every read quorum until it has them again.
 *
 * <p>{@link dev.decant.node.catchup.DiskContinuityMarker} judges the disk, with the {@link
 * dev.decant.node.catchup.StaleDiskDetector} after a reboot. {@link dev.decant.node.catchup.ReadGate} holds reads back,
 * and {@link dev.decant.node.catchup.CatchUp} gets the writes back.
 */
package dev.decant.node.catchup;
