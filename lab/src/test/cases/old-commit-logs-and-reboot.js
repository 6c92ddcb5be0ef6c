// cluster: --sites 2 --nodes 3 --servers 1 --movers 1 --shared-ring --node-heap 384 --frugal
// "A node that comes back with an old disk catches up before it votes." The two replicas that hold 200 documents get older copies of their commit logs,
// as from a volume of its own, and reboot. The same files are there, and no witness has seen a later disk. The other site has the documents.
'use strict';
const {fs, execFileSync, dir, of, west, sleep, range, say, until, table, write, start, kill, promise, probe} = require('./lib'), {log, signal, files, missing} = require('./lib-returning-node');

probe('old-commit-logs-and-reboot', async () => {
  const [first, second, third] = of('storage', undefined, 'hot'), holders = [first, second], path = await table('kept', 'hot', 4), keys = range(200).map(i => `k${i}`);
  await kill(third);
  for (const p of holders) {
    signal(p, 'SIGSTOP');
    try { execFileSync('cp', ['-a', `${p.dataDir}/commitlog`, `${dir}/${p.name}.commitlog`]); } finally { signal(p, 'SIGCONT'); }
  }
  await write(path, 'put', keys, () => ({v: 1}), 50);
  await until(60, 'not replicated', async () => await missing(path, keys, 30, west) === 0);
  await sleep(5);
  await Promise.all(holders.map(kill));
  for (const p of holders) {
    execFileSync('cp', ['-a', `${dir}/${p.name}.commitlog/.`, `${p.dataDir}/commitlog`]);
    [...files(`${p.dataDir}/hints`, /./), ...files(`${dir}/run/${p.name}`, /^(pulse|commitlog|inventory)$/)].forEach(file => fs.rmSync(file));
  }
  const skip = log(first).length;
  await Promise.all([first, second, third].map(p => start(p, 400)));
  say(log(first).slice(skip).match(/The disk is.*/g)?.join('; '));
  const lost = await missing(path, keys, 90);
  promise(!lost, `${lost} of 200 acknowledged documents are 404`);
  await until(90, 'reads fail', async () => await missing(path, keys, 30) === 0);
});
