// cluster: --sites 2 --nodes 1 --servers 1 --movers 1 --catalog-ring --node-heap 384 --frugal
// The promise: a move serves no stale read. A target that may have lost rows is not promoted while its intact source is away.
// West's target is stopped and copied during a held move, takes 50 documents with the source, and is put back with a reboot. The source is down at the promotion.
// CONTROL=1 takes the copy after a kill.
'use strict';
const {of, east, west, sleep, range, alive, say, call, until, table, write, kill, start, promise, probe} = require('./lib');
const {signal, within, missing} = require('./lib-returning-node');
const {keepDisk, startAll} = require('./lib-sites');

probe('an-old-target-is-promoted', async () => {
  const [source] = of('storage', west.site, 'hot'), [target] = of('storage', west.site, 'cold'), others = ['hot', 'cold'].map(ring => of('storage', east.site, ring)[0]);
  const path = await table('kept', 'hot', 2), keys = range(50).map(i => `k${i}`);
  const {id} = (await call(east, 'POST', `${path}/moves`, {placement: 'cold', hold: true})).json, look = async () => (await call(west, 'GET', `${path}/moves/${id}`)).json;
  await until(120, 'not consistent', async () => (await look()).state === 'consistent');
  await Promise.all(others.map(kill));
  signal(target, process.env.CONTROL ? 'SIGKILL' : 'SIGTERM');
  await until(120, 'it does not stop', () => !alive(target));
  await sleep(3);
  const putBack = keepDisk(target);
  await start(target);
  await write(path, 'put', keys, () => ({v: 1}), 50, west);
  await Promise.all([source, target].map(kill));
  putBack();
  await startAll([...others, target]);
  say('promote', (await call(west, 'POST', `${path}/moves/${id}/promote`)).status);
  const stale = await missing(path, keys, 60, west), move = await look();
  say('with the source down, west lacks', stale, move.state, move.waitingFor);
  await start(source);
  await within(20, async () => await missing(path, keys, 20, west) === 0);
  say('with the source back, west lacks', await missing(path, keys, 20, west), (await look()).state);
  promise(!stale, `${stale} of 50 acknowledged documents were 404 after the promotion`);
});
