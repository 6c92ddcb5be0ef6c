// Promise: S6. A node whose disk is full refuses writes, and serves reads. Here clients fill three equal disks, with no fault at all, while one client reads.
// Then the nodes are restarted by the book, one at a time. CONTROL=1 has disks of thrice the size, for the same rows.
// needs: mount
// cluster: --sites 1 --nodes 3 --servers 1 --movers 1 --shared-ring --node-heap 256 --frugal
'use strict';
const {fs, dir, of, east, sleep, must, range, say, noise, call, create, write, batch, starting, command, until, listens, promise, probe} = require('../lib');
const {within} = require('../lib-returning-node'), {shrink, stop} = require('../lib-own-files');
const DISK_MIB = +(process.env.DISK_MIB ?? 400);
probe('compaction-takes-the-last-byte', async () => {
  const nodes = of('storage');
  for (const node of nodes) await shrink(node, DISK_MIB * (process.env.CONTROL ? 3 : 1));
  await within(120, async () => (await call(east, 'GET', '/v1/tables')).status === 200);
  for (const name of ['hot-2', 'hot-3']) must((await command(['placement', 'add', name, '--ring', 'hot'])).exit === 0, 'no placement');
  await sleep(8);
  const tables = await Promise.all(['hot', 'cold', 'hot-2', 'hot-3'].map(it => create(it, it, 4))), keys = range(40).map(i => `kept${i}`), failed = [];
  for (const path of tables) await write(path, 'put', keys, () => ({v: 1}));
  await sleep(3);
  let sent = 0, taken = 0, reads = 0, isOver = false, phase = 'filling';
  const reader = (async () => {
    for (; !isOver; await sleep(0.05)) {
      const reply = await call(east, 'GET', `${tables[reads % 4]}/docs/${keys[(reads++ >> 2) % 40]}`);
      if (reply.status !== 200 && failed.push(phase) % 20 === 1) say(phase, reply.status, reply.text);
    }
  })();
  await Promise.all(range(2).map(async () => {
    for (let refused = 0; refused < 45 && taken / 20 < DISK_MIB;) {
      const {results = []} = (await batch(east, tables[sent / 20 % 4], 'put', range(20).map(() => `k${sent++}`), () => ({x: noise(50000)}))).json;
      const ok = results.filter(it => it.status === 200).length;
      taken += ok;
      refused = ok ? 0 : refused + 1;
      await sleep(refused ? 1 : 0);
    }
  }));
  const closings = () => nodes.map(it => fs.readFileSync(`${dir}/logs/${it.name}.log`, 'utf8').split('\n').filter(line => /disk-failed.*NoSpace/.test(line)).length);
  say(`${taken / 20} MB were taken; ${failed.length} of ${reads} reads failed; replicas closed for ENOSPC: ${closings()}`);
  phase = 'restarting';
  for (const node of nodes) { await stop(node); await command(starting(node)); await until(120, 'a node did not return', () => listens(node)); }
  phase = 'afterwards';
  await sleep(45);
  isOver = true;
  await reader;
  say(`${failed.length} of ${reads} reads failed; replicas closed for ENOSPC: ${closings()}`);
  promise(!failed.length, `${failed.length} of ${reads} reads failed (${[...new Set(failed)]}), and the nodes closed ${closings()} replicas for ENOSPC`);
});
