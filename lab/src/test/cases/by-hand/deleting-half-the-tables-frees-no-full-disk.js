// expected to fail
// Promise: M12, S6, and the runbook's "A full disk", step 3. Clients fill a disk with 100 tables. The operator deletes every second one with retain=0s.
// Their space must come back, and writes be taken again. CONTROL=1 stops filling at 60%.
// needs: mount
// cluster: --sites 1 --nodes 1 --servers 1 --movers 1 --shared-ring --node-heap 384 --frugal
'use strict';
const {fs, of, east, sleep, must, range, say, noise, call, create, batch, kill, start, promise, probe} = require('../lib');
const {within} = require('../lib-returning-node'), {shrink} = require('../lib-own-files');
const DISK_MIB = +(process.env.DISK_MIB ?? 800), WAIT = +(process.env.WAIT ?? 180), TABLES = +(process.env.TABLES ?? 100), EVERY = +(process.env.EVERY ?? 2);
probe('deleting-half-the-tables-frees-no-full-disk', async () => {
  const [node] = of('storage'), freeMiB = () => (it => Math.floor(it.bavail * it.bsize / 2 ** 20))(fs.statfsSync(node.dataDir));
  await shrink(node, DISK_MIB);
  await within(120, async () => (await call(east, 'GET', '/v1/tables')).status === 200);
  const tables = [];
  for (let i = 0; i < TABLES; i += 20) tables.push(...await Promise.all(range(20).map(j => create(`t${i + j}`, 'hot', 2))));
  let sent = 0, taken = 0;
  await Promise.all(range(2).map(async () => {
    for (let refused = 0; refused < 20 && !(process.env.CONTROL && taken / 20 > DISK_MIB * 0.6);) {
      const {results = []} = (await batch(east, tables[sent / 20 % TABLES], 'put', range(20).map(() => `k${sent++}`), () => ({x: noise(50000)}))).json;
      const ok = results.filter(it => it.status === 200).length;
      taken += ok;
      refused = ok ? 0 : refused + 1;
      await sleep(refused ? 1 : 0);
    }
  }));
  const before = freeMiB(), gone = tables.filter((_, i) => i % EVERY === 0), owed = Math.round(taken / 21 / EVERY);
  say(`${taken / 20} MB were acknowledged, and ${before} MiB are free`);
  for (const path of gone) must(await within(60, async () => (await call(east, 'DELETE', `${path}?retain=0s`)).status === 202), 'a deletion failed');
  const purged = () => fs.readFileSync(`${process.argv[2]}/logs/${of('mover')[0].name}.log`, 'utf8').split('"storage-purged"').length - 1;
  must(await within(120, () => purged() >= gone.length), `only ${purged()} are purged`);
  say(`${gone.length} tables of ${owed} MiB are purged`);
  const isBack = () => freeMiB() > before + owed / 2;
  let freed = await within(WAIT, isBack);
  if (!freed) { say(`${freeMiB()} MiB are free; restarting the node`); await kill(node); await start(node); await within(90, isBack); }
  let last, more = 0;
  while (more < 40 && (last = await call(east, 'PUT', `${tables[1]}/docs/again${more}`, {x: noise(1e6)})).status === 200) more++;
  say(`${freeMiB()} MiB are free, ${more} MB more were taken: ${last.text}`);
  promise(freed, `${WAIT} s after ${owed} MiB were purged their space was not back; after a restart ${freeMiB()} MiB are free, and a put gets ${last.status}`);
});
