// cluster: --sites 2 --nodes 3 --servers 1 --movers 1 --shared-ring --catalog-ring --node-heap 384 --frugal
// The promise: no purge takes an acknowledged write that some disk still holds.
// West's writes reach one node of east, which is then down. West loses its disks, and the table is moved by the quorums that are left.
'use strict';
const {of, east, west, sleep, range, call, until, table, write, kill, start, promise, probe} = require('./lib');
const {within, missing} = require('./lib-returning-node');
const {replace, startAll, hasLogged, traceable} = require('./lib-sites');

probe('a-write-outlives-its-sites-disks', async () => {
  const [holder, ...others] = of('storage', east.site, 'hot'), lost = of('storage', west.site, 'hot'), path = await table('t', 'hot', 4), keys = range(50).map(i => `k${i}`);
  await Promise.all(others.map(kill));
  await write(path, 'put', keys, key => traceable(`only-${key}.`), 50, west);
  await until(60, 'the writes did not reach that node', () => hasLogged(holder, keys.map(key => `only-${key}.`)));
  await sleep(2);
  await Promise.all([holder, ...lost].map(kill));
  await startAll(others);
  await Promise.all(lost.map(replace));
  await startAll(lost, {goOn: true});
  await until(120, 'west does not answer', async () => (await call(west, 'GET', `${path}/docs/k0`)).json.code === 'document-not-found');

  let move;
  await until(120, 'no move', async () => (move = (await call(east, 'POST', `${path}/moves`, {placement: 'cold', retain: '0s'}, {'idempotency-key': 'move'})).json).id);
  const id = move.id, look = async () => move = (await call(east, 'GET', `${path}/moves/${id}`)).json, where = () => `the move is ${move.state}, waiting for ${move.waitingFor}`;
  await until(300, where, async () => (await look()).state === 'purged');
  await start(holder);
  for (const server of [east, west]) {
    await within(60, async () => await missing(path, keys, 60, server) === 0);
    const gone = await missing(path, keys, 60, server);
    promise(gone === 0, `${gone} of ${keys.length} acknowledged documents are missing in ${server.site} after the purge, 60 s after that node's return`);
  }
});
