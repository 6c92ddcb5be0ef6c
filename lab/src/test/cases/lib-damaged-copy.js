// Shared by the cases in which one copy of a moving table loses its files. Not a case itself.
'use strict';
const {fs, of, east, decant, must, range, say, call, until, table, write, listens, starting, promise} = require('./lib');
const {within, waitsFor, missing} = require('./lib-returning-node'), {tableFiles, remove, stop, flush} = require('./lib-own-files');

// A read may give its row to both copies, so some are not read before the purge.
const keys = range(200).map(i => `k${i}`), unread = range(200).map(i => `u${i}`);
const reaches = (path, id, state) => until(120, `no move is ${state}`, async () => (await call(east, 'GET', `${path}/moves/${id}`)).json.state === state);

async function filledTable() {
  const path = await table('kept', 'hot', 4);
  await write(path, 'put', [...keys, ...unread], () => ({v: 1}));
  return path;
}

/**
 * Every node of the ring loses its files of rows, and starts again. Three come back by themselves. An only node has nobody to rebuild it,
 * so it must say so and wait, until its operator moves its replicas' folders away.
 */
async function loseRows(ring) {
  const nodes = of('storage', east.site, ring), [only] = nodes;
  for (const node of nodes) await flush(node);
  await Promise.all(nodes.map(stop));
  nodes.forEach(node => remove(tableFiles(node, /\.sst$/)));
  nodes.forEach(node => decant(...starting(node)));
  if (nodes.length === 1) {
    promise(await within(120, async () => (await waitsFor(only)).includes('no other replica can rebuild it')), `it does not say that it is damaged: ${await waitsFor(only)}`);
    say(await waitsFor(only));
    await stop(only);
    fs.renameSync(`${only.dataDir}/replicas`, `${only.dataDir}/damaged`);
    decant(...starting(only));
  }
  for (const node of nodes) promise(await within(180, () => listens(node)), `${node.name} did not come back: ${await waitsFor(node)}`);
}

/** The move is promoted. No document may be missing then, nor once the other copy is purged. */
async function keepsAll(path, id, what) {
  await reaches(path, id, 'promoted');
  const promoted = await missing(path, keys, 60);
  await call(east, 'POST', `${path}/moves/${id}/expire`);
  const expired = await missing(path, keys, 60);
  await reaches(path, id, 'purged');
  const purged = await missing(path, [...keys, ...unread], 60);
  must(![promoted, expired, purged].includes(undefined), 'reads fail');
  promise(promoted + expired + purged === 0, `of the acknowledged documents, ${promoted} are 404 once the ${what} is promoted, ${expired} once it is expired, and ${purged} once it is purged`);
}

async function promoteDamagedMirror() {
  const path = await filledTable(), {id} = (await call(east, 'POST', `${path}/moves`, {placement: 'cold', hold: true})).json;
  await reaches(path, id, 'consistent');
  await loseRows('cold');
  // No read until now: it would give its row to both copies.
  must((await call(east, 'POST', `${path}/moves/${id}/promote`)).status === 202, 'the promotion was refused');
  await keepsAll(path, id, 'move');
}

async function rollBackToDamagedCopy() {
  const path = await filledTable(), {id} = (await call(east, 'POST', `${path}/moves`, {placement: 'cold'})).json;
  await reaches(path, id, 'promoted');
  await loseRows('hot');
  must(await missing(path, keys, 60) === 0, 'the primary is not whole');
  const back = (await call(east, 'POST', `${path}/moves/${id}/cancel`)).json;
  must(back.id, 'the rollback was refused');
  await keepsAll(path, back.id, 'rollback');
}
module.exports = {promoteDamagedMirror, rollBackToDamagedCopy};
