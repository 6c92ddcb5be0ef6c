// Not a case: times a put, a small move, a move of 1 GB and its rollback, through the HTTP API alone, so that any two commits can be compared.
// From a checkout, with a cluster that is up in DIR: node lab/src/test/cases/time-the-basics.js DIR [MEGABYTES]
'use strict';
const {east, sleep, must, range, noise, call, table, write} = require('./lib');
const megabytes = +(process.argv[3] ?? 1000);
const median = values => values.sort((a, b) => a - b)[values.length >> 1];
const timed = async work => { const began = performance.now(); await work(); return performance.now() - began; };
const inTurn = async (count, work) => { const times = []; for (const i of range(count)) times.push(await timed(() => work(i))); return times; };
const send = async (...request) => { const answer = await call(east, ...request); must(answer.status < 300, answer.text); return answer.json; };

async function reach(state, path, move) {
  for (const end = Date.now() + 600e3; (await send('GET', `${path}/moves/${move.id}`)).state !== state; await sleep(0.02)) must(Date.now() < end, `it is not ${state}`);
}

(async () => {
  const small = await table('small', 'hot', 4), large = await table('large', 'hot', 16), figures = {};
  await write(small, 'put', range(400).map(String), () => ({text: noise(1000)}));
  figures.putMs = median((await inTurn(4000, i => send('PUT', `${small}/docs/${i % 400}`, {i}))).slice(3000));
  if ((await call(east, 'POST', `${small}/reservations/k`)).status === 200) {
    figures.reservedPutMs = median((await inTurn(2000, async i => {
      const {reservation} = await send('POST', `${small}/reservations/${i % 400}`);
      await send('PUT', `${small}/docs/${i % 400}?reservation=${encodeURIComponent(reservation)}`, {i});
    })).slice(1000));
  }
  figures.smallMoveMs = median(await inTurn(11, async i => reach('purged', small, await send('POST', `${small}/moves`, {placement: i % 2 ? 'hot' : 'cold', retain: '0s'}))));

  figures.writeMs = await timed(() => write(large, 'put', range(megabytes * 100).map(String), () => ({text: noise(10000)}), 50));
  await sleep(20);
  let move, back;
  figures.largeMoveMs = await timed(async () => reach('promoted', large, move = await send('POST', `${large}/moves`, {placement: 'cold'})));
  await write(large, 'put', range(megabytes).map(String), () => ({text: noise(10000)}), 50);
  figures.rollbackMs = await timed(async () => reach('promoted', large, back = await send('POST', `${large}/moves/${move.id}/cancel`)));
  figures.purgeMs = await timed(async () => { await send('POST', `${large}/moves/${back.id}/expire`); await reach('purged', large, back); });
  console.log(Object.entries(figures).map(([name, value]) => `${name}=${value.toFixed(value < 100 ? 2 : 0)}`).join(' '));
})();
