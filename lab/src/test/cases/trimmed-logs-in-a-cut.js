// cluster: --sites 2 --nodes 3 --shared-ring --servers 1 --movers 1 --node-heap 256 --frugal
// needs: mount
// A log is capped at a 64th of its disk. On small disks, both sites of a cut write and delete more than their logs hold, while one
// node is dead. The sites must find all of it unasked, by comparing in full, and the node too.
'use strict';
const {fs, dir, cluster, of, east, west, call, until, table, decant, say, must, range, write, kill, start, documents, promise, probe} = require('./lib');
const {shrink} = require('./lib-own-files');

const KEYS = 6000, keysOf = name => range(KEYS).map(i => `${name}-${i}-`.padEnd(500, 'x'));

probe('trimmed-logs-in-a-cut', async () => {
  await Promise.all(cluster().sites.map(async site => { for (const node of of('storage', site)) await shrink(node, 256); }));
  const path = await table('t', 'hot', 1), [old, fromEast, fromWest] = ['old', 'east', 'west'].map(keysOf), [absent, holder] = of('storage');
  await write(path, 'put', old, () => ({n: 1}));
  const move = (await call(east, 'POST', `${path}/moves`, {shards: 2, retain: '0s'})).json.id;
  await until(300, 'the move did not end', async () => (await call(east, 'GET', `${path}/moves/${move}`)).json.state === 'purged');
  decant('cluster', 'cut', east.site);
  await kill(absent);
  const [deleted, changed] = [old.slice(0, KEYS / 3), old.slice(KEYS / 3, KEYS / 2)];
  await Promise.all([write(path, 'delete', deleted), write(path, 'put', changed, () => ({n: 2}), 500, west)]);
  for (const n of range(6)) await Promise.all([write(path, 'put', fromEast, () => ({n})), write(path, 'put', fromWest, () => ({n}), 500, west)]);
  const expected = Object.fromEntries([[old.slice(KEYS / 2), 1], [changed, 2], [fromEast, 5], [fromWest, 5]].flatMap(([keys, n]) => keys.map(key => [key, n])));
  say('written');
  await start(absent);
  decant('cluster', 'heal');
  const healed = Date.now();
  await until(300, 'the sites were not said to agree', async () => (await call(east, 'GET', '/v1/sites')).json.sites?.every(it => Date.parse(it.replicatedUpTo) > healed));
  say('agreed');
  await kill(holder);
  for (const server of [east, west]) {
    const found = await documents(path, server), wrong = Object.keys({...found, ...expected}).filter(key => found[key]?.n !== expected[key]);
    promise(!wrong.length, `${wrong.length} documents are wrong in ${server.site}, such as ${wrong[0]?.slice(0, 12)}`);
  }
  for (const site of cluster().sites) {
    must(of('storage', site).some(node => fs.readFileSync(`${dir}/logs/${node.name}.log`, 'utf8').includes('shard-compared')), `no node of ${site} had to compare`);
  }
});
