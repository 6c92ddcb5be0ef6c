// A folder has no deletion markers, so a table that is restored from one must refuse backfills. Otherwise `doc import --if-absent`
// brings back the documents that were deleted, and erased, before the backup. CONTROL=1 restores from a bucket.
// cluster: --sites 1 --nodes 1 --shared-ring --servers 1 --movers 1 --node-heap 256 --frugal --bucket
'use strict';
const {dir, east, say, must, sleep, range, decant, call, until, create, batch, write, promise, probe} = require('../lib');

probe('a-folders-restore-takes-backfills-of-erased-documents', async () => {
  const path = await create('users'), copy = '/v1/tables/copy', backfill = async table => (await batch(east, table, 'backfill', ['k0'], () => ({old: true}))).json.results[0];
  await write(path, 'backfill', range(20).map(i => `k${i}`), () => ({old: true}));
  await write(path, 'delete', ['k0']);
  must((await backfill(path)).skipped, 'the deletion does not hold');
  await sleep(2);
  decant('move', 'start', 'users', '--collect', '1s', '--retain', '0s', '--wait');
  must((await backfill(path)).status === 410, 'the source takes backfills');
  if (process.env.CONTROL) {
    decant('backup', 'schedule', 'hourly', '--bucket', 'main', '--every', 'never');
    decant('backup', 'point', 'hourly');
    decant('table', 'restore', 'copy', '--from', 'users', '--at', 'now', '--placement', 'hot');
  } else {
    decant('backup', `${dir}/backup`, '--table', 'users');
    decant('restore', `${dir}/backup`, '--table', 'users', '--as', 'copy');
  }
  await until(60, 'it is not served', async () => (await call(east, 'GET', `${copy}/docs/k0`)).status === 404);
  say('the backfill gets', JSON.stringify(await backfill(copy)));
  promise((await call(east, 'GET', `${copy}/docs/k0`)).status === 404, 'a backfill has brought an erased document back');
});
