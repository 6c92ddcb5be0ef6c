// cluster: --sites 2 --nodes 3 --servers 1 --movers 1 --shared-ring --node-heap 384 --frugal
// "A node that comes back with an old disk catches up before it votes." The two replicas that hold 200 documents get older copies of their write-ahead logs,
// and reboot. The same files are there, and the third has seen no later disk. The other site has the documents.
'use strict';
const {fs, of, west, sleep, range, until, table, write, start, kill, reboot, promise, probe} = require('./lib'), {signal, files, missing} = require('./lib-returning-node');

probe('old-logs-and-reboot', async () => {
  const [first, second, third] = of('storage', undefined, 'hot'), holders = [first, second], path = await table('kept', 'hot', 4), keys = range(200).map(i => `k${i}`), logs = new Map();
  await kill(third);
  for (const p of holders) {
    signal(p, 'SIGSTOP');
    try { files(p.dataDir, /\.log$/).forEach(file => logs.set(file, fs.readFileSync(file))); } finally { signal(p, 'SIGCONT'); }
  }
  await write(path, 'put', keys, () => ({v: 1}), 50);
  await until(60, 'not replicated', async () => await missing(path, keys, 30, west) === 0);
  await sleep(5);
  await Promise.all(holders.map(kill));
  logs.forEach((bytes, file) => fs.writeFileSync(file, bytes));
  holders.forEach(reboot);
  await Promise.all([first, second, third].map(p => start(p, 400)));
  const lost = await missing(path, keys, 90);
  promise(!lost, `${lost} of 200 acknowledged documents are 404`);
  await until(90, 'reads fail', async () => await missing(path, keys, 30) === 0);
});
