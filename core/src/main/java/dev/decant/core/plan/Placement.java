package dev.decant.core.plan;

import dev.decant.core.flow.Wire;
import java.util.List;

/**
 * Where storages can be kept.
 *
 * @param cold whether it trades the speed of reads for disk space
 * @param contactPoints of a ring that the configuration files do not name; otherwise empty
 * @param closed it takes no new storages. It is never forgotten, as an order that raced its closing may still name it
 */
public record Placement(String name, String ring, boolean cold, List<Contact> contactPoints, boolean closed) {
    /** One node of the ring. */
    public record Contact(String site, String address) {}

    Placement close() {
        return new Placement(name, ring, cold, contactPoints, true);
    }

    byte[] toBytes() {
        return Wire.out()
                .text(ring)
                .flag(cold)
                .list(contactPoints, (out, contact) -> out.text(contact.site()).text(contact.address()))
                .flag(closed)
                .seal();
    }

    static Placement of(String name, byte[] bytes) {
        return Wire.read(
                bytes,
                in -> new Placement(
                        name, in.text(), in.flag(), in.list(it -> new Contact(it.text(), it.text())), in.flag()));
    }
}
