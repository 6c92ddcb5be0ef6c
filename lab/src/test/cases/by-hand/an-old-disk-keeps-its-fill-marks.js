// cluster: --sites 2 --nodes 1 --servers 1 --movers 1 --node-heap 384 --frugal
// The promise: no purge takes an acknowledged write that some disk still holds (B1, B14, M8, [carry-from-unused]).
// A fill has stored its marks when west's source is stopped and copied. West then acknowledges 50 documents while east is down, and loads them into its mirror.
// The source is put back to the copy, with a reboot, and the move is cancelled. The control's fill stores its marks only after the copy.
'use strict';
const {fs, crypto, execFileSync, dir, of, east, west, sleep, decant, must, range, alive, say, call, until, table, write, kill, start, promise, probe} = require('../lib');
const {log, signal, missing} = require('../lib-returning-node');

probe('an-old-disk-keeps-its-fill-marks', async () => {
  const [source] = of('storage', west.site, 'hot'), [other] = of('storage', east.site, 'hot'), [mover] = of('mover', west.site);
  const [mirror, distantMirror] = [west, east].map(s => of('storage', s.site, 'cold')[0]);
  const paths = [await table('control', 'hot', 2), await table('marked', 'hot', 2)], keys = range(50).map(i => `k${i}`), ids = {};
  const look = async (path, server = west) => (await call(server, 'GET', `${path}/moves/${ids[path]}`)).json;
  const order = async (path, to, body) => { let r; await until(60, () => r.text, async () => (r = await call(east, 'POST', to, body)).json.id); ids[path] = r.json.id; await until(60, 'west has not heard', async () => (await look(path)).id); };
  const move = async path => { await order(path, `${path}/moves`, {placement: 'cold', retain: '0s'}); await until(60, 'not admitted', async () => (await look(path)).state === 'created'); await sleep(12); };
  const filled = async path => { let it; await until(120, () => `west did not fill: ${it.waitingFor}`, async () => (it = await look(path)).state === 'created' && it.waitingFor?.includes('recent writes')); };
  // The dead destination stands in for a large table: the fill has begun, and has not yet read these keys.
  await sleep(5);
  await Promise.all([mirror, distantMirror].map(kill));
  await move(paths[1]);
  await kill(mover);
  await move(paths[0]);
  await kill(other);
  signal(source, 'SIGTERM');
  await until(120, 'it does not stop', () => !alive(source));
  await sleep(1);
  execFileSync('cp', ['-a', source.dataDir, `${source.dataDir}.old`]);
  await start(source);
  for (const path of paths) await write(path, 'put', keys, () => ({v: 1}), 50, west);
  say('acknowledged');
  await start(mirror);
  decant('cluster', 'start', mover.name);
  for (const path of paths) await filled(path);
  await sleep(5);
  say('filled');
  await Promise.all([source, mover].map(kill));
  fs.rmSync(source.dataDir, {recursive: true});
  fs.renameSync(`${source.dataDir}.old`, source.dataDir);
  for (const file of ['pulse', 'commitlog', 'inventory']) fs.rmSync(`${dir}/run/${source.name}/${file}`, {force: true}); // as a reboot does
  const skip = log(source).length;
  await start(other);
  await start(source);
  say(log(source).slice(skip).match(/The disk is.*/g)?.join('; '));
  for (const path of paths) say(path, 'the source lacks', await missing(path, keys, 90, west));
  for (const path of paths) await order(path, `${path}/moves/${ids[path]}/cancel`);
  decant('cluster', 'start', mover.name);
  await start(distantMirror);
  for (const path of paths) await until(180, 'no purge', async () => (await look(path)).state === 'purged');
  await sleep(10);
  const gone = [];
  for (const path of paths) for (const server of [east, west]) say(path, server.site, 'lacks', gone[gone.push(await missing(path, keys, 60, server)) - 1]);
  must(gone[1] === 0, 'the control has lost them too');
  promise(gone[3] === 0, `${gone[3]} of 50 acknowledged documents went with the cancelled mirror, and none in the control`);
});
