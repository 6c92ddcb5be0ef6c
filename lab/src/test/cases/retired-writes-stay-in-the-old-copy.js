// cluster: --sites 2 --nodes 1 --servers 1 --movers 1 --delay 10ms --node-heap 384 --frugal
// The west's mover dies, so its servers go on writing to both copies of a move that the east has promoted. Its cold ring lags, so its last
// writes reach only the east's old copy. It is lost and retired. The agreement and a repair must not pass over what the east has on disk.
// The control is in the same run: a table whose move is promoted only after those writes.
'use strict';
const {of, cluster, east, west, table, write, batch, range, kill, call, until, decant, sleep, say, promise, must, probe} = require('./lib');
probe('retired-writes-stay-in-the-old-copy', async () => {
  const lost = west.site, keys = range(100).map(i => `k${i}`), [early, late] = await Promise.all(['early', 'late'].map(it => table(it, 'hot', 4))), ids = {};
  const move = async (path, server = east) => (await call(server, 'GET', `${path}/moves/${ids[path]}`)).json;
  for (const path of [early, late]) {
    await write(path, 'put', keys, () => ({v: 'old'}));
    ids[path] = (await call(east, 'POST', `${path}/moves`, {placement: 'cold', hold: true, retain: '60s'})).json.id;
  }
  for (const path of [early, late]) for (const server of [east, west]) await until(120, 'not consistent', async () => (await move(path, server)).state === 'consistent');
  const promote = async path => { await call(east, 'POST', `${path}/moves/${ids[path]}/promote`); await until(60, 'not promoted', async () => (await move(path)).state === 'promoted'); };
  await kill(of('mover', lost)[0]);
  await promote(early);
  await sleep(8);
  decant('cluster', 'lag', 'cold', '10m');
  for (const path of [early, late]) await write(path, 'put', keys, () => ({v: 'new'}), 50, west);
  const written = new Date();
  await sleep(3);
  decant('cluster', 'cut', lost);
  await Promise.all(cluster().processes.filter(p => p.site === lost).map(kill));
  decant('site', 'retire', lost, '--yes');
  say('retired');
  await promote(late);
  await until(120, 'no agreement', async () => (await call(east, 'GET', '/v1/status')).json.placements.every(it => Object.entries(it).some(([k, v]) => /agree|upTo/i.test(k) && new Date(v) > written)));
  say('the agreement has passed the writes;', decant('repair', 'start', '--wait').trim());
  const stale = async path => (await batch(east, path, 'get', keys)).json.results.filter(it => it.doc.v !== 'new').length;
  const [before, control] = [await stale(early), await stale(late)];
  say(`stale of 100: ${before} (${(await move(early)).state}), and ${control} in the control`);
  await until(150, 'not purged', async () => (await move(early)).state === 'purged');
  const after = await stale(early);
  say(`after the purge: ${after}`);
  must(control === 0, 'the control failed');
  promise(before <= after, `after the agreement and a repair ${before} of 100 documents were stale, and changed by themselves when the retention ended`);
});
