// cluster: --sites 2 --nodes 3 --shared-ring --servers 1 --movers 1
// Times plain and collecting moves of a table of KEYS keys, half of them deleted, and checks what is left. It holds no time to a limit.
'use strict';
const {fs, cluster, east, west, call, until, table, say, sleep, range, noise, write, documents, promise, probe} = require('../lib');

const KEYS = Number(process.env.KEYS ?? 20000), ROUNDS = 3;
const nodesCpu = () => cluster().processes.filter(p => p.role === 'storage').map(p => fs.readFileSync(`/proc/${p.pid}/stat`, 'utf8').split(') ')[1].split(' '))
  .reduce((seconds, stat) => seconds + (Number(stat[11]) + Number(stat[12])) / 100, 0);

async function move(path, name, body) {
  const began = Date.now(), cpu = nodesCpu(), {id} = (await call(east, 'POST', `${path}/moves`, {...body, retain: '0s'})).json, figures = [];
  let last;
  for (const goal of body.collect ? ['purged', 'erased'] : ['purged']) {
    await until(900, `not ${goal}`, async () => (last = (await call(east, 'GET', `${path}/moves/${id}`)).json).state === goal || last.erased);
    figures.push(`${goal} after ${((Date.now() - began) / 1000).toFixed(1)} s and ${(nodesCpu() - cpu).toFixed(1)} s of the nodes' CPU`);
  }
  say(`${name}: ${last.progress.rows} rows; ${figures.join('; ')}`);
}

probe('by-hand/time-a-collection', async () => {
  const path = await table('t', 'hot', 4), kept = range(KEYS / 2).map(i => `kept-${i}`);
  await write(path, 'put', kept, () => ({text: noise(400)}));
  for (const round of range(ROUNDS)) {
    await write(path, 'delete', range(KEYS / 2).map(i => `gone-${round}-${i}`));
    await sleep(5);
    await move(path, 'plain', {shards: 8});
    await move(path, 'collecting', {shards: 4, collect: '1s'});
  }
  for (const server of [east, west]) {
    const found = await documents(path, server);
    promise(Object.keys(found).length === kept.length && kept.every(key => found[key]), `${server.site} has other documents`);
  }
});
