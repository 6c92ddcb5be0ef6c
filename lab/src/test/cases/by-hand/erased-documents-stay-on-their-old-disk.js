// cluster: --sites 1 --nodes 3 --servers 1 --movers 1 --node-heap 256 --frugal
// After an erasure a ring loses every disk, and one old disk is put back. Its neighbours copy it, as none knows of the purge. Only the node
// that has brought the erased documents may keep them in aside/.
'use strict';
const {fs, of, east, sleep, range, noise, say, call, until, table, write, documents, kill, start, promise, probe} = require('../lib');

probe('erased-documents-stay-on-their-old-disk', async () => {
  const ring = of('storage').filter(p => p.ring === 'cold'), old = ring[2], doomed = range(200).map(i => `${i}${noise(24)}`), path = await table('t', 'cold', 1);
  const look = async move => (await call(east, 'GET', move)).json, reaches = (move, state) => until(120, `a move is not ${state}`, async () => (await look(move)).state === state);
  const order = async terms => `${path}/moves/${(await call(east, 'POST', `${path}/moves`, terms)).json.id}`;
  const keeping = () => ring.filter(p => fs.existsSync(`${p.dataDir}/aside`) && fs.readdirSync(`${p.dataDir}/aside`).length).map(p => p.name);
  const first = await order({placement: 'hot', retain: '0s', hold: true});
  await reaches(first, 'consistent');
  await write(path, 'put', [...doomed, 'stays'], key => ({key}));
  await sleep(2);
  await kill(old);
  fs.cpSync(old.dataDir, `${old.dataDir}.old`, {recursive: true});
  await start(old);
  await call(east, 'POST', `${first}/promote`);
  await reaches(first, 'purged');
  await write(path, 'delete', doomed);
  await sleep(3);
  const collection = await order({shards: 2, collect: '1s', retain: '0s'});
  await until(240, 'the move is not erased', async () => (await look(collection)).erased);

  for (const node of ring) await kill(node);
  for (const node of ring) fs.rmSync(node.dataDir, {recursive: true});
  fs.renameSync(`${old.dataDir}.old`, old.dataDir);
  await Promise.all(ring.map(node => start(node)));
  await until(120, 'no folder is kept', () => keeping().length);
  await sleep(45);
  say(`folders are kept on ${keeping()}`);
  promise(`${keeping()}` === old.name, `${old.name} has brought the documents, and they are kept on ${keeping()}`);
  promise(`${Object.keys(await documents(path))}` === 'stays', 'the table has other documents');
});
