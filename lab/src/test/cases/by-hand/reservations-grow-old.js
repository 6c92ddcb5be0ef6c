// cluster: --sites 2 --nodes 3 --shared-ring --servers 1 --movers 1 --node-heap 256 --frugal
// Writes are repeated with their reservations for MINUTES (14), through moves, restarts and lost disks, while others change their keys. Each repeat must get
// its first answer, or 410 after ten minutes, and change nothing. A reservation that is first used late takes effect once, or not at all.
'use strict';
const {fs, of, sleep, range, say} = require('../lib');
const {clock, pick, tally, count, check, checkLogs, insist, send, read, reserve} = require('../lib-record');
const {restart} = require('../lib-storm');
const {east, aTable, move, playParts} = require('../lib-letter');

const KINDS = [
  version => ({op: 'put', ifMatch: version, doc: {n: 'repeated'}}),
  () => ({op: 'put', ifMatch: '*', doc: {n: 'repeated'}}),
  () => ({op: 'put', ifNoneMatch: '*', doc: {n: 'repeated'}}),
  () => ({op: 'delete', ifMatch: '*'}),
  () => ({op: 'patch', doc: {n: 'repeated'}}),
  () => ({op: 'put', doc: {n: 'repeated'}}),
];

playParts('reservations-grow-old', {
  async repeats() {
    const t = await aTable(), {table} = t, writes = [], answerTo = op => insist(() => send(east, {table, ...op}));
    for (const [i, kind] of range(4).flatMap(() => KINDS).entries()) {
      const key = `k${i}`, turn = Math.floor(i / KINDS.length), {version} = await answerTo({op: turn === 1 ? 'delete' : 'put', key, ...turn !== 1 && {doc: {n: 0}}});
      const born = clock(), op = {...kind(version), key, reservation: await reserve(east, {table, key})}, isLate = turn === 3 && kind !== KINDS.at(-1);
      writes.push({op, born, first: isLate ? undefined : await answerTo(op)});
    }
    for (let round = 1, end = clock() + (process.env.MINUTES ?? 14) * 60e3; clock() < end; round++, await sleep(25)) {
      for (const write of writes.filter(it => it.first || clock() - it.born > 570e3)) {
        const {op, born} = write, {key} = op;
        await answerTo({key, ...pick([{op: 'put', doc: {n: round}}, {op: 'put', ifMatch: '*', doc: {n: round}}, {op: 'patch', doc: {n: round}}, {op: 'delete'}])});
        const before = await read(east, table, key), answer = await answerTo(op), after = await read(east, table, key);
        if (write.first || answer.status >= 400) check('a repeat changes nothing', before.status === after.status && before.version === after.version, op, before, answer, after);
        if (answer.status === 410) check('a reservation lasts ten minutes', answer.t1 - born >= 600e3, op, answer);
        else if (write.first) check('a repeat gets the first answer', answer.status === write.first.status && answer.version === write.first.version, op, write.first, answer);
        else write.first = answer;
        count('repeats');
      }
      const node = pick(of('storage'));
      await [() => move(t, {shards: round % 8 === 4 ? 8 : 2}), () => restart(node, () => fs.rmSync(node.dataDir, {recursive: true})), () => restart(pick([...of('server'), ...of('mover')]), () => {}), () => {}][round % 4]();
    }
    say(JSON.stringify(tally));
    checkLogs();
  },
});
