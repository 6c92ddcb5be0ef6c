/**
 * The rules that Decant's promises rest on, on the JDK alone. The words are defined in docs/concepts.md.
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
 *   <li>{@code move}: {@code MoveStateMachine} says what comes next, {@code StepExecutor} does it, and a {@code
 *       StepWork} has the replicas fill, carry and purge.
 *   <li>{@code sites}: how the others go on without a site that is lost. {@code SiteFacts}.
 *   <li>{@code rounds}: conditional writes, patches and expiry, which no move depends on. {@code Round}.
 *   <li>{@code level}: what a process may write beside programs of the release before. {@code ClusterLevel}.
 * </ol>
 *
 * <p>{@code support} has loops and an encoding, and no rules. Each rule that is easy to take for needless is a {@link
 * dev.decant.protocol.Safeguard}, and the simulator shows what breaks without it.
 *
 * <h2>What else safety rests on</h2>
 *
 * <ul>
 *   <li>The ports keep their contracts. One suite of tests holds the store to them.
 *   <li>A {@code StepWork} does all that a step asks: {@code GroupSteps} in the mover module.
 *   <li>Facts are pruned only below an order that every site has purged for: {@code FactWriter}.
 *   <li>A replica that may have forgotten anything joins before it votes, and logs every row that changes it: the store module.
 * </ul>
 *
 * <p>That moves <em>end</em> also rests on movers finding their work, which is the mover module's.
 */
package dev.decant.protocol;
