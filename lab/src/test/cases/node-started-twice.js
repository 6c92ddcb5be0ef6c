// Promise: an acknowledged write is never lost. A running node's command is given once more: on its own folder, and then on a copy of it, at other ports.
// The first must end at once, the second must not vote, and neither may harm what the running node goes on to acknowledge.
// cluster: --sites 1 --nodes 3 --servers 1 --movers 1 --shared-ring --node-heap 384 --frugal
'use strict';
const {fs, execFileSync, spawn, spawnSync, dir, of, now, must, range, say, table, write, kill, start, probe, promise} = require('./lib');
const {signal, within, waitsFor, missing} = require('./lib-returning-node'), {setAside} = require('./lib-own-files');
const commandOf = p => fs.readFileSync(`/proc/${now(p).pid}/cmdline`, 'utf8').split('\0').filter(Boolean);

/** Gives its address for /readyz. It ends with this case. */
function startOnCopy(p) {
  const [java] = commandOf(p), file = `${dir}/conf/${p.name}/node.json`, config = JSON.parse(fs.readFileSync(file, 'utf8'));
  signal(p, 'SIGSTOP');
  try { execFileSync('cp', ['-a', p.dataDir, `${p.dataDir}.copy`]); } finally { signal(p, 'SIGCONT'); }
  fs.writeFileSync(`${dir}/copy.json`, JSON.stringify({...config, data: `${p.dataDir}.copy`, address: `${p.address}:7900`, http: `${p.address}:7980`}));
  fs.writeFileSync(`${dir}/copy.args`, fs.readFileSync(`${dir}/conf/${p.name}/java.args`, 'utf8').replace(file, `${dir}/copy.json`));
  const copy = spawn(java, [`@${dir}/copy.args`], {stdio: ['ignore', ...range(2).map(() => fs.openSync(`${dir}/logs/copy.log`, 'a'))]});
  process.on('exit', () => copy.kill('SIGKILL'));
  return {url: `http://${p.address}:7980`, end: () => new Promise(done => copy.once('exit', done).kill('SIGKILL'))};
}

probe('node-started-twice', async () => {
  const nodes = of('storage'), path = await table('kept', 'hot', 4), keys = range(200).map(i => `k${i}`);
  for (const p of nodes) {
    const [java, ...words] = commandOf(p), second = spawnSync(java, words, {timeout: 180e3, killSignal: 'SIGKILL', encoding: 'utf8'});
    say(`a second ${p.name} ended with`, second.status, second.stderr.trim());
    promise(second.status === 1 && second.stderr.includes('in use'), `a second ${p.name} did not say that its folder is in use`);
  }
  const copy = startOnCopy(nodes[0]);
  promise(await within(120, async () => (await waitsFor(copy)).includes('in use by another process')), `a node on a copy says: ${await waitsFor(copy)}`);
  await write(path, 'put', keys, () => ({v: 1}), 50);
  must(await missing(path, keys, 60) === 0, 'reads fail');
  await copy.end();
  await Promise.all(nodes.map(kill));
  await Promise.all(nodes.map(p => start(p)));
  const lost = await missing(path, keys, 90);
  must(lost !== undefined, 'reads fail');
  promise(lost === 0, `${lost} of 200 acknowledged documents are gone after kill -9 of the nodes`);
  promise(!nodes.some(setAside), 'a folder was damaged');
});
