package dev.decant.protocol.port;

/** A request was not carried out, as too many others wait for the same room. */
public final class Overloaded extends Unavailable {
    private static final long serialVersionUID = 1;

    public Overloaded(String what) {
        super(what);
    }
}
