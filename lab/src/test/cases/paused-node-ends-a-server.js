// With one node of a replica set paused no request fails, large writes kill nothing, and all that a server holds is bounded.
// Four clients put documents of 1 MiB, one at a time each, and all goes well. One of the site's three nodes is then paused. Its calls stay open for 5 s,
// and must not fill the heap of a server that has a deployment's defaults.
// CONTROL=1 pauses no node.
// cluster: --sites 1 --nodes 3 --servers 1 --movers 1 --shared-ring --node-heap 1024 --frugal=false
'use strict';
const {fs, dir, of, east, sleep, must, range, now, alive, dead, say, call, table, promise, probe} = require('./lib');
const ranOut = p => /OutOfMemoryError/.test(fs.readFileSync(`${dir}/logs/${p.name}.log`, 'utf8'));

probe('paused-node-ends-a-server', async () => {
  const path = await table('large', 'hot', 16), node = of('storage')[2], doc = JSON.stringify({x: 'x'.repeat((1 << 20) - 8)});
  const load = async seconds => {
    const statuses = {}, end = Date.now() + seconds * 1000;
    await Promise.all(range(4).map(async client => {
      for (let i = 0; Date.now() < end && !statuses[0]; i++) {
        const {status} = await call(east, 'PUT', `${path}/docs/k${client}-${i % 20}`, doc);
        statuses[status] = (statuses[status] ?? 0) + 1;
      }
    }));
    return JSON.stringify(statuses);
  };
  say('before:', await load(10));
  must(!dead().length, `${dead()} ended before the pause`);
  if (!process.env.CONTROL) process.kill(now(node).pid, 'SIGSTOP');
  say('then:', await load(15));
  if (alive(node)) process.kill(now(node).pid, 'SIGCONT');
  await sleep(2);
  promise(!dead().length, `one paused node has ended ${dead()}${ranOut(east) ? ' with OutOfMemoryError' : ''}`);
});
