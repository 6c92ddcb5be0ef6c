// cluster: --sites 2 --nodes 3 --servers 1 --movers 1 --shared-ring --node-heap 384 --frugal
// The promise: no purge takes an acknowledged write that some disk still holds.
// West's writes reach one node of east, which is then down. West loses its disks, and the table is moved by the quorums that are left.
'use strict';
const {fs, dir, of, east, west, sleep, decant, range, say, call, until, table, write, kill, listens, start, promise, probe} = require('../lib');
const {log, files, missing} = require('../lib-returning-node');

probe('a-write-outlives-its-sites-disks', async () => {
  const [holder, ...others] = of('storage'), lost = of('storage', west.site), path = await table('t', 'hot', 4), keys = range(50).map(i => `k${i}`);
  await Promise.all(others.map(kill));
  // Or west might send its writes by way of a dead node.
  await until(120, 'they are not taken for down', () => lost.every(node => others.every(it => log(node).match(new RegExp(`${it.cql.split(':')[0]}:\\d+ is now (UP|DOWN)`, 'g'))?.pop().endsWith('DOWN'))));
  await write(path, 'put', keys, key => ({v: `only-${key}.`}), 50, west);
  await until(60, 'the writes did not reach that node', () => {
    const held = files(`${holder.dataDir}/commitlog`, /\.log$/).map(file => fs.readFileSync(file));
    return keys.every(key => held.some(bytes => bytes.includes(`only-${key}.`)));
  });
  await sleep(2);
  await Promise.all([holder, ...lost].map(kill));
  for (const node of others) await start(node);
  for (const node of lost) {
    fs.rmSync(node.dataDir, {recursive: true});
    decant('cluster', 'start', node.name);
  }
  for (const node of lost) await until(600, `${node.name} did not come back`, () => { fs.writeFileSync(`${dir}/run/${node.name}/go-on`, ''); return listens(node); });
  await until(120, 'west does not answer', async () => (await call(west, 'GET', `${path}/docs/k0`)).json.code === 'document-not-found');

  let move;
  await until(120, 'no move', async () => (move = (await call(east, 'POST', `${path}/moves`, {placement: 'cold', retain: '0s'}, {'idempotency-key': 'move'})).json).id);
  const id = move.id, look = async () => move = (await call(east, 'GET', `${path}/moves/${id}`)).json, where = () => `the move is ${move.state}, waiting for ${move.waitingFor}`;
  await until(300, where, async () => (await look()).state === 'purged' || move.waitingFor?.includes('every replica'));
  say(where());
  await start(holder);
  await until(300, where, async () => (await look()).state === 'purged');
  for (const server of [east, west]) {
    const gone = await missing(path, keys, 60, server);
    promise(gone === 0, `${gone} of ${keys.length} acknowledged documents are missing in ${server.site} after the purge`);
  }
});
