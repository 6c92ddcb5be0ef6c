package dev.decant.store.port;

/**
 * Carries files between the nodes of one site, beside their loops and their heaps. The builder offers a file, and each receiver's
 * worker fetches it at the pace of its own budget. Its methods are called on the loop, and none of them blocks.
 *
 * <p>A fetch may fail at any time, and does within seconds if the builder is silent. It may also bring damaged bytes, so whoever
 * takes a file checks it.
 */
public interface FileTransport {
    /** @param id random, so that no other run of this node has used it */
    void offer(long id, Image image);

    /** Closes that image. Fetches of it that have not ended fail. */
    void withdraw(long id);

    /** What the node at that address has offered, which may be this one. Each read of it is a fetch. */
    Image offeredAt(String address, long id, long bytes);
}
