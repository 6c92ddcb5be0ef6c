package dev.decant.protocol.port;

/**
 * How a storage node's cores are spent, in percent of them all.
 *
 * @param requests what is not background work
 * @param budget what background work may use
 * @param network how much of the budget goes to sending and receiving
 * @param waiting the threads that wait for the budget
 */
public record NodeLoad(String node, int requests, int budget, int network, int waiting) {}
