// release: 8daf97dd
// cluster: --sites 2 --nodes 1 --shared-ring --servers 1 --movers 1 --lease 6s --delay 20ms --node-heap 384 --frugal
// `decant upgrade --retire` gives up a site that is only cut off, and the cut heals while tables are still on the old rings. None of
// its writes may reach the other site, its servers must stop, its backup must have them all, and the upgrade must end without it.
// Before that, an old server deletes a table and makes it anew. No new server may go on serving the deleted one.
'use strict';
const {fs, dir, east, west, decant, command, sleep, must, promise, probe, call, until, create, write} = require('./lib');
const {copyOf, upgrade, same, answer, contents, keys} = require('./lib-upgrade');

probe('upgrade-retires-a-site-in-a-cut', async () => {
  const [table, emptied] = await Promise.all([create('table'), create('emptied')]), old = await copyOf(east, 'holder', 8081), last = keys(20);
  const oldInWest = await copyOf(west, 'straggler', 8081);
  for (const path of [table, emptied]) await write(path, 'put', ['before'], key => ({key}));
  const first = upgrade('--dir', dir);
  await first.says(/Still old: holder, straggler$/);
  await first.kill();
  decant('cluster', 'cut', west.site);
  await sleep(2);
  await write(table, 'put', last, key => ({key}), 500, west);

  same((await answer(east, 'GET', `${emptied}/docs/before`)).status, 200, 'a document before its table is deleted');
  must((await answer(old, 'DELETE', `${emptied}?retain=0s`)).status === 202, 'no deletion');
  must((await answer(old, 'PUT', emptied, {placement: 'hot', shards: 1})).status === 202, 'no creation');
  await sleep(11);
  for (const request of [['PUT', `${emptied}/docs/k`, {}], ['GET', `${emptied}/docs/before`], ['GET', emptied]]) same((await call(east, ...request)).status, 503, `${request[0]} ${request[1]} on a new server`);

  same((await answer(east, 'PUT', `${table}/docs/amid`, {})).status, 200, 'a write in the cut');
  same((await answer(west, 'DELETE', `${table}/docs/amid`)).status, 200, 'its deletion beyond the cut');
  const run = upgrade('--dir', dir, '--retire', west.site, '--yes');
  await run.says(/Still old: holder$/);
  await answer(east, 'PUT', `${table}/docs/after`, {});
  // A command reaches every site in spite of a cut, so the west may have been told already.
  const deletion = await call(west, 'DELETE', `${table}/docs/after`);
  promise([200, 503].includes(deletion.status), `a deletion in the retired site got ${deletion.status}`);
  decant('cluster', 'heal');
  // Cassandra hands its hints over every ten seconds, once it has seen the peer again.
  await sleep(30);
  same(Object.keys(await contents(east, table)).sort(), ['after', 'amid', 'before'], 'the keys of the site that remains');
  for (const server of [west, oldInWest]) same((await call(server, 'PUT', `${table}/docs/late`, {})).status, 503, `a write in the retired site, through ${server.url}`);
  oldInWest.signal('SIGTERM');

  const folder = `${dir}/last-writes`, backup = await command(['backup', folder, '--url', west.url]);
  promise(backup.exit === 0, `the retired site's backup ended with ${backup.exit}: ${backup.said}`);
  const saved = fs.readdirSync(folder).filter(file => file.endsWith('.gz')).map(file => require('node:zlib').gunzipSync(fs.readFileSync(`${folder}/${file}`))).join('');
  promise(last.every(key => saved.includes(`"${key}"`)), 'the backup lacks writes that the retired site acknowledged');

  old.signal('SIGTERM');
  await run.succeeds();
  same(Object.keys(await contents(east, table)).sort(), ['after', 'amid', 'before'], 'the keys after the upgrade');
  await until(120, 'the table that was made anew is not ready', async () => (await call(east, 'GET', emptied)).json.primary);
  same(await contents(east, emptied), {}, 'the table that was made anew');
});
