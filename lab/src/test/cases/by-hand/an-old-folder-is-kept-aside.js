// cluster: --sites 1 --nodes 3 --shared-ring --servers 1 --movers 1 --node-heap 256 --frugal
// A disk is put back while an erasure waits. It has documents that went to an old copy after its last carry, and were deleted since, which
// nothing can show any more. The table must not get them, and the move is not erased until that node's folder is taken out of aside/.
'use strict';
const {fs, of, east, spawnSync, sleep, range, noise, say, call, until, table, write, documents, kill, start, promise, probe} = require('../lib');

probe('an-old-folder-is-kept-aside', async () => {
  const [node] = of('storage'), secret = noise(24), doomed = range(20).map(i => `${i}${secret}`), path = await table('t', 'hot', 4), other = await table('other', 'hot', 4);
  const look = async move => (await call(east, 'GET', move)).json, reaches = (move, state) => until(120, `a move is not ${state}`, async () => (await look(move)).state === state);
  const order = async terms => `${path}/moves/${(await call(east, 'POST', `${path}/moves`, terms)).json.id}`;
  const holding = () => spawnSync('grep', ['-rlaF', secret.slice(-20), ...of('storage').map(p => p.dataDir)], {encoding: 'utf8'}).stdout.split('\n').filter(Boolean);
  await write(other, 'put', range(50).map(String), key => ({key}));
  const first = await order({shards: 2, retain: '1h', hold: true});
  await reaches(first, 'consistent');
  await write(path, 'put', [...doomed, 'stays'], key => ({key}));
  await call(east, 'POST', `${first}/promote`);
  await reaches(first, 'promoted');
  await sleep(3);
  await write(path, 'delete', doomed);
  await sleep(2);
  // The old copy has no marker of them, as it is no longer live.
  await kill(node);
  fs.cpSync(node.dataDir, `${node.dataDir}.old`, {recursive: true});
  await start(node);

  const collection = await order({collect: '1s', retain: '0s', hold: true});
  await sleep(3);
  const queued = await look(collection);
  promise(queued.state === 'queued' && /decant move expire/.test(queued.waitingFor), `it is ${queued.state} beside a retained copy, waiting for ${queued.waitingFor}`);
  await call(east, 'POST', `${first}/expire`);
  await reaches(collection, 'consistent');
  await kill(node);
  await call(east, 'POST', `${collection}/promote`);
  await reaches(collection, 'purged');
  fs.rmSync(node.dataDir, {recursive: true});
  fs.renameSync(`${node.dataDir}.old`, node.dataDir);

  for (const run of ['first', 'second']) {
    await start(node);
    await until(120, 'no folder is kept', async () => { const {erased, waitingFor} = await look(collection); return erased || /keeps a folder in aside/.test(waitingFor); });
    await sleep(20);
    promise(!(await look(collection)).erased, `in the node's ${run} run, the move is erased beside ${holding()}`);
    say(fs.readdirSync(`${node.dataDir}/aside`));
    if (run === 'first') await kill(node);
  }
  fs.rmSync(`${node.dataDir}/aside`, {recursive: true});
  await until(180, '', async () => (await look(collection)).erased).catch(() => {});
  promise((await look(collection)).erased, `it still waits for ${(await look(collection)).waitingFor}`);
  promise(!holding().length, `erased documents are in ${holding()}`);
  promise(`${Object.keys(await documents(path))}` === 'stays' && Object.keys(await documents(other)).length === 50, 'a table has other documents');
});
