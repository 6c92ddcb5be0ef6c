// cluster: --sites 3 --nodes 1 --servers 1 --movers 1 --shared-ring --node-heap 384 --frugal
// The promise: nothing that a retired site holds reaches the others.
// A node's data and its run.dir are put back to before the retirement, in a new container (links stand in for older volumes), so it shows no damage, and has no marker.
// The retired site is reachable again, and serves on. The only witness that has seen a later disk is paused.
// may say "the retired site did not serve on": the link holds a notice of the retirement for up to 30 s, and a site that gets one rightly stops
'use strict';
const {fs, execFileSync, dir, cluster, of, east, west, sleep, decant, must, range, call, until, table, kill, start, listens, promise, probe} = require('./lib');
const {log, signal} = require('./lib-returning-node'), {memoryOf} = require('./lib-old-volumes');

probe('old-disk-hears-a-retired-site', async () => {
  const lost = cluster().sites[2], [far] = of('server', lost), [node] = of('storage'), folders = [node.dataDir, `${dir}/run/${node.name}`];
  const path = await table('t', 'hot', 1, [east, west, far]), late = [];
  decant('cluster', 'cut', lost);
  await kill(node);
  folders.forEach(folder => execFileSync('cp', ['-a', folder, `${folder}.old`]));
  // The copy's files have later change times than its last beat, which a volume's would not.
  for (const pulse of folders.map(folder => `${folder}.old/pulse`)) {
    const beat = fs.readFileSync(pulse);
    beat.writeBigInt64BE(BigInt(Date.now() + 3600e3), 24);
    fs.writeFileSync(pulse, beat);
  }
  await start(node);
  await sleep(5); // until the other site has heard of the later disk
  await until(120, 'the retirement was refused', async () => (await call(east, 'POST', '/v1/retirements', {sites: [lost]})).status === 202);
  for (const server of [east, west]) await until(180, 'not retired', async () => (await call(server, 'GET', '/v1/sites')).json.sites?.some(it => it.state === 'retired'));

  // With no mover, nobody tells the retired site, nor fences again.
  for (const p of [of('mover')[0], of('mover', west.site)[0], node]) await kill(p);
  for (const folder of folders) {
    fs.rmSync(folder, {recursive: true});
    fs.symlinkSync(`${folder}.old`, folder);
  }
  fs.rmSync(memoryOf(node));
  await sleep(20); // Until the link has dropped the notices that it held.
  const [witness] = of('storage', west.site), skip = log(node).length;
  signal(witness, 'SIGSTOP');
  try {
    decant('cluster', 'heal');
    decant('cluster', 'start', node.name);
    for (const i of range(40)) {
      if ((await call(far, 'PUT', `${path}/docs/late-${i}`, {v: 1})).status === 200) late.push(`late-${i}`);
      await sleep(1);
    }
  } finally { signal(witness, 'SIGCONT'); }
  must(late.length > 25, 'the retired site did not serve on');

  await until(240, 'the node did not come back', async () => log(node).slice(skip).includes('Caught up') && await listens(node));
  let scan;
  await until(120, 'reads fail', async () => (scan = await call(east, 'GET', `${path}/docs`)).status === 200);
  promise(!scan.json.docs.length, `${scan.json.docs.length} of the ${late.length} writes that the retired site took afterwards are in ${east.site}`);
});
