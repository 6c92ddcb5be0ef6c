// All tries with one reservation get one status. A reservation gets 410 reservation-expired while a collecting
// move is at `created`. If that move is cancelled before `mirroring`, a later try with it must get 410 too.
// It needs a reservation that is older than the move's `collect`. The hold only keeps the move at `created`, as a long fill would.
// CONTROL=1 cancels after `mirroring`.
// cluster: --sites 1 --nodes 1 --servers 1 --movers 1 --catalog-ring --node-heap 256 --frugal
const {east, sleep, say, must, call, until, table, write, promise, probe} = require('../lib');
const {CONTROL} = process.env;
probe('an-expired-reservation-works-again', async () => {
  const t = await table('t'), look = async id => (await call(east, 'GET', `${t}/moves/${id}`)).json, methods = ['PUT', 'DELETE', 'PATCH'];
  await write(t, 'put', methods, () => ({v: 1}));
  const reserved = await Promise.all(methods.map(async m => (await call(east, 'POST', `${t}/reservations/${m}`)).json.reservation));
  const tries = () => Promise.all(methods.map(async (m, i) => (await call(east, m, `${t}/docs/${m}?reservation=${encodeURIComponent(reserved[i])}`, m === 'DELETE' ? undefined : {v: 2},
    m === 'PATCH' ? {'content-type': 'application/merge-patch+json'} : {})).status));
  await sleep(3);
  if (!CONTROL) await call(east, 'POST', '/v1/background/hold', {for: '2m'});
  const {id} = (await call(east, 'POST', `${t}/moves`, {placement: 'cold', collect: '1s', hold: true})).json;
  await until(60, 'the move does not begin', async () => (await look(id)).state === (CONTROL ? 'consistent' : 'created')); await sleep(4);
  const first = await tries(); must(first.includes(410), `the first tries got ${first}`);
  const cancel = (await call(east, 'POST', `${t}/moves/${id}/cancel`)).json.id;
  await until(60, 'the cancel stalls', async () => (await look(cancel)).promotedEverywhere);
  const second = await tries(); say(`${methods}: first ${first}, then ${second}`);
  promise(`${first}` === `${second}`, `tries got ${first}, and then ${second}`);
});
