// cluster: --sites 2 --nodes 3 --servers 1 --movers 1 --shared-ring --catalog-ring --delay 10ms --node-heap 384 --frugal
// Two eastern nodes are down while the west acknowledges writes, which reach the third. The west is then lost, the two come back,
// and the operator follows "A lost site": retire, and repair. The repair must spread what the remaining site has (R11, R1, note on X1).
// CONTROL=1: only one eastern node is down. WAIT=N rests N seconds, not 5, before it reads.
'use strict';
const {cluster, of, east, west, sleep, decant, must, range, say, call, until, table, batch, write, kill, start, promise, probe} = require('./lib');
probe('repair-after-retirement-skips-one-replica', async () => {
  const [, lost] = cluster().sites, nodes = of('storage', east.site, 'hot');
  const paths = await Promise.all(range(6).map(() => table('t', 'hot', 4)));
  const keys = range(100).map(i => `k${i}`), away = process.env.CONTROL ? nodes.slice(2) : nodes.slice(1);
  for (const path of paths) await write(path, 'put', keys, () => ({v: 'old'}));
  decant('repair', 'start', '--wait');
  await Promise.all(away.map(kill));
  await until(90, 'not seen as down', async () => (await call(west, 'GET', '/v1/nodes')).json.nodes?.filter(n => n.state === 'down').length === away.length);
  await sleep(15);
  for (const path of paths) await write(path, 'put', keys, () => ({v: 'new'}), 50, west);
  await sleep(3);
  await Promise.all(cluster().processes.filter(p => p.site === lost).map(kill));
  say('the west is lost');
  await Promise.all(away.map(p => start(p)));
  await until(120, 'the east does not serve', async () => (await call(east, 'GET', '/readyz')).status === 200 && (await call(east, 'GET', '/v1/sites')).status === 200);
  await sleep(10);
  say(decant('site', 'retire', lost, '--yes'));
  say(decant('repair', 'start', '--wait'));
  await sleep(+process.env.WAIT || 5);
  const stale = async () => { let n = 0;
    for (const path of paths) { let r; await until(90, 'no read', async () => (r = (await batch(east, path, 'get', keys)).json.results)?.every(it => it.status === 200)); n += r.filter(it => it.doc.v !== 'new').length; }
    return n; };
  // One node away at a time. First the one that took the writes, since a read that asks it would mend the others.
  await kill(nodes[0]);
  const without = await stale();
  say(`after the repair, with ${nodes[0].name} down: ${without} of 600 are stale`);
  await start(nodes[0]); await sleep(15); await kill(nodes[1]);
  const withIt = await stale();
  say(`with ${nodes[1].name} down instead: ${withIt} of 600 are stale`);
  must(withIt === 0, 'the writes had not reached the east');
  promise(without === 0, `the repair was done, but ${without} of 600 acknowledged writes that the east had on disk were not readable`);
});
