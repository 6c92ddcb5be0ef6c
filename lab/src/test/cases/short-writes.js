// Promise: an acknowledged write outlives a disk that is full for a moment. Such a disk takes only a part of a write, as the kernel does here at a limit on the size of files.
// That happens to the write-ahead log of a ring's only node, and then to the files into which its next openings move the log's rows.
// needs: prlimit
// cluster: --sites 1 --nodes 1 --servers 1 --movers 1 --shared-ring --node-heap 384 --frugal
'use strict';
const {execFileSync, of, east, now, alive, sleep, must, range, say, noise, call, table, kill, start, listens, documents, promise, probe} = require('./lib');
const {log, within, waitsFor} = require('./lib-returning-node');

probe('short-writes', async () => {
  const [node] = of('storage'), path = await table('t'), acknowledged = new Map();
  const limit = bytes => execFileSync('prlimit', ['--pid', `${now(node).pid}`, `--fsize=${bytes}:`]);
  let sent = 0;
  async function put() {
    const key = `k${sent++}`, x = noise(100000), {status} = await call(east, 'PUT', `${path}/docs/${key}`, {x});
    return status === 200 && acknowledged.set(key, x);
  }
  limit((2 << 20) + 1000);
  while (!/disk-failed.*\.log.*File too large/.test(log(node))) {
    must(sent < 200, 'no write was cut short');
    if (!await put()) await sleep(1);
  }
  limit(1 << 20);
  await sleep(8);
  promise(alive(node), 'the node has ended');
  limit('unlimited');
  promise(await within(60, async () => await listens(node) && put()), `it does not recover: ${await waitsFor(node)}`);
  await kill(node);
  await start(node);
  let found;
  must(await within(60, async () => found = await documents(path).catch(() => undefined)), 'reads fail');
  const lost = [...acknowledged].filter(([key, x]) => found[key]?.x !== x).length;
  say(`${acknowledged.size} writes were acknowledged, and ${log(node).match(/\.sst.*File too large/g)?.length ?? 0} lines tell of a short write to a file of rows`);
  promise(!lost, `${lost} of ${acknowledged.size} acknowledged documents are gone after a short write`);
});
