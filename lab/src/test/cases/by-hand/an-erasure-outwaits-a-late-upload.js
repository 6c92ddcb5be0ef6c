// The store answers one upload of an archive with 504, and takes it 14 minutes later, while its signature still holds. Meanwhile the table's documents
// are deleted and collected. The move must not show `erased` before that, must show it in the end, and the store must then have none of the rows.
// With CONTROL=1 the store takes the upload at once, and still answers 504, which Decant cannot tell apart. It takes about 23 minutes.
// cluster: --sites 1 --nodes 1 --shared-ring --servers 1 --movers 1 --node-heap 256 --frugal --bucket
'use strict';
const {fs, http, dir, cluster, east, say, must, sleep, range, noise, call, until, table, write, kill, command, readyz, promise, probe} = require('../lib');
const hasRows = name => name.includes('/rows/'), objects = new Map();
let held;

async function serve(request, reply) {
  const {pathname, searchParams: query} = new URL(request.url, 'http://store'), name = decodeURIComponent(pathname).replace(/^\/decant\/?/, '');
  const body = Buffer.concat(await request.toArray()), answer = (status, text = '', headers) => reply.writeHead(status, {'content-length': Buffer.byteLength(text), ...headers}).end(text);
  if (!name) {
    const prefix = query.get('prefix'), names = query.has('versions') ? [] : [...objects.keys()].filter(it => it.startsWith(prefix));
    const entries = [...new Set(names.map(it => it.slice(0, it.indexOf('/', prefix.length) + 1) || it))]
      .map(it => it.endsWith('/') ? `<CommonPrefixes><Prefix>${it}</Prefix></CommonPrefixes>` : `<Contents><Key>${it}</Key><Size>${objects.get(it).length}</Size></Contents>`);
    return answer(200, `<ListBucketResult><IsTruncated>false</IsTruncated>${entries.join('')}</ListBucketResult>`);
  }
  if (request.method === 'DELETE') return objects.delete(name), answer(204);
  if (request.method === 'PUT' && hasRows(name) && !held) {
    held = {at: Date.now(), land: () => objects.set(name, body)};
    if (process.env.CONTROL) held.land();
    return answer(504);
  }
  if (request.method === 'PUT') return objects.set(name, body), answer(200);
  const bytes = objects.get(name), [, from, to] = /bytes=(\d+)-(\d+)/.exec(request.headers.range).map(Number);
  if (!bytes) return answer(404, '<Error><Code>NoSuchKey</Code></Error>');
  const part = bytes.subarray(from, to + 1);
  return answer(206, part, {'content-range': `bytes ${from}-${from + part.length - 1}/${bytes.length}`});
}

async function useStore() {
  const store = http.createServer(serve), all = cluster().processes;
  await new Promise(done => store.listen(0, '127.0.0.1', done));
  for (const p of all) {
    const file = `${dir}/conf/${p.name}/${p.role === 'storage' ? 'node' : 'config'}.json`, config = JSON.parse(fs.readFileSync(file, 'utf8'));
    config.buckets.main = {endpoint: `http://127.0.0.1:${store.address().port}`, bucket: 'decant', accessKey: 'dummy', secretKey: 'dummy'};
    fs.writeFileSync(file, JSON.stringify(config));
  }
  await Promise.all(all.map(kill));
  for (const p of all) await command(['cluster', 'start', p.name]);
  for (const p of all.filter(it => it.url)) await until(120, `${p.name} did not come back`, async () => await readyz(p) === 200);
}

/** Gives a function that reads the move. */
async function order(path, terms) {
  let answer;
  await until(60, 'the move was refused', async () => (answer = await call(east, 'POST', `${path}/moves`, {retain: '0s', ...terms})).status === 202);
  return async () => (await call(east, 'GET', `${path}/moves/${answer.json.id}`)).json;
}

probe('an-erasure-outwaits-a-late-upload', async () => {
  await useStore();
  const path = await table('people'), keys = range(200).map(i => `person-${i}`), minutes = () => (Date.now() - held.at) / 60e3;
  await write(path, 'put', keys, () => ({text: noise(400)}));
  const archiving = await order(path, {placement: 'archive'});
  await until(120, 'the table is not archived', async () => (await archiving()).state === 'purged');
  must(held, 'no upload was seen');
  await write(path, 'delete', keys);
  await sleep(3);
  const erasing = await order(path, {placement: 'hot', collect: '1s'});
  let move;
  while (!(move = await erasing()).erased && minutes() < 14) await sleep(5);
  say(`after ${minutes().toFixed(1)} minutes erased is ${move.erased}, and it waits for ${move.waitingFor}`);
  if (!process.env.CONTROL) held.land();
  while (!(move = await erasing()).erased && minutes() < 23) await sleep(5);
  const left = [...objects.keys()].filter(hasRows);
  say(`after ${minutes().toFixed(1)} minutes erased is ${move.erased}, and the store has ${left.length} objects of rows`);
  promise(move.erased, `the erasure still waits for ${move.waitingFor}`);
  promise(!left.length, `the move shows erased, and the store has ${left}`);
});
