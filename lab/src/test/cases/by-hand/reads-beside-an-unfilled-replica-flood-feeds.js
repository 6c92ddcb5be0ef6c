// Promises C22 and C11 (API.md: "A move's copy of unchanged rows reports nothing"; api.md: a move repeats only keys written just before or during it).
// A node misses a move, and returns while a neighbour is down. Clients only read. The feeds of both sites must not report unchanged, acknowledged keys.
// The unfilled replica seconds the filled one, and is given each row that it lacks.
// CONTROL=1 leaves the neighbour up.
// cluster: --sites 2 --nodes 3 --shared-ring --servers 1 --movers 1 --node-heap 256 --frugal
'use strict';
const {of, east, west, sleep, must, range, say, noise, call, until, create, write, kill, decant, starting, readyz, listens, documents, promise, probe} = require('../lib');
async function drain(server) {
  const keys = new Set();
  for (let empty = 0; empty < 3;) {
    const {status, json} = await call(server, 'GET', '/v1/feeds/f/changes?limit=1000&wait=1s');
    must(status === 200, `the feed got ${status}`);
    empty = json.changes.length ? 0 : empty + 1;
    json.changes.forEach(it => keys.add(it.key));
    if (json.ack) await call(server, 'POST', '/v1/feeds/f/acks', {ack: json.ack});
  }
  return keys.size;
}
probe('reads-beside-an-unfilled-replica-flood-feeds', async () => {
  const [neighbour, , absent] = of('storage'), path = await create('t'), both = [east, west];
  await write(path, 'put', range(12000).map(String), () => ({x: noise(16000)}), 50);
  await until(120, 'no replication', async () => Object.keys(await documents(path, west)).length === 12000);
  await sleep(10);
  for (const server of both) await call(server, 'PUT', '/v1/feeds/f', {tablePrefix: 't'});
  await kill(absent);
  await call(east, 'POST', `${path}/moves`, {placement: 'cold', retain: '0s'});
  await until(200, 'no move', async () => (await call(east, 'GET', path)).json.move?.promotedEverywhere);
  await sleep(5);
  say('after the move the feeds report', await Promise.all(both.map(drain)));
  if (!process.env.CONTROL) await kill(neighbour);
  decant(...starting(absent));
  await until(60, 'no start', () => readyz(absent));
  await until(120, 'no scan', () => documents(path).then(all => Object.keys(all).length === 12000, () => false));
  await until(120, 'no catching up', () => listens(absent));
  const reported = await Promise.all(both.map(drain));
  promise(!reported.some(Boolean), `nobody wrote, but the feeds report ${reported.join(' and ')} of 12000 keys`);
});
