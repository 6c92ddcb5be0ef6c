package dev.decant.store.port;

import dev.decant.protocol.port.ExpectedFailure;

/** The bucket has answered, and an object is missing, frozen or not what was put. Unlike an outage, trying again will not help. */
public final class DamagedObject extends RuntimeException implements ExpectedFailure {
    private static final long serialVersionUID = 1;

    /** @param message names the object */
    public DamagedObject(String message) {
        super(message, null, false, false);
    }

    public static DamagedObject missing(String name) {
        return new DamagedObject("the object " + name + " is missing from the bucket");
    }

    public static DamagedObject changed(String name) {
        return new DamagedObject("the object " + name + " is damaged");
    }

    public static DamagedObject frozen(String name) {
        return new DamagedObject("the object " + name + " is frozen: the store has moved it to an offline class");
    }
}
