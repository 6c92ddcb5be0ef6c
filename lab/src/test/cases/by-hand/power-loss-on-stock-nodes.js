// As power-loss-undoes-compaction, on stock nodes, which lack the patch that syncs the last record of a compaction's log. Needs root.
// SYNC=1 has the file system sync every write to the SSTables' folders, as docs/storage.md advises.
// expected to fail
// cluster: --sites 1 --nodes 3 --servers 1 --movers 1 --shared-ring --node-heap 384 --frugal
'use strict';
const {execFileSync, of, east, range, noise, until, listens, table, batch, write, promise, probe} = require('../lib');
const {xfs, launch, install, untilInputsAreDeleted, cutPower} = require('../lib-power');
const {makeStock, nodetoolOf} = require('../lib-stock-ring');

probe('power-loss-on-stock-nodes', async () => {
  await makeStock('hot');
  const nodes = of('storage'), tools = await Promise.all(nodes.map(nodetoolOf)), path = await table('t', 'hot', 4), keys = range(200).map(i => `k${i}`);
  await write(path, 'put', keys, () => ({x: noise(200)}));
  const syncEveryWrite = () => nodes.forEach(p => execFileSync('chattr', ['-R', '+S', `${p.dataDir}/data`]));
  await install(nodes, xfs, process.env.SYNC ? syncEveryWrite : undefined); // Its stop flushes the rows into one file.
  await untilInputsAreDeleted(nodes, () => tools.forEach(nodetool => nodetool('compact', 'decant_hot').catch(() => {})));
  await write(path, 'put', ['other'], () => ({x: noise(20000)})); // Any client's write commits the file system's journal.
  await launch(await cutPower([east.site]));
  // A stock node may refuse to start on a commit log that the loss of power tore.
  await until(240, 'no quorum came back', async () => (await Promise.all(nodes.map(listens))).filter(Boolean).length >= 2);
  let results;
  await until(90, 'reads fail', async () => (results = (await batch(east, path, 'get', keys)).json.results)?.every(r => r.status < 500));
  const lost = results.filter(r => r.status !== 200).length;
  promise(lost === 0, `${lost} of ${keys.length} documents are gone after a loss of power`);
});
