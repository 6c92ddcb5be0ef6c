package dev.decant.node.catchup;

/** What a starting node knows of its disk. */
public enum DiskState {
    /** It holds every write that this node ever acknowledged. */
    INTACT,
    /** Nothing shows either way, as after a reboot. */
    UNPROVEN,
    /** It was emptied, replaced or changed while the node was down, some file fails its checksum, or a peer has seen a later one. */
    DAMAGED
}
