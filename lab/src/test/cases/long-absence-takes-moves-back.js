// Promises M3, M22, B12 and B13: an ended move can be looked up, a move takes its states in order, and a node that returns costs no right answer.
// One of three nodes is killed while a move from 4 to 8 shards is held. That move is promoted and purged, and so is another, from 8 to 16. Over 30
// minutes later the node returns. The first move, which showed `purged`, now shows `superseded` at step `consistent`, as if it had never been promoted,
// and the second says that it came from 4 shards. That lasts until a mover's scan of the catalog (32 tables a second) gets to the table. Documents stay right.
// Cause: the catalog forgets the erasure of pruned facts after 30 minutes, whether or not every replica has it (LineKeeper.java:234,
// StoreLimits.erasuresLast). Reads then write the node's old facts back, and a status prefers those to the archive's full record
// (TableCommandQueue.java:134) and to the order's own `from` (StatusReporter.java:142).
// The 30 minutes pass by shifting the nodes' clocks. WAIT=1 LIMIT=2200 waits instead. With CONTROL=1 the node returns at once.
// cluster: --sites 1 --nodes 3 --servers 1 --movers 1 --shared-ring --node-heap 256 --frugal
'use strict';
const {of, east, sleep, decant, say, call, until, table, kill, start, promise, probe} = require('./lib');

probe('long-absence-takes-moves-back', async () => {
  const path = await table('reviews', 'hot', 4), nodes = of('storage');
  const look = async move => (await call(east, 'GET', move)).json;
  const reach = (move, state) => until(90, `a move is not ${state}`, async () => (await look(move)).state === state);
  const order = async body => `${path}/moves/${(await call(east, 'POST', `${path}/moves`, {retain: '0s', ...body})).json.id}`;
  const first = await order({shards: 8, hold: true});
  await reach(first, 'consistent');
  await sleep(3);
  await kill(nodes[2]);
  await call(east, 'POST', `${first}/promote`);
  await reach(first, 'purged');
  const second = await order({shards: 16});
  await reach(second, 'purged');
  await sleep(10);
  if (process.env.WAIT) await sleep(1860);
  else if (!process.env.CONTROL) for (const node of nodes) decant('cluster', 'skew', node.name, '31m');
  const shown = async () => {
    const [one, other] = [await look(first), await look(second)];
    return one.state && other.from && `the first move is ${one.state} at step ${one.step}, and the second came from ${other.from.shards} shards`;
  };
  await sleep(2);
  const before = await shown();
  say(before);
  await start(nodes[2]);
  for (let i = 0; i < 50; i++, await sleep(0.2)) {
    // Reads ask two replicas, so this makes sure that one of them is the node.
    if (i === 15) await kill(nodes[0]);
    const after = await shown();
    promise(!after || after === before, `after the node's return ${after}`);
  }
});
