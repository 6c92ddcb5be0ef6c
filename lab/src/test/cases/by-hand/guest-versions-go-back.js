// A site does not store a table, and uses its host's replicas. It puts a document, and its feed reports that. The host is lost before the
// next storing site has the put, and is retired. That the put is gone is a stated limit. But the guest then acknowledges a patch with a
// version below that of the put, which it has acknowledged and reported, and its feed goes on as if nothing had happened. A consumer that
// keeps the greatest version, as the manual says, drops that patch and every later one, and keeps a document that the table does not have.
// Expected: a write's version is above all that its site has acknowledged or read, so the consumer ends with the table's document
// Or else the feed gets 410, or the patch is refused.
// Cause: Change.patched and Change.replace keep the root of whatever row the next host has. Feeds.unfinished and LostLogs.hasMissed ask
// only whether a feed lacks entries, and not whether it has reported some that no remaining site has.
// CONTROL=1: the put reaches the next site before the host is lost.
// expected to fail
// cluster: --sites 3 --nodes 1 --servers 1 --movers 1 --node-heap 320 --frugal
'use strict';
const {cluster, sleep, decant, must, say, call, until, nameOf, promise, probe} = require('../lib');
const {serverOf, tableWith, lose, retire, holds} = require('./lib-guests');

probe('guest-versions-go-back', async () => {
  const [guest, second, host] = cluster().sites.map(serverOf);
  decant('placement', 'add', 'two', '--ring', 'cold', '--sites', `${host.site},${second.site}`);
  const path = await tableWith('orders', {placement: 'two', shards: 2, home: second.site}), doc = `${path}/docs/k`;
  must((await call(guest, 'PUT', '/v1/feeds/f', {tablePrefix: nameOf(path)})).status === 200, 'no feed');
  let kept, hasExpired = false;
  const consume = () => until(60, 'the feed does not catch up', async () => {
    const {status, json} = await call(guest, 'GET', '/v1/feeds/f/changes');
    if (status !== 200) return hasExpired = status === 410;
    for (const change of json.changes) kept = kept?.version > change.version ? kept : change;
    await call(guest, 'POST', '/v1/feeds/f/acks', {ack: json.ack});
    return json.caughtUp;
  });
  const arrives = async version => must((await call(second, 'GET', `${doc}?atLeast=${version}&wait=30s`)).status === 200, 'a put did not arrive');
  await arrives((await call(guest, 'PUT', doc, {state: 'first'})).json.version);

  if (!process.env.CONTROL) decant('cluster', 'cut', host.site, '--to', second.site);
  const put = await call(guest, 'PUT', doc, {state: 'second'});
  must(put.status === 200, 'the put failed');
  if (process.env.CONTROL) await arrives(put.json.version);
  await consume();
  must(kept.version === put.json.version, 'the feed did not report the put');
  await lose(host.site);
  await retire(host.site, guest);

  let patch;
  if (!await holds(30, async () => (patch = await call(guest, 'PATCH', doc, {paid: true})).status === 200)) return say(`the patch is refused: ${patch.text}`);
  await sleep(2);
  await consume();
  const found = await call(guest, 'GET', doc);
  say(`the put had ${put.json.version}, and the later patch has ${patch.json.version}`);
  say(`the table has ${found.text}, and the consumer ${hasExpired ? 'got 410' : `has ${JSON.stringify(kept.doc)}`}`);
  promise(hasExpired || kept.doc?.paid, 'an acknowledged patch has a lesser version than an earlier put of its site, so the feed\'s consumer never takes it');
});
