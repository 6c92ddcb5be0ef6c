// cluster: --sites 2 --nodes 3 --servers 1 --movers 1 --catalog-ring --node-heap 384 --frugal
// The promise: no purge takes an acknowledged write that some disk still holds, and a cancel ends with one node of each ring dead.
// West loses its writes, which are left on one replica of east's mirror. That one is down while the move is cancelled and purged. One of the source is dead for good.
'use strict';
const {of, east, west, sleep, must, range, call, until, table, write, kill, start, promise, probe} = require('./lib');
const {within, missing} = require('./lib-returning-node');
const {replace, startAll, hasLogged, traceable} = require('./lib-sites');

probe('a-mirrors-one-replica-has-the-last-copy', async () => {
  const [gone, ...sources] = of('storage', east.site, 'hot'), [holder, ...mirrors] = of('storage', east.site, 'cold');
  const emptied = ['hot', 'cold'].flatMap(ring => of('storage', west.site, ring)), path = await table('t', 'hot', 4), keys = range(50).map(i => `k${i}`);
  let id, move;
  const look = async (server = east) => move = (await call(server, 'GET', `${path}/moves/${id}`)).json, where = () => `the move is ${move.state}, waiting for ${move.waitingFor}`;
  const order = (to, body) => until(120, `no answer to ${to}`, async () => id = (await call(east, 'POST', to, body, {'idempotency-key': to})).json.id);
  await order(`${path}/moves`, {placement: 'cold', hold: true, retain: '0s'});
  for (const server of [east, west]) await until(120, where, async () => (await look(server)).state === 'consistent');
  await Promise.all([gone, ...sources, ...mirrors].map(kill));
  await write(path, 'put', keys, key => traceable(`only-${key}.`), 50, west);
  await until(60, 'the writes did not reach that node', () => hasLogged(holder, keys.map(key => `only-${key}.`)));
  await sleep(2);
  await Promise.all([kill(holder), ...emptied.map(replace)]);
  await startAll([...sources, ...mirrors]);
  await startAll(emptied, {goOn: true});
  for (const server of [east, west]) must(await missing(path, keys, 120, server) === keys.length, 'the mirror has not the last copy');

  await order(`${path}/moves/${id}/cancel`);
  await until(300, where, async () => (await look()).state === 'purged');
  await start(holder);
  for (const server of [east, west]) {
    await within(60, async () => await missing(path, keys, 60, server) === 0);
    const lacking = await missing(path, keys, 60, server);
    promise(lacking === 0, `${lacking} of ${keys.length} acknowledged documents went with the cancelled mirror, in ${server.site}`);
  }
});
