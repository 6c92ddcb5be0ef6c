// Promise: a node never answers from a file that was changed. Its files are changed while it is paused for a moment, and it is then killed.
// cluster: --sites 2 --nodes 1 --servers 1 --movers 1 --shared-ring --node-heap 384 --frugal
'use strict';
const {fs, execFileSync, dir, of, east, west, sleep, must, alive, say, call, until, table, kill, start, promise, probe} = require('../lib');
const {log, signal, files} = require('../lib-returning-node');

probe('changed-in-a-pause', async () => {
  const [node] = of('storage'), path = await table('t'), doc = () => `${path}/docs/k${version}`, broken = [];
  const newest = (folder, pattern) => files(`${node.dataDir}/${folder}`, pattern).sort((a, b) => fs.statSync(b).mtimeMs - fs.statSync(a).mtimeMs);
  const sstables = () => newest('data/decant_hot', /Data\.db$/);
  let version = 0;
  const put = async () => {
    version++;
    await until(60, 'no write', async () => (await call(east, 'PUT', doc(), {version})).status < 300);
    await until(60, 'not replicated', async () => (await call(west, 'GET', doc())).text?.includes(`"version":${version}`));
  };
  for (const _ of [1, 2]) {
    await put();
    await sleep(20); // Or the repair would send the row again, and the node would have it in memory.
    signal(node, 'SIGTERM');
    await until(120, 'it does not stop', () => !alive(node));
    await start(node);
  }
  must(sstables().length >= 2, 'nothing was flushed');
  const harms = {
    'an older data file, with its times': () => execFileSync('cp', ['-p', sstables()[1], sstables()[0]]),
    'the keyspace system is deleted': () => fs.rmSync(`${node.dataDir}/data/system`, {recursive: true}),
    'a data file is cut short': () => fs.truncateSync(sstables()[0], 10),
    'the commit log is deleted': () => newest('commitlog', /log$/).forEach(file => fs.rmSync(file)),
    'an old disk is copied over it': () => execFileSync('cp', ['-a', `${dir}/old/.`, node.dataDir]),
  };
  execFileSync('cp', ['-a', node.dataDir, `${dir}/old`]);
  for (const [what, harm] of Object.entries(harms)) {
    const skip = log(node).length;
    signal(node, 'SIGSTOP');
    await sleep(0.5);
    harm();
    await kill(node);
    await start(node);
    let answer;
    await until(60, 'reads fail', async () => (answer = await call(east, 'GET', doc())).status % 500 >= 200);
    const isNoticed = /The disk is DAMAGED/.test(log(node).slice(skip)), isRight = answer.text.includes(`"version":${version}`);
    say(`${what}: ${isNoticed ? 'damaged' : 'taken as intact'}, and version ${version} reads as ${answer.text}`);
    if (!isNoticed || !isRight) broken.push(what);
    if (!isNoticed) await sleep(30); // Its slow rereading may find it.
    await put();
  }
  promise(!broken.length, `not noticed, or answered wrongly: ${broken.join('; ')}`);
});
