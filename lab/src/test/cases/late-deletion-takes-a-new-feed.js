// A feed's deletion hangs at a paused server, and succeeds at another. The feed is made anew. The first try must not delete that one.
// CONTROL=1 pauses the server too, but gives the commands only the other.
// cluster: --sites 1 --nodes 1 --servers 2 --movers 1 --shared-ring --node-heap 384 --frugal
const {spawn, of, token, sleep, must, say, call, range, table, write, promise, probe} = require('./lib');
const {signal} = require('./lib-returning-node');
const [paused, well] = of('server'), feed = '/v1/feeds/search';
const run = (servers, ...words) => new Promise(done => spawn('./decant', words, {stdio: ['ignore', 'inherit', 'inherit'],
  env: {...process.env, DECANT_URL: servers.map(it => it.url).join(), DECANT_TOKEN: token}}).on('close', done)).then(exit => must(exit === 0, `${words} ended with ${exit}`));
probe('late-deletion-takes-a-new-feed', async () => {
  const path = await table('t', 'hot', 1, [paused, well]);
  await run([paused], 'feed', 'create', 'search');
  signal(paused, 'SIGSTOP');
  // A command begins at a random server.
  for (let tries = 0, hasHung = false; !hasHung; tries++) {
    must(tries < 30, 'no deletion began at the paused server');
    const began = Date.now();
    await run(process.env.CONTROL ? [well] : [paused, well], 'feed', 'delete', 'search', '--yes');
    if (process.env.CONTROL) await sleep(15);
    hasHung = Date.now() - began > 9000;
    await run([well], 'feed', 'create', 'search');
  }
  await write(path, 'put', range(50).map(i => `k${i}`), () => ({}), 50, well);
  must((await call(well, 'GET', `${feed}/changes`)).json.changes.length === 50, 'the new feed does not have the changes');
  signal(paused, 'SIGCONT');
  await sleep(10);
  const first = await call(well, 'GET', `${feed}/changes`);
  await run([well], 'feed', 'create', 'search');
  const {changes, caughtUp} = (await call(well, 'GET', `${feed}/changes`)).json;
  promise(changes.length === 50, `once the server woke, the new feed gave ${first.status} ${first.json.code}; created again, it has ${changes.length} of 50 unacknowledged changes, and caughtUp is ${caughtUp}`);
});
