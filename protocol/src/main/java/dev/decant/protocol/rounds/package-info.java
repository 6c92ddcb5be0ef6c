/**
 * Conditional writes, patches and expiry. Each goes by a <em>round</em> of CASPaxos on one key, within one site, with no leader.
 * Start at {@link dev.decant.protocol.rounds.Round}.
 */
package dev.decant.protocol.rounds;
