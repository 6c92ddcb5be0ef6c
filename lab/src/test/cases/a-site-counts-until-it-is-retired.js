// A site that the configurations of another leave out still counts there. Otherwise a move would purge, in a cut, the copy that it writes to.
// cluster: --sites 2 --nodes 1 --servers 1 --movers 1 --shared-ring --node-heap 256 --frugal
'use strict';
const {fs, dir, of, east, west, decant, sleep, call, until, create, kill, documents, must, promise, probe} = require('./lib');

probe('a-site-counts-until-it-is-retired', async () => {
  const path = await create('reviews');
  decant('cluster', 'cut', west.site);
  await until(120, 'no write', async () => (await call(west, 'PUT', `${path}/docs/k`, {})).status === 200);
  for (const p of [of('mover')[0], east]) {
    const file = `${dir}/conf/${p.name}/config.json`;
    fs.writeFileSync(file, JSON.stringify({...JSON.parse(fs.readFileSync(file)), sites: [east.site]}));
    await kill(p);
    decant('cluster', 'start', p.name);
  }
  await until(120, `${east.name} is not ready`, async () => (await call(east, 'GET', '/readyz')).status === 200);
  const listed = (await call(east, 'GET', '/v1/sites')).json.sites.map(it => it.name);
  promise(listed.includes(west.site), `the sites are ${listed}`);

  const started = await call(east, 'POST', `${path}/moves`, {placement: 'cold', shards: 1, retain: '0s'});
  must(started.status === 202, `the move got ${started.status} ${started.text}`);
  const move = async () => (await call(east, 'GET', `${path}/moves/${started.json.id}`)).json;
  await sleep(20);
  promise(!(await move()).promotedEverywhere, 'the move went on without the site that is cut off');
  decant('cluster', 'heal');
  await until(240, 'the move did not end', async () => (await move()).state === 'purged');
  promise((await documents(path)).k, 'the write of the cut is gone');
});
