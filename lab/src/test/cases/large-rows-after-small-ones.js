// cluster: --sites 2 --nodes 1 --servers 1 --movers 1 --shared-ring --node-heap 384 --frugal
// The promise: scans, replication and moves work in bounded pages, whatever the documents' sizes. A long run of the smallest documents is followed
// by the largest, so that whatever was learnt from the first misleads. In a cut, the other site deletes half of the large ones.
'use strict';
const {of, east, west, decant, range, dead, noise, call, until, table, write, promise, probe} = require('./lib');

probe('large-rows-after-small-ones', async () => {
  const path = await table('skewed'), pad = noise(1040000);
  async function scan(server) {
    const found = [];
    for (let cursor = ''; cursor !== null;) {
      const page = await call(server, 'GET', `${path}/docs?limit=1000${cursor && `&cursor=${encodeURIComponent(cursor)}`}`);
      promise(page.status === 200 && page.text.length <= 5 << 20, `a page in ${server.site} got ${page.status}, with ${page.text?.length} bytes`);
      found.push(...page.json.docs.map(({key, doc}) => [key, doc.pad === pad]));
      ({cursor} = page.json);
    }
    return found;
  }
  const expect = async (server, wanted, when) => promise(JSON.stringify(await scan(server)) === JSON.stringify(wanted), `${server.site} has other documents ${when}`);
  await write(path, 'put', range(1000).map(i => `k${i}`), () => ({}));
  const keys = (await scan(east)).map(([key]) => key), all = keys.map((key, i) => [key, i >= 900]), left = all.filter((row, i) => i < 900 || i >= 950);
  decant('repair', 'start', '--wait');

  decant('cluster', 'cut', west.site);
  await write(path, 'put', keys.slice(900), () => ({pad}), 2);
  await expect(east, all, 'in the cut');
  await write(path, 'delete', keys.slice(900, 950), undefined, 50, west);
  decant('cluster', 'heal');
  decant('repair', 'start', '--wait');
  for (const server of [east, west]) await expect(server, left, 'after a repair');

  const {id} = (await call(east, 'POST', `${path}/moves`, {shards: 128, retain: '0s'})).json;
  await until(300, 'the move did not end', async () => (await call(east, 'GET', `${path}/moves/${id}`)).json.state === 'purged');
  for (const server of [east, west]) await expect(server, left, 'after a move to 128 shards');
  const reads = await Promise.all(keys.slice(950).map(key => call(west, 'GET', `${path}/docs/${key}`)));
  promise(reads.every(it => it.text?.includes(pad)), `50 large documents that are read at once give ${[...new Set(reads.map(it => it.status))]}`);
  promise(!dead().length, `${dead()} ended`);
});
