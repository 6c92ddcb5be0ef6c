// cluster: --sites 1 --nodes 3 --servers 1 --movers 1 --shared-ring
// Under writes, a node that has rebooted votes within 10 s, and it and its neighbours have read less than a tenth of its data by then. It then loses its
// disk, and is rebuilt. Each time it must serve what only it and a dead neighbour had. GB=10 makes the table larger,
// and BATCH=100 the writes ten times as many.
'use strict';
const {fs, of, sleep, range, now, say, noise, table, write, kill, reboot, start, probe, promise} = require('../lib');
const {missing} = require('../lib-returning-node');

const bytesRead = p => Number(fs.readFileSync(`/proc/${now(p).pid}/io`, 'utf8').match(/rchar: (\d+)/)[1]);
const readBy = nodes => nodes.map(bytesRead).reduce((sum, it) => sum + it);

probe('a-return-costs-what-was-missed', async () => {
  const [first, second, third] = of('storage'), path = await table('large', 'hot', 16), bytes = (process.env.GB ?? 1) * 1e9;
  await write(path, 'put', range(bytes / 4000).map(i => `k${i}`), () => ({v: noise(4000)}), 200);
  say('loaded');
  await sleep(30); // Compactions read too.

  let writing = true;
  const writer = (async () => {
    for (let i = 0; writing; i++, await sleep(0.05)) await write(path, 'put', range(process.env.BATCH ?? 10).map(k => `w${i}-${k}`), () => ({v: noise(1000)}));
  })();
  writer.catch(() => {}); // It is awaited below.

  async function comesBack(what, harm) {
    const keys = range(200).map(i => `${what}${i}`);
    await kill(third);
    await write(path, 'put', keys, () => ({v: 1}));
    await kill(first);
    harm();
    await start(third);
    await sleep(5);
    const before = readBy([second, third]), began = Date.now();
    await start(first, 900);
    const seconds = (Date.now() - began) / 1000, read = readBy([first, second, third]) - before;
    say(`${what}: it votes after ${seconds} s, and the three have read ${(read / 1e6).toFixed(0)} MB from files and sockets, it alone ${(bytesRead(first) / 1e6).toFixed(0)}`);
    await kill(second);
    promise(await missing(path, [...keys, ...range(200).map(i => `k${i}`)], 30) === 0, `documents are missing after it was ${what}`);
    await start(second);
    return {seconds, read};
  }

  const {seconds, read} = await comesBack('rebooted', () => reboot(first));
  await comesBack('emptied', () => fs.rmSync(first.dataDir, {recursive: true}));
  writing = false;
  await writer;
  promise(seconds < 10 && read < bytes / 10, `the reboot took ${seconds} s, and ${read} bytes were read`);
});
