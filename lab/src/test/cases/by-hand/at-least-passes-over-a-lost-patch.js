// A site does not store a table, and uses its host's replicas. It patches a document, and the host is lost and retired before the next
// storing site has that patch. The guest then patches another field. From then on, a read with `atLeast` of the first patch's version gets
// 200, with a document that lacks that patch and has nothing that overrules it.
// Expected: such a read gives that write or one that overrules it, or else 503 not-yet or 410 version-forgotten.
// Cause: DocumentVersion.covers goes by each site's latest timestamp, which is right only while every patch of a site builds on its last.
// A guest's patch at its next host does not, and Change.patched leaves no sign of that.
// CONTROL=1: the first patch reaches the next site before the host is lost.
// expected to fail
// cluster: --sites 3 --nodes 1 --servers 1 --movers 1 --node-heap 320 --frugal
'use strict';
const {cluster, decant, must, say, call, promise, probe} = require('../lib');
const {serverOf, tableWith, lose, retire, holds} = require('./lib-guests');

probe('at-least-passes-over-a-lost-patch', async () => {
  const [guest, second, host] = cluster().sites.map(serverOf);
  decant('placement', 'add', 'two', '--ring', 'cold', '--sites', `${host.site},${second.site}`);
  const path = await tableWith('orders', {placement: 'two', shards: 2, home: second.site}), doc = `${path}/docs/k`;
  const arrives = async version => must((await call(second, 'GET', `${doc}?atLeast=${version}&wait=30s`)).status === 200, 'a write did not arrive');
  await arrives((await call(guest, 'PUT', doc, {state: 'new'})).json.version);

  if (!process.env.CONTROL) decant('cluster', 'cut', host.site, '--to', second.site);
  const first = await call(guest, 'PATCH', doc, {paid: true});
  must(first.status === 200, 'the patch failed');
  if (process.env.CONTROL) await arrives(first.json.version);
  await lose(host.site);
  await retire(host.site, guest);

  if (!await holds(30, async () => (await call(guest, 'PATCH', doc, {shipped: true})).status === 200)) return say('the second patch is refused');
  const found = await call(guest, 'GET', `${doc}?atLeast=${first.json.version}`);
  say(`the read gave ${found.status} ${found.text}`);
  promise(found.status !== 200 || found.json.paid, `a read with atLeast of a patch gave 200 without that patch: ${found.text}`);
});
