// Shared by the cases about a node whose data folder is put back. Not a case itself.
'use strict';
const {fs, execFileSync, of, sleep, decant, range, until, table, write, start, kill, listens, reboot, starting, promise} = require('./lib'), {within, missing} = require('./lib-returning-node');

/**
 * An older volume is mounted in the data folder's place. The only other node that has the 200 documents is dead.
 * `witnessed`: whether the third node has seen the later disk. `newContainer`: whether the node comes back with a /dev/shm of its own.
 */
async function mountOldVolumes({witnessed, newContainer}) {
  const [first, second, third] = of('storage', undefined, 'hot');
  const path = await table('kept', 'hot', 4), keys = range(200).map(i => `k${i}`);
  if (!witnessed) await kill(third);
  await kill(first);
  execFileSync('cp', ['-a', first.dataDir, `${first.dataDir}.old`]);
  await start(first);
  await sleep(3); // until each peer that runs has heard of the later disk
  await kill(third);
  await write(path, 'put', keys, () => ({v: 1}), 50);
  await kill(first);
  await kill(second); // so that nobody brings the documents to the others
  fs.rmSync(first.dataDir, {recursive: true});
  fs.renameSync(`${first.dataDir}.old`, first.dataDir);
  if (newContainer) reboot(first);
  await start(third);
  decant(...starting(first));
  const early = await missing(path, keys, await within(60, () => listens(first)) ? 90 : 10);
  promise(!early, `${early} of 200 acknowledged documents are 404: the node voted at once`);
  await start(second);
  await until(300, 'the node did not come back', () => listens(first));
  promise(await missing(path, keys, 90) === 0, 'documents are missing');
}
module.exports = {mountOldVolumes};
