// A server's connections share one budget for unsent calls, and the one to a paused node may fill four fifths of it. Those to the two
// healthy replicas may then hold only a few MB each, though the server admits 32 MB of bodies. Their calls are refused, small ones too.
// With one of three replicas paused, no request may fail. CONTROL=1 leaves the pause out. BATCHES=1 sends batches of 1,000 documents of 2 kB instead.
// cluster: --sites 1 --nodes 3 --servers 1 --movers 1 --shared-ring --node-heap 512 --frugal=false
'use strict';
const {east, of, now, alive, dead, must, range, say, sleep, call, table, nameOf, promise, probe} = require('../lib');
const {CONTROL, BATCHES, CLIENTS = BATCHES ? 16 : 24, BYTES = 1e6, SECONDS = 15} = process.env;
probe('a-paused-node-fails-requests-beside-large-puts', async () => {
  const [large, small] = await Promise.all([table('large', 'hot', 4), table('small', 'hot', 4)]), text = JSON.stringify({a: 'x'.repeat(+BYTES)}), [node] = of('storage');
  must((await call(east, 'PUT', `${small}/docs/k`, {})).status === 200, 'no put');
  async function load(name, seconds) {
    const counts = {}, whys = new Set(), end = Date.now() + seconds * 1000;
    const client = async (kind, ...request) => {
      while (Date.now() < end) {
        const {status, json} = await call(east, ...request);
        counts[`${kind} ${status}`] = (counts[`${kind} ${status}`] ?? 0) + 1;
        for (const op of json.results ?? []) if (op.status !== 200) { counts[`op ${op.status}`] = (counts[`op ${op.status}`] ?? 0) + 1; whys.add(op.detail); }
        if (status !== 200) whys.add(json.detail);
        await sleep(status === 200 ? 0.01 : 0.2);
      }
    };
    const batch = i => JSON.stringify({ops: range(1000).map(j => ({op: 'put', table: nameOf(large), key: `${i}-${j}`, doc: {a: 'x'.repeat(2000)}}))});
    await Promise.all([...range(+CLIENTS).map(i => BATCHES ? client('batch', 'POST', '/v1/batch', batch(i)) : client('large put', 'PUT', `${large}/docs/${i}`, text)),
      ...range(4).flatMap(i => [client('small get', 'GET', `${small}/docs/k`), client('small put', 'PUT', `${small}/docs/${i}`, {i})])]);
    say(name, JSON.stringify(counts), [...whys].slice(0, 3).join('\n'));
    return Object.entries(counts).filter(([what]) => !/ (200|429)$/.test(what)).map(([what, n]) => `${n} x ${what}`);
  }
  await load('warming up', 8);
  must(!(await load('calm', 8)).length, 'requests failed without a fault');
  if (!CONTROL && alive(node)) process.kill(now(node).pid, 'SIGSTOP');
  const failed = await load(CONTROL ? 'still calm' : `${node.name} is paused`, +SECONDS);
  if (alive(node)) process.kill(now(node).pid, 'SIGCONT');
  must(!dead().length, `${dead()} ended`);
  promise(!failed.length, `with one of three replicas paused, requests failed: ${failed.join(', ')}`);
});
