// cluster: --sites 1 --nodes 1 --servers 1 --movers 1 --node-heap 384 --frugal
// Other programs keep a node's cores busy. A move's threads must leave the idle class, and then get a fair part of a core. Give it two cores, with taskset.
'use strict';
const {spawn, execFileSync, east, sleep, must, range, say, noise, call, table, write, promise, probe} = require('../lib');
const cores = +execFileSync('nproc'), LIMIT = 60;

probe('busy-cores-starve-a-move', async () => {
  must(cores <= 4, 'it would fill too many cores');
  const path = await table('quiet', 'hot', 16);
  await write(path, 'put', range(20_000).map(i => `k${i}`), () => ({v: noise(1000)}));
  const programs = range(2 * cores).map(() => spawn(process.execPath, ['-e', `for (const end = Date.now() + ${LIMIT + 20}e3; Date.now() < end;);`], {stdio: 'ignore'}));
  process.on('exit', () => programs.forEach(it => it.kill()));
  await sleep(3);
  const started = await call(east, 'POST', `${path}/moves`, {placement: 'cold'}), began = Date.now(), seconds = () => Math.round((Date.now() - began) / 1000);
  must(started.json.id, `the move was refused: ${started.text}`);
  let move;
  do {
    await sleep(1);
    move = (await call(east, 'GET', `${path}/moves/${started.json.id}`)).json;
  } while (!move.promotedEverywhere && seconds() < LIMIT);
  say(`${move.state} after ${seconds()} s`);
  promise(move.promotedEverywhere, `20 MB are still ${move.state} after ${seconds()} s`);
});
