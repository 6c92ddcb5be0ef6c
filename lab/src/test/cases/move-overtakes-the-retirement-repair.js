// cluster: --sites 2 --nodes 3 --servers 1 --movers 1 --shared-ring --catalog-ring --delay 10ms --node-heap 384 --frugal
// As repair-after-retirement-skips-one-replica: the west's last writes reach one eastern node, and the west is lost and retired.
// But some tables have a move waiting, which goes on at the retirement and is promoted before the retirement's repair comes to them.
// That repair reads only the new copy. The control is in the same run: tables that do not move.
// BARE=1 leaves out the tables that keep the repair busy, so it is quicker, and may miss the race of journal 1246.
'use strict';
const {cluster, of, east, west, sleep, decant, must, range, say, noise, call, until, create, table, nameOf, batch, write, kill, start, promise, probe} = require('./lib');
probe('move-overtakes-the-retirement-repair', async () => {
  const [, lost] = cluster().sites, nodes = of('storage', east.site, 'hot'), away = nodes.slice(1), keys = range(100).map(i => `k${i}`);
  const six = name => Promise.all(range(6).map(() => table(name, 'hot', 4)));
  const groups = {unmoved: await six('unmoved'), moved: await six('moved'), undone: await six('undone')}, paths = Object.values(groups).flat();
  // Other tables, which come first by name, and keep the repair busy for some seconds.
  if (!process.env.BARE) {
    for (const i of range(8)) await Promise.all(range(32).map(j => create(`a-${i}-${j}`)));
    await write('/v1/tables/a-0-0', 'put', range(2400).map(String), () => ({x: noise(64000)}), 10);
  }
  for (const path of paths) await write(path, 'put', keys, () => ({v: 'old'}));
  decant('repair', 'start', '--wait');
  say('filled');
  await Promise.all(away.map(kill));
  await until(90, 'not seen as down', async () => (await call(west, 'GET', '/v1/nodes')).json.nodes?.filter(n => n.state === 'down').length === away.length);
  await sleep(15);
  for (const path of paths) await write(path, 'put', keys, () => ({v: 'new'}), 50, west);
  const written = new Date();
  await sleep(3);
  await Promise.all(cluster().processes.filter(p => p.site === lost).map(kill));
  say('the west is lost');
  await Promise.all(away.map(p => start(p)));
  await until(120, 'the east does not serve', async () => (await call(east, 'GET', '/readyz')).status === 200 && (await call(east, 'GET', '/v1/sites')).status === 200);
  await sleep(10);
  const ids = {}, move = async path => (await call(east, 'GET', `${path}/moves/${ids[path]}`)).json;
  const all = (group, state, seconds = 120) => Promise.all(group.map(path => until(seconds, `not ${state}`, async () => (await move(path)).state === state)));
  for (const path of [...groups.moved, ...groups.undone]) {
    const ordered = await call(east, 'POST', `${path}/moves`, {placement: 'cold', retain: groups.moved.includes(path) ? '100s' : '1h'});
    must(ids[path] = ordered.json.id, ordered.text);
  }
  decant('site', 'retire', lost, '--yes');
  say('retired');
  await all([...groups.moved, ...groups.undone], 'promoted');
  say('promoted');
  await until(200, 'no agreement', async () => (await call(east, 'GET', '/v1/status')).json.placements.every(it => Object.entries(it).some(([k, v]) => /agree|upTo/i.test(k) && new Date(v) > written)));
  say('the agreement has passed the writes');
  say(decant('repair', 'start', '--wait').trim());
  const stale = async group => { let n = 0;
    for (const path of group) { let r; await until(90, 'no read', async () => (r = (await batch(east, path, 'get', keys)).json.results)?.every(it => it.status === 200)); n += r.filter(it => it.doc.v !== 'new').length; }
    return n; };
  const unmoved = await stale(groups.unmoved), moved = await stale(groups.moved);
  say(`stale of 600, with every node up: unmoved ${unmoved}, moved ${moved} (${(await move(groups.moved[0])).state})`);
  for (const path of groups.undone) must((await call(east, 'POST', `${path}/moves/${ids[path]}/cancel`)).status === 202, 'no rollback');
  for (const path of groups.undone) await until(90, 'not back', async () => { const it = (await call(east, 'GET', path)).json; return it.primary.placement === 'hot' && it.move.state === 'promoted'; });
  await sleep(5);
  say('rolled back;', decant('repair', 'start', ...groups.undone.map(nameOf), '--wait').trim());
  await kill(nodes[0]);
  const without = await stale(groups.undone);
  await start(nodes[0]); await sleep(10); await kill(nodes[1]);
  const withIt = await stale(groups.undone);
  say(`rolled back and repaired, stale of 600: ${without} with ${nodes[0].name} down, ${withIt} with ${nodes[1].name} down`);
  await start(nodes[1]);
  await all(groups.moved, 'purged', 200);
  const later = await stale(groups.moved);
  say(`moved, after the purge of the old copies: ${later} stale`);
  must(unmoved === 0, 'the control failed');
  promise(moved <= later && without <= withIt, `after the agreement and a repair, ${moved} of 600 moved documents were stale (${later} after the purge), and ${without} of 600 rolled back (${withIt} from other nodes)`);
});
