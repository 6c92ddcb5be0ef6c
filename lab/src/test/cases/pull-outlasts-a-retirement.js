// cluster: --sites 2 --nodes 1 --servers 1 --movers 1 --shared-ring --catalog-ring --node-heap 384 --frugal
// The promise: once a site is retired, nothing more arrives from it. Moves count on that.
// An emptied node is pulling from the other site, whose node pauses in the middle of the stream. That site is retired, and the node wakes.
'use strict';
const {fs, of, east, west, sleep, decant, must, range, say, noise, until, table, nameOf, write, kill, listens, starting, documents, promise, probe} = require('./lib');
const {log, signal, within} = require('./lib-returning-node');
const {retire, replace, filesOf, loggedOf, traceable} = require('./lib-sites');

probe('pull-outlasts-a-retirement', async () => {
  const [emptied] = of('storage', east.site, 'hot'), [source] = of('storage', west.site, 'hot'), path = await table('t'), keys = range(1000).map(i => `k${i}`);
  const megabytes = pattern => filesOf(emptied, pattern).reduce((sum, file) => sum + file.bytes / 1e6, 0);
  const logged = () => loggedOf(emptied, keys.map(key => `only-${key}.`));
  // What a flush has taken out of the logs is in files, where a document takes at least 75 KB.
  const arrived = inLogs => inLogs.length + Math.floor(megabytes(/\.sst$/) / 0.075);
  await replace(emptied);
  await write(path, 'put', keys, key => ({...traceable(`only-${key}.`), x: noise(100000)}), 5, west);
  await kill(of('mover', west.site)[0]);
  decant('cluster', 'lag', 'hot', '2s'); // The pull then takes several slow rounds.
  decant(...starting(emptied));
  await until(240, 'no pull began', () => fs.existsSync(emptied.dataDir) && megabytes(/\.(log|sst)$/) > 0.5);

  let before, inTime;
  signal(source, 'SIGSTOP');
  try {
    await sleep(5);
    must(arrived(logged()) < 700, 'the pull ended too soon');
    await retire(west.site);
    before = logged();
    inTime = arrived(before);
  } finally { signal(source, 'SIGCONT'); }
  say(west.site, `is retired, and its node wakes. ${inTime} documents had arrived`);

  promise(await within(180, () => listens(emptied)), 'the node still waits for the retired site');
  await sleep(20);
  const late = logged().filter(it => !before.includes(it));
  promise(!late.length, `${late.length} documents have arrived after the retirement`);
  decant('repair', 'reopen', nameOf(path), '--yes');
  let found;
  await until(120, 'reads fail', () => documents(path).then(all => found = Object.keys(all), () => false));
  promise(found.length <= inTime, `${found.length} documents that only the retired site had are here, but ${inTime} had arrived in time`);
});
