// Single calls, each held to the answer that the API's page gives for it.
'use strict';
const {say, fresh, probe} = require('./lib');
const {same, check, judge, sites, ask, insist, alone, eventually, createTable} = require('./lib-record');
const {verb} = require('./lib-storm');

const [east, west] = sites();
/** Checks a status, or a status and its code. `4xx` is any refusal, and `|` separates answers that will do. */
async function gets(wanted, what, asked) {
  const answer = await asked, got = [`${answer.status}`, `${answer.status} ${answer.json.code}`, `${`${answer.status}`[0]}xx`];
  check(`${what} gets ${wanted}`, `${wanted}`.split('|').some(it => got.includes(it)), answer);
  return answer;
}
const equal = (what, found, wanted) => check(what, same(found, wanted), found, wanted);
async function aTable(fields, name = fresh('letter')) {
  const table = await createTable(name, fields), call = op => (key, more, where = east, how = alone) => how(where, {op, table, key, ...more});
  const write = op => (key, doc, more, ...rest) => call(op)(key, {doc, ...more}, ...rest);
  return {table, path: `/v1/tables/${table}`, get: call('get'), remove: call('delete'), put: write('put'), patch: write('patch')};
}
async function inACut(act) {
  await verb('cluster', 'cut', west);
  try { return await act(); } finally { await verb('cluster', 'heal'); }
}
async function repair({table}) {
  const {id} = (await insist(() => ask(east, 'POST', '/v1/repairs', {tables: [table]}))).json;
  await eventually('a repair ends', 120, async () => (await ask(east, 'GET', `/v1/repairs/${id}`)).json.state === 'done');
}
async function move({path}, order, isDone = it => it.state === 'purged', seconds = 180) {
  const {id} = (await gets(202, 'a move', ask(east, 'POST', `${path}/moves`, {retain: '0s', ...order}))).json, look = async () => (await ask(east, 'GET', `${path}/moves/${id}`)).json;
  if (id) await eventually('a move ends', seconds, async () => isDone(await look()), look);
}
/** Plays the parts that PARTS names, or all. */
const playParts = (name, parts) => probe(name, async () => {
  for (const part of process.env.PARTS?.split(',') ?? Object.keys(parts)) {
    say(part);
    await parts[part]();
  }
  judge();
});

module.exports = {east, west, gets, equal, aTable, inACut, repair, move, playParts};
