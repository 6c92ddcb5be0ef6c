// cluster: --sites 2 --nodes 1 --servers 1 --movers 1 --catalog-ring --node-heap 384 --frugal
// The promise: no purge takes an acknowledged write that some disk still holds (B1, B14, M8).
// Both sites' sources are stopped and copied while a move waits. West then acknowledges 50 documents, and fills its mirror with them.
// The sources are put back to the copies, with a reboot, and the move is cancelled. No client has ever used that mirror.
'use strict';
const {of, east, west, sleep, decant, must, range, alive, call, until, table, write, kill, starting, start, promise, probe} = require('./lib');
const {log, signal, missing} = require('./lib-returning-node');
const {keepDisk, startAll} = require('./lib-sites');

probe('an-old-disk-keeps-its-fill-marks', async () => {
  const both = ring => [west, east].map(server => of('storage', server.site, ring)[0]), sources = both('hot'), [mirror, distantMirror] = both('cold');
  const [mover] = of('mover', west.site), path = await table('marked', 'hot', 2), keys = range(50).map(i => `k${i}`);
  let id, move;
  const look = async () => move = (await call(west, 'GET', `${path}/moves/${id}`)).json, where = () => `the move is ${move.state}, waiting for ${move.waitingFor}`;
  const order = (to, body) => until(60, `no answer to ${to}`, async () => id = (await call(east, 'POST', to, body, {'idempotency-key': to})).json.id);
  // The dead destination stands in for a large table: the fill has begun, and has not yet read these keys.
  await sleep(5);
  await Promise.all([mirror, distantMirror].map(kill));
  await order(`${path}/moves`, {placement: 'cold', retain: '0s'});
  await until(60, where, async () => (await look()).state === 'created');
  await sleep(12);
  sources.forEach(node => signal(node, 'SIGTERM'));
  await until(120, 'they do not stop', () => !sources.some(alive));
  await sleep(1);
  const putBacks = sources.map(keepDisk);
  await startAll(sources);
  await write(path, 'put', keys, () => ({v: 1}), 50, west);
  await start(mirror);
  await until(180, 'west did not fill', () => /"pass-done".*verify/.test(log(mover)));
  await sleep(5);
  await Promise.all([...sources, mover].map(kill));
  putBacks.forEach(putBack => putBack());
  await startAll(sources);
  must(await missing(path, keys, 90, west) === keys.length, 'the mirror has not the last copy');

  await order(`${path}/moves/${id}/cancel`);
  decant(...starting(mover));
  await start(distantMirror);
  await until(180, where, async () => (await look()).state === 'purged');
  await sleep(10);
  for (const server of [west, east]) {
    const gone = await missing(path, keys, 60, server);
    promise(gone === 0, `${gone} of 50 acknowledged documents went with the cancelled mirror, in ${server.site}`);
  }
});
