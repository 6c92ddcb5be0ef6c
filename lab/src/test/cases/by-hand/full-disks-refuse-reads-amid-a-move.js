// Promises S6 and B8: a node whose disk is full refuses writes and serves reads, and a table stays live while it moves.
// Two of the hot ring's three disks are full, and the operator moves a table to the cold ring, which has room. The move is held, to stand for a long copy.
// Puts get 503, as they must. But from then on each key that was put gives 503 for gets too, and so does a scan.
// Cause: the failed put has reached the mirror's quorum (LiveSet.java:127). A read finds it there, and answers only once it has written it to the primary
// too (LiveSet.java:179-186), which is full. The way round a failed write-back covers only the replicas of one storage (QuorumRows.java:246).
// CONTROL=1 orders no move.
// needs: mount
// cluster: --sites 1 --nodes 3 --servers 1 --movers 1 --node-heap 256 --frugal
'use strict';
const {fs, execFileSync, of, east, sleep, must, range, dead, say, call, until, table, write, kill, start, promise, probe} = require('../lib');
const sh = (script, ...args) => execFileSync('sh', ['-ec', script, 'sh', ...args]);
/** Leaves 24 MiB, so that the node refuses rows of tables, and no write of its own fails. */
const fill = node => sh('fallocate -l "$2" "$1/filler"', node.dataDir, String((it => it.bavail * it.bsize)(fs.statfsSync(node.dataDir)) - (24 << 20)));

probe('full-disks-refuse-reads-amid-a-move', async () => {
  const nodes = of('storage', east.site, 'hot').slice(0, 2), keys = range(50).map(i => `k${i}`);
  for (const node of nodes) {
    await kill(node);
    sh('mv "$1" "$1.was"; mkdir "$1"; mount -t tmpfs -o size=150m tmpfs "$1"; cp -a "$1.was/." "$1"; rm -r "$1.was"', node.dataDir);
    await start(node);
  }
  await until(120, 'the server did not return', async () => (await call(east, 'GET', '/v1/tables')).status === 200);
  const path = await table('kept', 'hot', 4);
  await write(path, 'put', keys, () => ({v: 1}));
  await sleep(2);
  nodes.forEach(fill);
  await sleep(3);
  if (!process.env.CONTROL) {
    const order = await call(east, 'POST', `${path}/moves`, {placement: 'cold', hold: true});
    must(order.status === 202, `the move got ${order.text}`);
    await until(40, 'no mirror', async () => ['copied', 'consistent'].includes((await call(east, 'GET', path)).json.move?.state));
  }
  const puts = [];
  for (const key of keys.slice(0, 20)) puts.push((await call(east, 'PUT', `${path}/docs/${key}`, {v: 2})).status);
  say(`20 puts gave ${[...new Set(puts)]}`);
  let failed = [], scan;
  for (const round of range(3)) {
    failed = (await Promise.all(keys.map(key => call(east, 'GET', `${path}/docs/${key}`)))).filter(it => it.status !== 200);
    scan = await call(east, 'GET', `${path}/docs?limit=1000`);
    say(`round ${round}: ${failed.length} of 50 gets fail, and a scan gives ${scan.status}`, failed[0]?.json.detail ?? '');
    if (!failed.length && scan.status === 200) break;
    await sleep(4);
  }
  must(!dead().length, `${dead()} has ended`);
  promise(!failed.length && scan.status === 200, `with two full disks and all nodes up, ${failed.length} of 50 acknowledged documents give ${failed[0]?.status}, and a scan gives ${scan.status}`);
});
