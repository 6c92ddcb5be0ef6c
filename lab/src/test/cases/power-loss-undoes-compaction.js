// Promise: an acknowledged write is never lost, and a loss of power is "survived, on any number of nodes at once".
// Unless it is patched, Cassandra's FileUtils.write syncs before it flushes its buffer, so the last record of a compaction's log, COMMIT, is not synced when the inputs are deleted.
// On XFS a loss of power then drops that record, the start deletes the outputs too, and the rows are gone. A purge has all replicas compact at once. Needs root.
// On ext4 the unsynced COMMIT turns into zeros instead: Cassandra refuses the log, and three sound disks count as damaged, so the site waits for the others.
// needs: loop xfs perl strace
// cluster: --sites 1 --nodes 3 --servers 1 --movers 1 --shared-ring --node-heap 384 --frugal
'use strict';
const {of, east, must, range, say, noise, call, until, table, batch, write, promise, probe} = require('./lib');
const {xfs, log, launch, allListen, install, untilInputsAreDeleted, cutPower} = require('./lib-power');

probe('power-loss-undoes-compaction', async () => {
  const nodes = of('storage'), kept = await table('kept', 'hot', 4), purged = await table('purged', 'hot', 4), keys = range(200).map(i => `k${i}`);
  const found = async () => { let results; await until(90, 'reads fail', async () => (results = (await batch(east, kept, 'get', keys)).json.results)?.every(r => r.status < 500));
    return results.filter(r => r.status === 200).length; };
  await write(kept, 'put', keys, () => ({x: noise(200)}));
  await write(purged, 'put', keys, () => ({x: noise(4000)}), 50);
  await install(nodes, xfs); // Its stop flushes both tables into one file.
  must(await found() === keys.length, 'the documents are not there');
  await untilInputsAreDeleted(nodes, () => call(east, 'DELETE', `${purged}?retain=0s`));
  await write(kept, 'put', ['other'], () => ({x: noise(20000)})); // Any client's write commits the file system's journal.
  const processes = await cutPower([east.site]), skip = nodes.map(p => log(p).length);
  await launch(processes);
  must(await allListen(nodes, 240), 'the nodes did not come back');
  const left = await found();
  say(`the disks were ${nodes.map((p, i) => [...log(p).slice(skip[i]).matchAll(/The disk is (\w+)/g)].at(-1)?.[1])}`);
  promise(left === keys.length, `${keys.length - left} of ${keys.length} documents of a table that nobody touched are gone from all three replicas after a loss of power`);
});
