// cluster: --sites 1 --nodes 3 --servers 1 --movers 1 --shared-ring --frugal
// Under traffic, 1,000 tables move while one node gets a twentieth of a core. No request may fail, and no disk may be called failed.
// A second node then starves too, and once both are fed the site must recover by itself. TABLES sets their number.
// With DISK=1 they also get a disk that does 25 requests a second, and with DISK=only just that. Both need root and FUSE.
'use strict';
const {spawn, spawnSync} = require('node:child_process');
const {fs, dir, of, east, sleep, must, range, now, dead, say, noise, call, until, create, write, promise, probe} = require('../lib');
const {stop, diskFor, startAll} = require('../lib-faulty-disks');

const cores = fs.readFileSync('/proc/self/status', 'utf8').match(/Cpus_allowed_list:\s*(\S+)/)[1], lastCore = cores.match(/\d+$/)[0];
const pin = (node, to) => spawnSync('taskset', ['-apc', to, String(now(node).pid)]);
const disks = new Map();
function setStarved(node, isStarved) {
  if (process.env.DISK !== 'only') pin(node, isStarved ? lastCore : cores);
  disks.get(node)?.set(isStarved ? 'slow' : 'sound');
}
const inLanes = (items, work) => Promise.all(range(16).map(async lane => { for (let i = lane; i < items.length; i += 16) await work(items[i]); }));

probe('a-starved-node-amid-moves', async () => {
  const [first, second] = of('storage'), names = range(+process.env.TABLES || 1000).map(i => `t${i}`), pathOf = name => `/v1/tables/${name}`;
  for (const node of process.env.DISK ? [first, second] : []) {
    await stop([node], 'SIGTERM');
    disks.set(node, await diskFor(node));
    await startAll([node]);
  }
  await inLanes(names, async name => write(await create(name), 'put', range(20).map(i => `k${i}`), () => ({v: noise(1000)})));
  say('loaded');
  const hogs = range(process.env.DISK === 'only' ? 0 : 19).map(() => spawn('taskset', ['-c', lastCore, 'timeout', '900', 'sh', '-c', 'while :; do :; done'], {stdio: 'ignore', detached: true}));
  process.on('exit', () => hogs.forEach(it => it.kill()));
  setStarved(first, true);

  let running = true, asked = 0;
  const failed = [], traffic = Promise.all(range(8).map(async () => {
    for (; running; await sleep(0.02)) {
      const doc = `${pathOf(names[Math.floor(Math.random() * names.length)])}/docs/k${asked % 20}`;
      const reply = await (asked++ % 3 ? call(east, 'GET', doc) : call(east, 'PUT', doc, {v: noise(1000)}));
      if (reply.status < 200 || reply.status > 299) failed.push(reply);
    }
  }));
  await inLanes(names, async name => {
    const reply = await call(east, 'POST', `${pathOf(name)}/moves`, {placement: 'cold', shards: 2, retain: '0s'});
    must(reply.status === 202 || reply.status === 201, `a move got ${reply.status}: ${reply.json?.detail}`);
  });
  await sleep(60);
  say(`one starved node: ${failed.length} of ${asked} requests failed`);
  promise(!failed.length, `${failed.length} requests failed beside one starved node: ${failed[0]?.json?.detail}`);

  setStarved(second, true);
  await sleep(40);
  [first, second].forEach(node => setStarved(node, false));
  say(`two: ${failed.length} of ${asked} requests failed`);
  const hasMoved = async name => (await call(east, 'GET', pathOf(name))).json?.primary?.placement === 'cold';
  const haveMoved = await inLanes(names, name => until(240, name, () => hasMoved(name))).then(() => true, () => false);
  running = false;
  await traffic;
  say('fed');
  promise(haveMoved && !dead().length, `the site has not recovered. Ended: ${dead()}`);
  const blamed = of('storage').filter(p => /disk-failed/.test(fs.readFileSync(`${dir}/logs/${p.name}.log`, 'utf8')));
  promise(!blamed.length, `the disks of ${blamed.map(p => p.name)} were called failed`);
});
