// cluster: --sites 2 --nodes 1 --servers 1 --movers 1 --shared-ring --catalog-ring --node-heap 384 --frugal
// The promise: once a site is retired, nothing more arrives from it. Moves count on that.
// An emptied node is pulling from the other site, whose node pauses in the middle of the stream. That site is retired, and the node wakes.
// A stream has connections of its own, which the fence's filter does not see.
'use strict';
const {fs, dir, of, east, west, sleep, decant, must, range, say, noise, call, until, table, write, kill, listens, start, promise, probe} = require('./lib');
const {signal, within, missing} = require('./lib-returning-node');

probe('pull-outlasts-a-retirement', async () => {
  const [emptied] = of('storage', east.site, 'hot'), [source] = of('storage', west.site, 'hot'), path = await table('t'), keys = range(200).map(i => `k${i}`);
  const folder = `${emptied.dataDir}/data/decant_hot`, yaml = `${dir}/conf/${source.name}/cassandra.yaml`;
  const isStreaming = () => { try { return fs.readdirSync(folder, {recursive: true}).some(file => file.includes('txn_stream')); } catch { return false; } };
  await Promise.all([emptied, source].map(kill));
  fs.rmSync(emptied.dataDir, {recursive: true});
  fs.writeFileSync(yaml, fs.readFileSync(yaml, 'utf8').replace(/^stream_throughput_outbound:.*/m, 'stream_throughput_outbound: 1MiB/s'));
  await start(source);
  await write(path, 'put', keys, () => ({x: noise(100000)}), 5, west);
  // Only the stream may bring the documents.
  await Promise.all([source, ...of('mover', west.site)].map(kill));
  fs.readdirSync(`${source.dataDir}/hints`).forEach(file => fs.rmSync(`${source.dataDir}/hints/${file}`));
  await start(source);
  decant('cluster', 'start', emptied.name);
  await until(240, 'no stream began', isStreaming);

  signal(source, 'SIGSTOP');
  try {
    await sleep(1);
    must(isStreaming(), 'the stream ended too soon');
    await until(90, 'the retirement was refused', async () => (await call(east, 'POST', '/v1/retirements', {sites: [west.site]})).status === 202);
    await until(180, 'not retired', async () => (await call(east, 'GET', '/v1/sites')).json.sites?.some(it => it.state === 'retired'));
  } finally { signal(source, 'SIGCONT'); }
  say(west.site, 'is retired, and its node wakes');

  promise(await within(180, () => listens(emptied)), 'the node still waits for the retired site');
  const lacking = await missing(path, keys.slice(0, 10), 120);
  must(lacking !== undefined, 'reads fail');
  promise(lacking === 10, `${10 - lacking} of 10 documents that only the retired site had have arrived after the retirement`);
});
