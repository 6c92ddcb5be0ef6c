// Table b is stored only in us-east. us-west is cut off, acknowledges 20 writes to table c, is retired, and comes back.
// It can never scan b again. Its backup must say so, and save c all the same.
// CONTROL=1 stores b in every site.
// cluster: --sites 2 --nodes 1 --servers 1 --movers 1 --shared-ring --node-heap 256 --frugal
const {dir, east, west, decant, command, range, say, call, until, create, write, sleep, documents, promise, probe} = require('./lib');
probe('a-table-elsewhere-stops-a-retired-sites-backup', async () => {
  decant('placement', 'add', 'east-only', '--ring', 'hot', '--sites', east.site);
  await sleep(4);
  for (const name of 'abc') await write(await create(name, name === 'b' && !process.env.CONTROL ? 'east-only' : 'hot'), 'put', ['old'], () => ({}));
  decant('cluster', 'cut', west.site);
  await write('/v1/tables/c', 'put', range(20).map(i => `last${i}`), () => ({}), 500, west);
  decant('site', 'retire', west.site, '--yes', '--timeout', '3m');
  decant('cluster', 'heal');
  await until(90, 'it has not heard', async () => (await call(west, 'GET', '/readyz')).status !== 200);
  await sleep(10);
  const backup = await command(['backup', `${dir}/backup`, '--site', west.site]);
  say(`backup: exit ${backup.exit}, ${backup.said}`);
  promise(backup.exit === (process.env.CONTROL ? 0 : 5), `the backup ended with ${backup.exit}`);
  const restore = await command(['restore', `${dir}/backup`, '--table', 'c', '--as', 'c-recovered']);
  promise(restore.exit === 0 && Object.keys(await documents('/v1/tables/c-recovered')).length === 21, `the retired site's 20 last writes were not saved: ${restore.said}`);
});
