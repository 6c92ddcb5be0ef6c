package dev.decant.store.transfer;

import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.store.port.FileTransport;
import dev.decant.store.port.Image;
import dev.decant.store.port.StoreLimits;
import dev.decant.store.transfer.TransferCalls.Ticket;
import java.util.HashMap;
import java.util.Map;

/** Counts the files that a node keeps beside its heap, until every receiver has fetched them or has failed. */
final class Shelf {
    private final ProtocolLoop loop;
    private final FileTransport transport;
    private final StoreLimits limits;
    private final Map<Long, Long> offered = new HashMap<>();
    private long bytes;

    Shelf(ProtocolLoop loop, FileTransport transport, StoreLimits limits) {
        this.loop = loop;
        this.transport = transport;
        this.limits = limits;
    }

    /** Asked before a piece is built, so those that are being built may exceed the limit. */
    boolean hasRoom() {
        return bytes < limits.offeredBytes();
    }

    Ticket offer(Image image) {
        if (image.bytes() == 0) {
            return Ticket.NONE;
        }
        Ticket ticket = new Ticket(loop.random().nextLong() | 1, image.bytes());
        transport.offer(ticket.id(), image);
        offered.put(ticket.id(), ticket.bytes());
        bytes += ticket.bytes();
        return ticket;
    }

    void withdraw(Ticket ticket) {
        if (offered.remove(ticket.id()) != null) {
            bytes -= ticket.bytes();
            transport.withdraw(ticket.id());
        }
    }
}
