// cluster: --sites 2 --nodes 1 --servers 1 --movers 1 --shared-ring --delay 10ms --node-heap 384 --frugal
// During a cut an operator pauses a batch's move by hand in the west, and gets 202. Later the batch is paused and resumed in the east, its home.
// "A batch lifts no pause that was made by hand." The control is in the same run: a move that is paused by hand in the east.
'use strict';
const {east, west, table, call, until, decant, sleep, say, promise, must, probe, nameOf, fresh} = require('./lib');
probe('batch-lifts-a-pause-from-another-site', async () => {
  const [far, near] = await Promise.all(['far', 'near'].map(it => table(it))), name = fresh('b'), ids = {};
  const move = async (path, server = east) => (await call(server, 'GET', path)).json.move;
  const plan = [far, near].map(it => `${nameOf(it)} placement=cold hold=true retain=5s`).join('\n');
  must((await call(east, 'POST', '/v1/batches', {plan: `batch ${name}\n${plan}`})).status === 202, 'no batch');
  for (const path of [far, near]) for (const server of [east, west]) await until(120, 'not consistent', async () => (await move(path, server))?.state === 'consistent');
  decant('cluster', 'cut', west.site);
  try {
    for (const [path, server] of [[far, west], [near, east]]) {
      const paused = await call(server, 'POST', `${path}/moves/${(await move(path)).id}/pause`);
      must(paused.status === 202 && paused.json.paused, `not paused: ${paused.text}`);
    }
    for (const verb of ['pause', 'resume']) {
      const steered = await call(east, 'POST', `/v1/batches/${name}/${verb}`);
      must(steered.status === 202, `${verb}: ${steered.text}`);
      await sleep(6);
    }
  } finally { decant('cluster', 'heal'); }
  await sleep(15);
  decant('repair', 'start', '--wait');
  const shown = async path => Promise.all([east, west].map(async server => (await move(path, server)).paused));
  say('paused in east and west: by hand in the west', await shown(far), 'by hand in the east', await shown(near));
  must(!(await shown(near)).includes(false), 'the control failed');
  promise(!(await shown(far)).includes(false), 'the batch lifted a pause that was made by hand in another site');
});
