// Shared by the cases about a node whose data and run.dir are put back together. Not a case itself.
'use strict';
const {fs, crypto, execFileSync, dir, of, sleep, decant, range, until, table, write, start, kill, listens, promise} = require('./lib'), {within, missing} = require('./lib-returning-node');

/** The node's third marker, which is in the machine's memory. */
function memoryOf(node) {
  const properties = fs.readFileSync(`${dir}/conf/${node.name}/node.properties`, 'utf8'), get = key => properties.match(`(?:^|\n)${key}=(.*)`)[1];
  return `/dev/shm/decant-${crypto.createHash('sha256').update(`${get('name')} ${get('run.dir')}`).digest('hex')}`;
}

/**
 * Older volumes are mounted (links stand in for that), with no reboot. The only other node that has the 200 documents is dead.
 * `witnessed`: whether the third node has seen the later disk. `newContainer`: whether the node comes back with a /dev/shm of its own.
 */
async function mountOldVolumes({witnessed, newContainer}) {
  const [first, second, third] = of('storage', undefined, 'hot'), folders = [first.dataDir, `${dir}/run/${first.name}`];
  const path = await table('kept', 'hot', 4), keys = range(200).map(i => `k${i}`);
  if (!witnessed) await kill(third);
  await kill(first);
  folders.forEach(folder => execFileSync('cp', ['-a', folder, `${folder}.old`]));
  // The copy's files have later change times than its last beat, which a volume's would not.
  for (const pulse of folders.map(folder => `${folder}.old/pulse`)) {
    const beat = fs.readFileSync(pulse);
    beat.writeBigInt64BE(BigInt(Date.now() + 3600e3), 24);
    fs.writeFileSync(pulse, beat);
  }
  await start(first);
  await sleep(3); // until each peer that runs has heard of the later disk
  await kill(third);
  await write(path, 'put', keys, () => ({v: 1}), 50);
  await kill(first);
  await kill(second); // so that no hint brings the documents to the others
  for (const folder of folders) {
    fs.rmSync(folder, {recursive: true});
    fs.symlinkSync(`${folder}.old`, folder);
  }
  if (newContainer) fs.rmSync(memoryOf(first), {force: true});
  await start(third);
  decant('cluster', 'start', first.name);
  const early = await within(60, () => listens(first)) && await missing(path, keys, 90);
  promise(!early, `${early} of 200 acknowledged documents are 404: the node voted at once`);
  await start(second);
  await until(300, 'the node did not come back', () => listens(first));
  promise(await missing(path, keys, 90) === 0, 'documents are missing');
}
module.exports = {memoryOf, mountOldVolumes};
