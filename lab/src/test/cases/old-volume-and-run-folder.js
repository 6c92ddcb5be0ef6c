// cluster: --sites 1 --nodes 3 --servers 1 --movers 1 --shared-ring --node-heap 384 --frugal
// "A node that comes back with an old disk catches up before it votes." A node's data and its run.dir are both put back, by mounting older volumes
// (links stand in for that), with no reboot. Everything on the machine says "intact". Only a peer that has seen a later disk knows better.
'use strict';
const {fs, execFileSync, dir, of, sleep, decant, range, until, table, write, start, kill, listens, promise, probe} = require('./lib'), {within, missing} = require('./lib-returning-node');

probe('old-volume-and-run-folder', async () => {
  const [first, second, third] = of('storage', undefined, 'hot'), folders = [first.dataDir, `${dir}/run/${first.name}`];
  await kill(first);
  folders.forEach(folder => execFileSync('cp', ['-a', folder, `${folder}.old`]));
  // The copy's files have later change times than its last beat, which a volume's would not.
  for (const pulse of folders.map(folder => `${folder}.old/pulse`)) {
    const beat = fs.readFileSync(pulse);
    beat.writeBigInt64BE(BigInt(Date.now() + 3600e3), 24);
    fs.writeFileSync(pulse, beat);
  }
  await start(first);
  await sleep(3); // until both peers have heard of the later disk
  const path = await table('kept', 'hot', 4), keys = range(200).map(i => `k${i}`);
  await kill(third);
  await write(path, 'put', keys, () => ({v: 1}), 50);
  await kill(first);
  await kill(second); // so that no hint brings the documents to the others
  for (const folder of folders) {
    fs.rmSync(folder, {recursive: true});
    fs.symlinkSync(`${folder}.old`, folder);
  }
  await start(third);
  decant('cluster', 'start', first.name);
  const early = await within(60, () => listens(first)) && await missing(path, keys, 90);
  promise(!early, `${early} of 200 acknowledged documents are 404: the node voted at once`);
  await start(second);
  await until(300, 'the node did not come back', () => listens(first));
  promise(await missing(path, keys, 90) === 0, 'documents are missing');
});
