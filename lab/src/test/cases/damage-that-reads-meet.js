// Promise: a node never answers from a damaged file, and mends what a read meets at once, without waiting for its slow rereading. One bit changes where a document begins,
// on a site's only node. The second time the bit is wrong for a moment, and then for good.
// cluster: --sites 2 --nodes 1 --servers 1 --movers 1 --shared-ring --node-heap 384 --frugal
'use strict';
const {fs, of, east, west, sleep, must, range, say, noise, call, until, table, write, listens, promise, probe} = require('./lib');
const {log, within, missing} = require('./lib-returning-node'), {tableFiles, flush} = require('./lib-own-files');

probe('damage-that-reads-meet', async () => {
  const [node] = of('storage'), path = await table('t', 'hot', 1), docs = new Map(range(400).map(i => [`k${i}`, {v: noise(8000)}])), keys = [...docs.keys()];
  await write(path, 'put', keys, k => docs.get(k), 50);
  await until(60, 'not replicated', async () => await missing(path, keys, 30, west) === 0);
  async function reads(key) {
    const {status, json} = await call(east, 'GET', `${path}/docs/${key}`);
    promise(status >= 500 || !status || status === 200 && json.v === docs.get(key).v, `${key} is wrong: ${status}`);
    return status === 200;
  }
  async function readAll() {
    const failed = [];
    for (let i = 0; i < keys.length; i += 20) await Promise.all(keys.slice(i, i + 20).map(async key => await reads(key) || failed.push(key)));
    return failed;
  }
  for (const trial of ['lasting', 'passing, then lasting']) {
    await flush(node);
    await until(60, 'no reads', async () => !(await readAll()).length);
    await flush(node); // so that its cache is empty
    const [file] = tableFiles(node, /\.sst$/).sort((a, b) => fs.statSync(b).size - fs.statSync(a).size), skip = log(node).length;
    const isFound = () => /replica-set-aside/.test(log(node).slice(skip));
    const data = fs.readFileSync(file), at = key => data.indexOf(docs.get(key).v.slice(0, 12)), [passing, lasting] = [0.2, 0.6].map(part => keys.find(k => at(k) > data.length * part && at(k) < data.length * (part + 0.2)));
    const flip = key => { const fd = fs.openSync(file, 'r+'), b = Buffer.alloc(1); fs.readSync(fd, b, 0, 1, at(key)); b[0] ^= 4; fs.writeSync(fd, b, 0, 1, at(key)); fs.closeSync(fd); };
    if (trial !== 'lasting') {
      flip(passing);
      await sleep(0.15);
      flip(passing);
      await until(60, 'no read', () => reads(passing));
      must(!isFound(), 'the passing fault was seen');
    }
    flip(lasting);
    promise(await within(60, async () => { await reads(lasting); return isFound(); }), `${trial}: the damage that reads meet is not mended`);
    await sleep(3); await until(180, 'no node', () => listens(node));
    await until(90, 'reads fail', async () => !(await readAll()).length);
    say('all 400 are right');
  }
});
