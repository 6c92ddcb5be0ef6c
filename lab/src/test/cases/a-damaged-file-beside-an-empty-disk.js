// cluster: --sites 2 --nodes 3 --shared-ring --catalog-ring --servers 1 --movers 1 --node-heap 256 --frugal
// In a cut, with one node dead, two nodes acknowledge writes. One then loses its disk, and the other gets a changed byte in each
// MANIFEST, which holds no rows. The emptied node and the one that was dead must not answer before the third has given back its rows.
'use strict';
const {fs, of, east, until, table, decant, sleep, range, noise, write, batch, kill, start, command, starting, promise, probe} = require('./lib');

probe('a-damaged-file-beside-an-empty-disk', async () => {
  const path = await table('t'), [damaged, emptied, absent] = of('storage', east.site, 'hot'), old = range(2000).map(i => `old-${i}`), keys = range(60000).map(i => `new-${i}`);
  await write(path, 'put', old, () => ({text: noise(400)}));
  // A start moves the write-ahead log's rows into a file.
  await kill(damaged);
  await start(damaged);
  await kill(absent);
  decant('cluster', 'cut', east.site);
  const cutAt = Date.now();
  await write(path, 'put', keys, key => ({key}));
  await Promise.all([damaged, emptied].map(kill));
  fs.rmSync(emptied.dataDir, {recursive: true});
  for (const name of fs.readdirSync(`${damaged.dataDir}/replicas`, {recursive: true}).filter(it => it.includes('MANIFEST'))) {
    const file = `${damaged.dataDir}/replicas/${name}`, bytes = fs.readFileSync(file);
    bytes[bytes.length >> 1] ^= 0x55;
    fs.writeFileSync(file, bytes);
  }
  // Longer than the network keeps bytes.
  await sleep(35);
  decant('cluster', 'heal');
  await Promise.all([damaged, emptied, absent].map(node => command(starting(node))));
  const sample = keys.filter((key, i) => i % 1000 === 0);
  let served = 0;
  await until(240, 'the site did not serve again', async () => {
    const results = (await batch(east, path, 'get', sample)).json.results ?? [], gone = results.filter(it => it.status === 404).length;
    promise(!gone, `${gone} of ${sample.length} acknowledged documents got 404`);
    return results.length && results.every(it => it.status === 200) && ++served > 20;
  });
});
