package dev.decant.protocol.port;

/**
 * How a storage node's cores are spent, in percent of them all.
 *
 * @param requests what is not background work
 * @param budget what background work may use
 * @param waiting the threads that wait for the budget
 */
public record NodeLoad(String node, int requests, int budget, int waiting) {}
