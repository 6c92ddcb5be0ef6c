// docs/runbook.md: after a ring has lost all its disks, its tables refuse clients, until `decant repair reopen` and a restore bring them back.
// That holds for a placement that was added, and for a restore that was under way and had noted its parts.
// cluster: --sites 1 --nodes 1 --servers 1 --movers 1 --node-heap 384 --frugal
const {fs, dir, of, east, decant, must, say, call, until, create, start, promise, probe} = require('./lib');
const {within} = require('./lib-returning-node');
const {replace} = require('./lib-sites');
probe('ring-loses-all-disks', async () => {
  const folder = `${dir}/backup`, restore = () => decant('restore', folder, '--table', 'saved', '--as', 'restored');
  decant('placement', 'add', 'added', '--ring', 'cold');
  const saved = await create('saved', 'cold'), added = await create('added', 'added'), [node] = of('storage', east.site, 'cold');
  must((await call(east, 'PUT', `${saved}/docs/k`, {v: 1})).status === 200, 'no write');
  decant('backup', folder);
  restore();
  // As if it had stopped after its last part.
  fs.writeFileSync(`${folder}/restores`, fs.readFileSync(`${folder}/restores`, 'utf8').replace(/[^\n]*\n$/, ''));

  await replace(node);
  await start(node);
  const read = async path => (await call(east, 'GET', `${path}/docs/k`)).status;
  promise(!await within(10, async () => await read(saved) < 500), 'a table whose disks are lost answers before an operator has said so');
  for (const name of ['saved', 'restored', 'added']) decant('repair', 'reopen', name, '--yes');
  await until(60, 'the ring does not answer', async () => await read(saved) === 404);

  say(restore().trim());
  const restored = await read('/v1/tables/restored'), other = await read(added);
  promise(restored === 200 && other === 404, `the restored table answers ${restored}, and one on the added placement ${other}`);
});
