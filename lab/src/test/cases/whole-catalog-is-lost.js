// cluster: --sites 1 --nodes 3 --catalog-ring --servers 1 --movers 1 --node-heap 256 --frugal
// The only site's three catalog nodes start without their disks, as when a volume is not mounted. No table may be said not to exist,
// and once the disks are back all must be there.
'use strict';
const {fs, cluster, of, east, call, until, table, decant, sleep, say, range, write, kill, starting, readyz, documents, promise, probe} = require('./lib');

probe('whole-catalog-is-lost', async () => {
  const path = await table('t'), nodes = of('storage', east.site, cluster().catalogRing), keys = range(100).map(String);
  await write(path, 'put', keys, key => ({key}));
  await Promise.all(nodes.map(kill));
  nodes.forEach(node => fs.renameSync(node.dataDir, `${node.dataDir}.away`));
  nodes.forEach(node => decant(...starting(node)));
  const wrong = new Set();
  for (const turn of range(16)) {
    if (turn === 8) { await kill(east); decant(...starting(east)); }
    const [doc, list] = [await call(east, 'GET', `${path}/docs/1`), await call(east, 'GET', '/v1/tables')];
    say(doc.status, doc.json.code, list.status, list.json.tables?.length, await Promise.all(nodes.map(readyz)));
    if (doc.status === 404) wrong.add(`a document got 404 ${doc.json.code}`);
    if (list.json.tables?.length === 0) wrong.add('no table was listed');
    await sleep(4);
  }
  await Promise.all(nodes.map(kill));
  for (const node of nodes) { fs.rmSync(node.dataDir, {recursive: true}); fs.renameSync(`${node.dataDir}.away`, node.dataDir); decant(...starting(node)); }
  await until(120, 'the table did not come back', async () => (await call(east, 'GET', `${path}/docs/1`)).status === 200).catch(e => wrong.add(e.message));
  promise(!wrong.size, [...wrong].join('; '));
  promise(Object.keys(await documents(path)).length === keys.length, 'documents are gone');
});
