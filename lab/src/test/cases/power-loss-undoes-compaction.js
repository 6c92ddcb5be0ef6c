// Promise: a loss of power is survived, on any number of nodes at once. Here it comes just after a compaction has deleted its input on all three replicas, on XFS.
// needs: loop xfs
// cluster: --sites 1 --nodes 3 --servers 1 --movers 1 --shared-ring --node-heap 384 --frugal
'use strict';
const {fs, of, east, must, range, noise, call, table, write, promise, probe} = require('./lib');
const {xfs, launch, allListen, install, cutPower} = require('./lib-power'), {missing} = require('./lib-returning-node'), {tableFiles, setAside} = require('./lib-own-files');

probe('power-loss-undoes-compaction', async () => {
  const nodes = of('storage'), kept = await table('kept', 'hot', 16), purged = await table('purged', 'hot', 16), keys = range(200).map(i => `k${i}`);
  await write(kept, 'put', keys, () => ({x: noise(200)}));
  await write(purged, 'put', keys, () => ({x: noise(4000)}), 50);
  await install(nodes, xfs); // Its start puts both tables into one file in each replica.
  must(await missing(kept, keys, 90) === 0, 'the documents are not there');
  const inputs = nodes.flatMap(p => tableFiles(p, /\.sst$/)).filter(file => fs.statSync(file).size > 100e3);
  must(inputs.length >= nodes.length, 'no shared file on each node');
  const deleted = Promise.all(inputs.map(file => new Promise(done => fs.watch(file, {persistent: false}, () => fs.existsSync(file) || done()))));
  await call(east, 'DELETE', `${purged}?retain=0s`);
  must(await Promise.race([deleted, new Promise(done => setTimeout(done, 150e3))]), 'the files were not rewritten');
  await write(kept, 'put', ['other'], () => ({x: noise(20000)})); // Any client's write commits the file system's journal.
  await launch(await cutPower([east.site]));
  must(await allListen(nodes, 240), 'the nodes did not come back');
  const lost = await missing(kept, keys, 90);
  must(lost !== undefined, 'reads fail');
  promise(lost === 0, `${lost} of ${keys.length} documents of a table that nobody touched are gone after a loss of power`);
  promise(!nodes.some(setAside), 'a sound disk was taken for a damaged one');
});
