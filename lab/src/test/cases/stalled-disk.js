// Promise: with one storage node of three stopped no request fails, and moves pass it over. Here only the node's disk stops answering (fsfreeze beneath its loop device; needs root),
// while the node can still answer reads with old rows. It must serve again within 180 s of the thaw, and nobody starts it. CONTROL=1 pauses the whole process instead, and is ok.
// needs: loop fsfreeze
// cluster: --sites 1 --nodes 3 --servers 1 --movers 1 --shared-ring --node-heap 384 --frugal
'use strict';
const {of, east, sleep, must, range, say, noise, call, table, promise, probe} = require('./lib');
const {signal, install, stall, ranOutOfMemory, servesAgain} = require('./lib-power');

probe('stalled-disk', async () => {
  const node = of('storage')[+(process.env.NODE ?? 0)];
  await install([node]);
  const path = await table('t', 'hot', 16), moved = await table('m', 'hot', 4);
  for (const i of range(20)) await call(east, 'PUT', `${moved}/docs/k${i}`, {i});
  let counts = {}, n = 0, busy = true, failures, move, state;
  const count = async (kind, ...request) => { const c = counts[kind] ??= {sent: 0, failed: 0}; c.sent++; if ((await call(east, ...request)).status !== 200) c.failed++; };
  const every = async (seconds, send) => { for (; busy; await sleep(seconds)) send(`${path}/docs/${seconds}-${n++ % 50}`); };
  every(0.1, doc => count('put of 20 B', 'PUT', doc, {n}));
  every(0.2, doc => count('put of 20 KB', 'PUT', doc, {x: noise(20000)}).then(() => count('get of 20 KB', 'GET', doc)));
  every(0.5, () => count('scan', 'GET', `${path}/docs?limit=20`));
  await sleep(12);
  must(Object.values(counts).every(c => !c.failed), 'requests fail before the fault');
  if (process.env.CONTROL) signal([node], 'SIGSTOP');
  const thaw = process.env.CONTROL ? () => signal([node], 'SIGCONT') : stall(node);
  try {
    await sleep(20); // Time to notice.
    const seen = counts = {};
    const order = await call(east, 'POST', `${moved}/moves`, {placement: 'cold', retain: '0s'});
    await sleep(70);
    ({move} = (await call(east, 'GET', moved)).json);
    state = (await call(east, 'GET', '/v1/nodes')).json.nodes?.find(it => it.name === node.name).state;
    failures = Object.entries(seen).filter(([, c]) => c.failed).map(([kind, c]) => `${kind} ${c.failed} of ${c.sent}`).join(', ');
    say(JSON.stringify(seen), `the order got ${order.status}`);
  } finally { thaw(); }
  busy = false;
  const isMoved = ['promoted', 'expired', 'dropped', 'purged'].includes(move?.state), isBack = await servesAgain(node, path);
  say(isBack ? 'the node serves again' : 'the node does not serve');
  promise(!failures && isMoved, `from 20 to 90 s after one disk of three stopped, these failed: ${failures || 'none'}. A move of 20 rows is ${move?.state}, and the node is listed as ${state}`);
  promise(!ranOutOfMemory(node), 'the node ran out of memory');
  promise(isBack, 'the node does not serve 180 s after its disk came back');
});
