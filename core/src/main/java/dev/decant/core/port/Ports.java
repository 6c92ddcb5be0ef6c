package dev.decant.core.port;

/** The world as one process meets it. */
public record Ports(
        Loop loop, Ledger ledger, Rows rows, Bulk bulk, ChangeLog changeLog, Doorbell doorbell, Witness witness) {}
