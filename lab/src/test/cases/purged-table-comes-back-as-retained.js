// cluster: --sites 2 --nodes 3 --servers 1 --movers 1 --shared-ring --node-heap 384 --frugal
// docs/api.md: `GET …/deleted` lists the deleted tables "that are still retained". A catalog node is down while a deleted table is purged and its facts are pruned,
// and for longer than erasures are remembered: all clocks are put forward by an hour. It returns with those facts, and is in every quorum.
'use strict';
const {spawnSync, dir, cluster, of, east, west, sleep, decant, must, range, say, call, until, create, write, kill, start, promise, probe} = require('./lib');

probe('purged-table-comes-back-as-retained', async () => {
  const [first, , away] = of('storage'), path = await create('reviews', 'hot', 4), listed = async (server = east) => (await call(server, 'GET', `${path}/deleted`)).json.tables;
  await write(path, 'put', range(100).map(i => `k${i}`), () => ({v: 1}));
  must((await call(east, 'DELETE', `${path}?retain=15s`)).status === 202, 'the deletion was refused');
  for (const server of [east, west]) await until(30, 'it was not deleted', async () => (await call(server, 'GET', path)).status === 404);
  await sleep(3);
  await kill(away);
  await until(120, 'the retention did not end', async () => (await listed())?.length === 0);
  await create('reviews', 'hot', 4);
  await until(60, 'the move was refused', async () => (await call(east, 'POST', `${path}/moves`, {shards: 8, retain: '0s'})).status === 202);
  await until(180, 'the move did not end', async () => (await call(east, 'GET', path)).json.move?.state === 'purged');
  await sleep(30);
  cluster().processes.filter(p => p.site).forEach(p => decant('cluster', 'skew', p.name, '1h'));
  await until(60, 'every listing failed', listed);
  await sleep(15);
  must((await listed()).length === 0, 'it is listed before the node is back');
  await start(away);
  await kill(first); // So that every quorum has the node that was away.
  const seen = [];
  let exported;
  for (const end = Date.now() + 120e3; Date.now() < end; await sleep(2)) {
    const tables = await listed();
    if (!tables) continue;
    seen.push(tables.length > 0);
    if (seen.at(-1) && !exported) {
      say(JSON.stringify(await listed()));
      exported = spawnSync('./decant', ['doc', 'export', 'reviews', '--deleted', '--site', east.site, '--dir', dir], {encoding: 'utf8'});
    }
  }
  say(seen.map(Number).join(''));
  must(seen.length, 'every listing failed');
  promise(!seen.includes(true), `the purged table was listed as retained in ${seen.filter(Boolean).length} of ${seen.length} looks over 120 s${seen.at(-1) ? ', and still is' : ''}. `
    + `Its export exits with ${exported?.status}, and has ${exported?.stdout.split('\n').filter(Boolean).length} of 100 documents`);
});
