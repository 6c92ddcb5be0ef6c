// cluster: --sites 2 --nodes 3 --shared-ring --servers 1 --movers 1 --node-heap 256 --frugal
// In a cut, with one node dead, two nodes acknowledge writes and deletions. Each then gets a changed byte in an older file of rows,
// which holds none of those. Both disks still have every write, so no answer may ever be from before them.
'use strict';
const {fs, of, east, west, call, until, table, decant, sleep, must, say, range, noise, write, batch, kill, start, starting, listens, documents, promise, probe} = require('./lib');

const KIND = process.env.KIND ?? '.sst';
const filesOf = node => fs.readdirSync(`${node.dataDir}/replicas`, {recursive: true}).map(name => `${node.dataDir}/replicas/${name}`).filter(file => file.includes(KIND));
const largest = files => files.sort((a, b) => fs.statSync(b).size - fs.statSync(a).size)[0];

probe('two-damaged-files', async () => {
  const path = await table('t'), [a, b, c] = of('storage'), old = range(2000).map(i => `old-${i}`), keys = range(200).map(i => `new-${i}`), deleted = old.slice(0, 50);
  await write(path, 'put', old, () => ({text: noise(400)}));
  await until(60, 'the other site lacks the rows', async () => Object.keys(await documents(path, west)).length === old.length);
  // A start moves the write-ahead log's rows into a file.
  for (const node of [a, b]) { await kill(node); await start(node); }
  await kill(c);
  decant('cluster', 'cut', east.site);
  await write(path, 'put', keys, key => ({key}));
  await write(path, 'delete', deleted);
  await Promise.all([a, b].map(kill));
  for (const node of [a, b]) {
    const file = largest(filesOf(node)), bytes = fs.readFileSync(file);
    bytes[Math.floor(bytes.length * (process.env.AT ?? 0.4))] ^= 0x55;
    fs.writeFileSync(file, bytes);
    say(file, bytes.length);
  }
  // Longer than the network keeps bytes.
  await sleep(35);
  [a, b, c].forEach(node => decant(...starting(node)));
  const look = async () => {
    const {results} = (await batch(east, path, 'get', [...keys, ...deleted])).json;
    const wrong = (results ?? []).filter((it, i) => it.status === (i < keys.length ? 404 : 200)).length;
    promise(!wrong, `${wrong} acknowledged writes were undone`);
    return results?.every(it => it.status < 500);
  };
  for (const _ of range(10)) { await call(east, 'GET', `${path}/docs?limit=1000`); await batch(east, path, 'get', old.slice(1000)); await look(); await sleep(1); }
  decant('cluster', 'heal');
  await until(180, 'the site did not serve again', async () => await look() && (await Promise.all([a, b, c].map(listens))).every(Boolean));
  must([a, b].every(node => fs.readFileSync(`${node.dataDir}/../../logs/${node.name}.log`, 'utf8').includes('replica-set-aside')), 'the damage was not found');
  await until(90, '', async () => Object.keys(await documents(path, west).catch(() => ({}))).length === old.length + keys.length - deleted.length).catch(() => promise(false, 'the other site never got the writes'));
});
