// Promise: a node never answers from a file that was changed. Its files are changed while it is paused for a moment, and it is then killed.
// cluster: --sites 2 --nodes 1 --servers 1 --movers 1 --shared-ring --node-heap 384 --frugal
'use strict';
const {fs, execFileSync, dir, of, east, west, sleep, range, noise, say, call, until, table, kill, start, promise, probe} = require('./lib');
const {log, signal, files} = require('./lib-returning-node'), {tableFiles, remove, stop, flush} = require('./lib-own-files');

probe('changed-in-a-pause', async () => {
  const [node] = of('storage'), path = await table('t'), doc = () => `${path}/docs/k${version}`, broken = [];
  const newest = pattern => tableFiles(node, pattern).sort((a, b) => fs.statSync(b).mtimeMs - fs.statSync(a).mtimeMs);
  const marks = range(20).map(() => noise(400)), holding = version => newest(/\.sst$/).find(file => fs.readFileSync(file).includes(marks[version].slice(100, 112)));
  let version = 0;
  const put = async () => {
    version++;
    await until(60, 'no write', async () => (await call(east, 'PUT', doc(), {version, mark: marks[version]})).status < 300);
    await until(60, 'not replicated', async () => (await call(west, 'GET', doc())).text?.includes(`"version":${version}`));
  };
  const harms = {
    'an older file of rows, with its times': () => execFileSync('cp', ['-p', holding(version - 1), holding(version)]),
    'each MANIFEST is deleted': () => remove(files(node.dataDir, /MANIFEST/)),
    'a file of rows is cut short': () => fs.truncateSync(holding(version), 10),
    'the write-ahead logs are deleted': () => remove(files(node.dataDir, /\.log$/)),
    'an old disk is copied over it': () => execFileSync('cp', ['-a', `${dir}/old/.`, node.dataDir]),
  };
  await stop(node);
  execFileSync('cp', ['-a', node.dataDir, `${dir}/old`]);
  await start(node);
  for (const [what, harm] of Object.entries(harms)) {
    for (const _ of [1, 2]) {
      await put();
      if (what.includes('file of rows')) await flush(node);
    }
    const skip = log(node).length;
    signal(node, 'SIGSTOP');
    await sleep(0.5);
    harm();
    await kill(node);
    await start(node);
    let answer;
    await until(60, 'reads fail', async () => (answer = await call(east, 'GET', doc())).status % 500 >= 200);
    const isNoticed = /replica-joined/.test(log(node).slice(skip)), isRight = answer.text.includes(`"version":${version}`);
    say(`${what}: ${isNoticed ? 'it joined' : 'taken as intact'}, and version ${version} reads as ${answer.text.slice(0, 12)}`);
    if (!isNoticed || !isRight) broken.push(what);
  }
  promise(!broken.length, `not noticed, or answered wrongly: ${broken.join('; ')}`);
});
