// Promise: no torn sector loses a write or changes an answer. The nodes end amid writes and moves, and a sector of each of their own files is left as zeros or noise,
// on every node. On one node so is a sector of each file of rows, write-ahead log, MANIFEST or CURRENT. There is one site, and a node missed the last writes. ROUNDS=n.
// cluster: --sites 1 --nodes 3 --servers 1 --movers 1 --shared-ring --node-heap 384 --frugal
'use strict';
const {fs, crypto, execFileSync, of, reboot, sleep, range, say, must, probe} = require('../lib');
const {signal} = require('../lib-power');
const {stop, startAll, traffic} = require('../lib-faulty-disks');
const SECTOR = 512, OWN = [/^note$/, /^note.spare$/, /(^|\/)identity$/, /\/(OPTIONS.*|IDENTITY)$/], ROWS = [/\.sst$/, /\.log$/, /\/MANIFEST/, /\/CURRENT$/];

/** Only sectors that hold something. Gives the number of files. */
function garble(node, names, fill) {
  const files = execFileSync('find', [node.dataDir, '-type', 'f', '-printf', '%P\n']).toString().split('\n').filter(name => names.test(name));
  return files.filter(name => {
    const path = `${node.dataDir}/${name}`, bytes = fs.readFileSync(path), sector = i => bytes.subarray(i * SECTOR, (i + 1) * SECTOR);
    const used = range(Math.ceil(bytes.length / SECTOR)).filter(i => sector(i).some(Boolean));
    if (used.length) { const torn = sector(used[crypto.randomInt(used.length)]); fill(torn.length).copy(torn); fs.writeFileSync(path, bytes, {flag: 'r+'}); }
    return used.length;
  }).length;
}

probe('garbled-sectors', async () => {
  const nodes = of('storage'), load = await traffic();
  for (const round of range(+(process.env.ROUNDS ?? 16))) {
    const kind = round % 8, names = [...OWN, ...ROWS][kind], fill = round % 16 < 8 ? crypto.randomBytes : Buffer.alloc;
    await load.during(async () => { signal([nodes[0]], 'SIGSTOP'); await sleep(2); await stop(nodes, 'SIGKILL'); });
    const files = (kind < OWN.length ? nodes : [nodes[1]]).map(node => garble(node, names, fill));
    must(files.some(Boolean), `no file is named ${names}`);
    nodes.forEach(reboot);
    say(`${files} files of ${names}, and the disks were ${await startAll(nodes)}:`, await load.check());
  }
});
