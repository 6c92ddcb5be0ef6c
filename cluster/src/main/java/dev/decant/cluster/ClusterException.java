package dev.decant.cluster;

/** Something could not be done. The message is written for the user, and needs no stack trace. */
public final class ClusterException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public ClusterException(String message) {
        super(message);
    }

    public ClusterException(String message, Throwable cause) {
        super(message + ": " + cause.getMessage(), cause);
    }
}
