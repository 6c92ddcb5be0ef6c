/**
 * The rules that Decant's promises rest on, on the JDK alone. The words are defined in docs/glossary.md.
 *
 * <h2>The order in which to read it</h2>
 *
 * <ol>
 *   <li>{@code row}: what is stored, and why any copy of a row may be repeated. {@code Row} and {@code Version}.
 *   <li>{@code port}: what is assumed of the store. Above all, a write that failed may still land, at any time.
 *   <li>{@code catalog}: a table's facts, and what they mean. {@code Step}, {@code Fact}, then {@code TableIncarnation},
 *       which says why a promotion that surfaces late is harmless.
 *   <li>{@code documents}: a request. {@code LeaseGuard} says why a paused server is harmless, and {@code LiveSet} how two
 *       storages act as one.
 *   <li>{@code lease}: how a mover knows that no server acts on old facts. {@code ServerLease}, then {@code
 *       InvalidationHandshake}.
 *   <li>{@code move}: {@code MoveStateMachine} says what comes next, {@code StepExecutor} does it, and {@code
 *       MirrorSynchronizer} makes the new storage whole, with the help of {@code changes}. {@code StepCarries} and {@code
 *       RowCarrier} make sure that it still is, before it is promoted and before the old one is purged.
 *   <li>{@code sites}: how the others go on without a site that is lost. {@code SiteFacts}.
 *   <li>{@code catchup}: how a storage node gets back what it has forgotten.
 * </ol>
 *
 * <p>{@code support} has loops and an encoding, and no rules. Each rule that is easy to take for needless is a {@link
 * dev.decant.protocol.Safeguard}, and the simulator shows what breaks without it.
 *
 * <h2>What else safety rests on</h2>
 *
 * <ul>
 *   <li>The ports keep their contracts. One suite of tests holds both Cassandra and the simulated store to them.
 *   <li>A {@code Copier} covers the whole range that it is given: {@code PassRunner}, {@code RangeCopier} and {@code
 *       KeyCopier} in the mover module, and {@code DigestComparison} in the bulk module.
 *   <li>Facts are pruned only below an order that every site has purged for: {@code FactWriter}.
 *   <li>The repair stores a cursor only after it has read, in every site, the keys before it: {@code LogRepair}.
 *   <li>A storage node notices that its disk is old or damaged, and logs every row that reaches it: the node module.
 * </ul>
 *
 * <p>That moves <em>end</em> also rests on movers finding their work, which is the mover module's.
 */
package dev.decant.protocol;
