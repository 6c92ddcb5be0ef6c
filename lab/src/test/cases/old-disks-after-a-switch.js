// Promise: a read returns each acknowledged write. All disks of a move's target are put back to before its switch, and show no sign of that.
// The retained copy has the documents. A mere reboot must need no mover.
// cluster: --sites 1 --nodes 1 --servers 1 --movers 1 --catalog-ring --node-heap 384 --frugal
'use strict';
const {fs, execFileSync, of, east, sleep, decant, must, range, call, until, table, batch, write, kill, start, reboot, starting, promise, probe} = require('./lib');

probe('old-disks-after-a-switch', async () => {
  const [node] = of('storage', undefined, 'cold'), [old] = of('storage', undefined, 'hot'), [mover] = of('mover');
  const path = await table('moved'), keys = range(20).map(i => `k${i}`);
  const statuses = async () => (await batch(east, path, 'get', keys)).json.results.map(it => it.status);
  const areRead = async () => {
    const found = await statuses();
    promise(!found.includes(404), 'an acknowledged document is 404');
    return found.every(it => it === 200);
  };
  const move = `${path}/moves/${(await call(east, 'POST', `${path}/moves`, {placement: 'cold', hold: true, retain: '1h'})).json.id}`;
  await until(120, 'the move is not consistent', async () => (await call(east, 'GET', move)).json.state === 'consistent');
  await kill(node);
  execFileSync('cp', ['-a', node.dataDir, `${node.dataDir}.old`]);
  await start(node);
  await write(path, 'put', keys, () => ({v: 1}));
  must((await call(east, 'POST', `${move}/promote`)).status === 202, 'the promotion was refused');
  await until(120, 'the move is not promoted', async () => (await call(east, 'GET', move)).json.promotedEverywhere);
  await sleep(10);

  await kill(mover);
  await kill(node);
  reboot(node);
  await start(node);
  await until(60, 'the table is not served after a reboot', areRead);

  await kill(node);
  fs.rmSync(node.dataDir, {recursive: true});
  fs.renameSync(`${node.dataDir}.old`, node.dataDir);
  reboot(node);
  await start(node);
  await kill(old);
  for (const _ of range(10)) {
    must(!await areRead(), 'the old disk has the documents');
    await sleep(0.5);
  }
  await start(old);
  await until(180, 'the documents are not read from the retained copy', areRead);
  decant(...starting(mover));
  await until(180, 'the documents did not come back', areRead);
});
