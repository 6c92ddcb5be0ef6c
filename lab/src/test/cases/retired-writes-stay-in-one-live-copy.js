// cluster: --sites 2 --nodes 1 --servers 1 --movers 1 --delay 10ms --node-heap 384 --frugal
// R3, R11. Moves are held at consistent. The hot ring lags, so the west's last writes reach only the east's cold copy. The west is lost and retired,
// the agreement passes the writes, and a repair says done. Only then are the moves ended on their hot copy, by a cancel or a promotion:
//   up:   with every node up, and read at once
//   down: while the cold ring is down
//   control: as down, but written before the lag
// Nothing is read earlier, as a read mends its key.
'use strict';
const {of, cluster, east, west, table, write, batch, range, kill, start, call, until, decant, sleep, say, promise, must, probe} = require('./lib');
probe('retired-writes-stay-in-one-live-copy', async () => {
  const lost = west.site, keys = range(100).map(i => `k${i}`), cold = of('storage', east.site, 'cold')[0];
  const all = await Promise.all(['up', 'down', 'control'].flatMap(when => ['cancel', 'promote'].map(async verb =>
    ({when, verb, path: await table(`${when}-${verb}`, verb === 'cancel' ? 'hot' : 'cold', 4)}))));
  const move = async (it, server = east) => (await call(server, 'GET', `${it.path}/moves/${it.id}`)).json;
  for (const it of all) {
    await write(it.path, 'put', keys, () => ({v: 'old'}));
    it.id = (await call(east, 'POST', `${it.path}/moves`, {placement: it.verb === 'cancel' ? 'cold' : 'hot', hold: true, retain: '1h'})).json.id;
  }
  for (const it of all) for (const server of [east, west]) await until(120, 'not consistent', async () => (await move(it, server)).state === 'consistent');
  const update = async which => { for (const it of all.filter(which)) await write(it.path, 'put', keys, () => ({v: 'new'}), 50, west); };
  await update(it => it.when === 'control');
  await sleep(3);
  decant('cluster', 'lag', 'hot', '10m');
  await update(it => it.when !== 'control');
  const written = new Date();
  await sleep(2);
  decant('cluster', 'cut', lost);
  await Promise.all(cluster().processes.filter(p => p.site === lost).map(kill));
  decant('site', 'retire', lost, '--yes');
  say('retired');
  await until(120, 'no agreement', async () => (await call(east, 'GET', '/v1/status')).json.placements.every(it => Object.entries(it).some(([k, v]) => /agree|upTo/i.test(k) && new Date(v) > written)));
  say('the agreement has passed the writes;', decant('repair', 'start', '--wait').trim());
  const read = async (it, some = keys) => { let r; await until(90, () => `no read of ${it.path}`, async () => (r = (await batch(east, it.path, 'get', some)).json.results)?.every(x => x.status === 200)); return r.filter(x => x.doc.v !== 'new').length; };
  const end = async it => {
    await until(60, `no ${it.verb}`, async () => { const r = await call(east, 'POST', `${it.path}/moves/${it.id}/${it.verb}`); if (r.status >= 300) say(it.path, r.status, r.text); return r.status && r.status < 300; });
  };
  for (const it of all.filter(it => it.when === 'up')) {
    await end(it);
    it.stale = 0;
    for (const key of keys) { it.stale += await read(it, [key]); await sleep(0.03); }
    say(`${it.verb}, every node up: ${it.stale} of 100 stale (${(await move(it)).state})`);
  }
  await kill(cold);
  const rest = all.filter(it => it.when !== 'up');
  await Promise.all(rest.map(async it => { await end(it); it.stale = await read(it); say(`${it.when} ${it.verb}: ${it.stale} of 100 stale (${(await move(it)).state})`); }));
  await start(cold);
  await sleep(20);
  for (const it of rest) say(`20 s after the cold ring is back, ${it.when} ${it.verb}: ${await read(it)} stale (${(await move(it)).state})`);
  must(all.every(it => it.when !== 'control' || !it.stale), 'the control failed');
  promise(all.every(it => !it.stale), `stale of 100 after the agreement and a repair: ${all.filter(it => it.stale).map(it => `${it.when} ${it.verb} ${it.stale}`).join(', ')}`);
});
