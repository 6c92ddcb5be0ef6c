// Shared by the cases that take a cluster from an earlier release to this one. Not a case itself.
'use strict';
const {dir, east, west, must, noise, call, until, create, write, decant} = require('./lib');
const {same, answer, contents, reaches, move, keys} = require('./lib-upgrade');
const as = token => ({authorization: `Bearer ${token}`});
const filled = async name => { const path = await create(name, 'hot', 4); await write(path, 'put', keys(300), key => ({key, pad: noise(200)})); await write(path, 'delete', keys(20)); return path; };

/** What operators have done over the years, with `old` for the earlier release's command. Gives the check that it is all still so. */
async function history(old) {
  const [kept, moved, gone, reborn] = await Promise.all(['kept', 'moved', 'gone', 'reborn'].map(filled));
  await answer(east, 'PUT', `${kept}/docs/large`, {pad: noise(1e6)});
  must((await answer(east, 'PUT', '/v1/placements/attic', {ring: 'hot', profile: 'cold'})).status < 300, 'no placement');
  const purged = await move(east, moved, {shards: 2, retain: '0s'}, 'purged', 'first');
  const retaining = await move(east, moved, {placement: 'attic', shards: 8, retain: '1h'});
  await write(moved, 'put', ['after-the-move'], () => ({n: 1}));
  const [goneHad, rebornHad] = [await contents(east, gone), await contents(east, reborn)];
  for (const path of [gone, reborn]) await answer(east, 'DELETE', `${path}?retain=1h`, undefined, {'idempotency-key': 'deletion'});
  await until(60, 'not deleted', async () => (await call(west, 'GET', reborn)).status === 404);
  await write(await create('reborn'), 'put', ['second-life'], () => ({n: 2}));
  const [reader, revoked] = [await issue(east, 'reader'), await issue(east, 'revoked')];
  await answer(east, 'DELETE', `/v1/tokens/${revoked.id}`);
  const reservation = (await answer(east, 'POST', `${kept}/reservations/reserved`)).json.reservation;
  old('backup', `${dir}/backup`, '--table', 'kept');
  const had = new Map(await Promise.all([kept, moved, reborn].map(async path => [path, await contents(east, path)])));
  const audit = async () => (await answer(east, 'GET', '/v1/audit?limit=1000')).json.entries, audited = await audit();

  // It lasts only ten minutes, so a long case uses it ahead of the check. That leaves the table as it was.
  let isUsed = false;
  async function useReservation() {
    if (isUsed) return;
    isUsed = true;
    same((await answer(east, 'PUT', `${kept}/docs/reserved?reservation=${reservation}`, {n: 3})).status, 200, 'a reservation');
    await answer(east, 'DELETE', `${kept}/docs/reserved`);
  }

  return Object.assign(async () => {
    for (const server of [east, west]) {
      for (const [path, documents] of had) same(await contents(server, path), documents, `${path} in ${server.site}`);
      same(await contents(server, gone, '&deleted=true'), goneHad, 'the deleted table');
      same(await contents(server, reborn, '&deleted=true'), rebornHad, 'the deleted table whose name is used again');
      same((await answer(server, 'GET', `${kept}/docs/k99`, undefined, as(reader.token))).status, 200, 'a token');
      same((await answer(server, 'GET', `${kept}/docs/k99`, undefined, as(revoked.token))).status, 401, 'a revoked token');
      same((await answer(server, 'GET', `${moved}/moves/${purged}`)).status, 200, 'an old move');
    }
    const entries = await audit();
    same(entries.filter(it => audited.some(before => before.requestId === it.requestId)), audited, 'the audit record');
    same((await answer(west, 'POST', `${moved}/moves`, {shards: 2, retain: '0s'}, {'idempotency-key': 'first'})).json.id, purged, 'a repeated move');
    await answer(west, 'DELETE', `${reborn}?retain=1h`, undefined, {'idempotency-key': 'deletion'});
    same((await answer(west, 'GET', reborn)).status, 200, 'the table after a repeated deletion');
    decant('restore', `${dir}/backup`, '--table', 'kept', '--as', 'restored');
    same(await contents(east, '/v1/tables/restored'), had.get(kept), 'the restored backup');
    await useReservation();
    const back = await answer(east, 'POST', `${moved}/moves/${retaining}/cancel`);
    same(back.status, 202, 'a rollback');
    await reaches(east, moved, back.json.id, 'promoted');
    await answer(east, 'POST', `${moved}/moves/${back.json.id}/expire`);
    await reaches(east, moved, back.json.id, 'purged');
    for (const server of [east, west]) same(await contents(server, moved), had.get(moved), 'the table after its rollback');
  }, {useReservation});
}
const issue = async (server, name) => (await answer(server, 'POST', '/v1/tokens', {name, role: 'reader'})).json;

module.exports = {filled, history};
