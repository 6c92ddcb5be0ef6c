// An erasure waits only for purges, dead nodes and feeds. No fault is needed.
// A table moves A -> B -> C, and the FIRST move is rolled back. Documents are deleted. C expires, and a collecting move is ordered before C's purge.
// The nodes must not keep a folder aside for the deleted documents, though the table does not descend from B, which filled C.
// CONTROL=1 leaves out the move to B.
// cluster: --sites 2 --nodes 1 --servers 1 --movers 1 --shared-ring --node-heap 256 --frugal --delay 200ms
const {cluster, spawnSync, east, sleep, range, say, must, call, until, table, write, promise, probe} = require('../lib');
probe('a-rollback-over-two-moves-stalls-erasures', async () => {
  const all = await Promise.all(range(4).map(async () => {
    const t = await table('t'), look = async id => (await call(east, 'GET', `${t}/moves/${id}`)).json, keys = range(10).map(i => `k${i}`);
    const order = async (path, body, done = m => m.promotedEverywhere) => { const r = await call(east, 'POST', `${t}/moves${path}`, body); must(r.status === 202, r.text); while (!done(await look(r.json.id))) await sleep(0.03); return r.json.id; };
    await write(t, 'put', keys, k => ({k}));
    const first = await order('', {shards: 2, retain: '1h'});
    if (!process.env.CONTROL) await order('', {shards: 4, retain: '0s'}, m => m.state === 'purged');
    const back = await order(`/${first}/cancel`);
    await write(t, 'delete', keys.slice(5)); await sleep(2);
    await order(`/${back}/expire`, undefined, m => m.state !== 'promoted');
    const collection = await order('', {collect: '1s', retain: '0s'}, m => m.state === 'purged');
    let m;
    await until(35, '', async () => (m = await look(collection)).erased).catch(() => {});
    say(`erased ${m.erased}, waiting for ${m.waitingFor}`);
    must(m.erased || /aside/.test(m.waitingFor), 'the erasure is only slow');
    return m.erased;
  }));
  const files = spawnSync('find', [...cluster().processes.flatMap(p => p.dataDir ?? []), '-type', 'f', '-path', '*/aside/*'], {encoding: 'utf8'}).stdout.split('\n').length - 1;
  promise(all.every(Boolean), `${all.filter(it => !it).length} of 4 erasures wait for an operator, with ${files} files in aside/`);
});
