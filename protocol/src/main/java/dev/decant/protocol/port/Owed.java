package dev.decant.protocol.port;

/**
 * What a table's live storages must show that they still have, for as long as it has another copy. Old disks need not show any
 * sign of their age, and that copy may have what they lack.
 *
 * @param storage the id of the one to which the site last switched. It owes all that the earlier copies had then
 * @param switchRank the key of the order that switched to it, or empty
 * @param collected 0, or the markers' floor. A storage from before a collection owes the markers that it had then
 */
public record Owed(String storage, String switchRank, long collected) {}
