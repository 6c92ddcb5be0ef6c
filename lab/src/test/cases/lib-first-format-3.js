// Shared by the cases that begin on an earlier release with format 3, of which 321ddb68 was the first. Not a case itself.
'use strict';
const {fs, dir, east, west, execFileSync, spawnSync, must, promise, now, write} = require('./lib');
const {release, ready, same, answer, contents, reaches, move, keys} = require('./lib-upgrade');
const {filled, history} = require('./lib-history'), {within} = require('./lib-returning-node');
const old = (...args) => execFileSync(`${release(process.env.FROM_COMMIT ?? '321ddb68')}/decant`, [...args, '--dir', dir], {stdio: 'pipe'});
const JARS = `${dir}/lib/this-release`, MOVERS_PORT = 8280, PATCH = {'content-type': 'application/merge-patch+json'};

const THIS_RELEASE = /^  <version>(.*)</m.exec(fs.readFileSync('pom.xml', 'utf8'))[1];
const argsOf = p => `${dir}/conf/${p.name}/java.args`, earlierArgs = new Map();

/** The process's next start is on this checkout's jars, with the configuration that the earlier release wrote. */
function install(p) {
  if (!fs.existsSync(JARS)) execFileSync('bash', ['-c', 'mkdir "$0" && cp cli/target/lib/*.jar */target/decant-*-"$1".jar "$0"', JARS, THIS_RELEASE]);
  if (!earlierArgs.has(p.name)) earlierArgs.set(p.name, fs.readFileSync(argsOf(p), 'utf8'));
  const words = earlierArgs.get(p.name).split('\n');
  words[words.indexOf('-cp') + 1] = fs.readdirSync(JARS).map(jar => `${JARS}/${jar}`).join(':');
  fs.writeFileSync(argsOf(p), words.join('\n'));
}

/** Its next start is on the earlier release again. */
const uninstall = p => fs.writeFileSync(argsOf(p), earlierArgs.get(p.name));

const urlOf = p => p.url ?? `http://${p.address}:${MOVERS_PORT}`;
async function awaitRelease(p, isThis) {
  promise(await within(240, () => ready({url: urlOf(p)})), `${p.name} is not ready`);
  must(spawnSync('ls', ['-l', `/proc/${now(p).pid}/fd`], {encoding: 'utf8'}).stdout.includes('/lib/this-release/') === isThis, `${p.name} runs the wrong release`);
}
const awaitThisRelease = p => awaitRelease(p, true), awaitEarlierRelease = p => awaitRelease(p, false);

/** Until every site has the highest format level that this release knows. */
async function awaitRise() {
  for (const server of [east, west]) {
    let level;
    const hasRisen = async () => (level = (await answer(server, 'GET', '/v1/level')).json).current >= level.latest;
    promise(await within(120, hasRisen), `the format level did not rise in ${server.site}: ${JSON.stringify(level)}`);
  }
}

async function accepted(...request) {
  const reply = await answer(east, ...request);
  must(reply.status < 300, `${request[0]} ${request[1]} got ${reply.status} ${reply.text}`);
  return reply.json;
}

/** Which of these keys the feed gives. */
async function feedGives(wanted) {
  const given = new Set();
  await within(240, async () => {
    const {changes, ack} = await accepted('GET', '/v1/feeds/index/changes?limit=1000&wait=1s');
    changes.forEach(it => given.add(it.key));
    if (ack) await accepted('POST', '/v1/feeds/index/acks', {ack});
    return wanted.every(key => given.has(key));
  });
  return wanted.filter(key => given.has(key));
}

/** What format 3 was the first to store. Gives the check that it is all still so. */
async function newerKinds() {
  const path = '/v1/tables/ordered', doc = key => `${path}/docs/${encodeURIComponent(key)}`, plain = keys(30).map(key => `p/${key}`);
  await accepted('PUT', '/v1/feeds/index', {tablePrefix: 'ordered'});
  await accepted('PUT', path, {placement: 'hot', shards: 2, keySeparator: '/'});
  await write(path, 'put', plain, key => ({key}));
  same(await feedGives(plain), plain, 'the feed');
  await accepted('PATCH', doc('p/k1'), {patched: 1}, PATCH);
  await accepted('PUT', `${doc('p/lasting')}?ttl=24h`, {n: 1});
  const {reservation} = await accepted('POST', `${path}/reservations/once`);
  const once = ['PUT', `${doc('once')}?reservation=${reservation}`, {n: 1}, {'if-none-match': '*'}], {version} = await accepted(...once), reservedAt = Date.now();
  const held = await filled('held'), holding = await move(east, held, {placement: 'cold', hold: true}, 'consistent');
  const listed = async server => Object.keys(await contents(server, path, '&prefix=p/&order=desc'));
  const [had, heldHad, order] = [await contents(east, path), await contents(east, held), await listed(east)];

  return async () => {
    for (const server of [east, west]) {
      same(await contents(server, path), had, `the ordered table in ${server.site}`);
      same(await listed(server), order, 'the order of keys');
    }
    const again = await answer(east, ...once), hasExpired = again.status === 410 && Date.now() - reservedAt > 590e3;
    if (!hasExpired) same([again.status, again.json.version], [200, version], 'a repeated conditional write');
    const unacknowledged = ['p/k1', 'p/lasting', 'once'];
    same(await feedGives(unacknowledged), unacknowledged, "the feed's unread changes");
    await accepted('PATCH', doc('p/k1'), {again: 2}, {...PATCH, 'if-match': `"${had['p/k1'][0]}"`});
    same(await accepted('GET', doc('p/k1')), {key: 'p/k1', patched: 1, again: 2}, 'a document that both releases have patched');
    await accepted('POST', `${held}/moves/${holding}/promote`);
    await reaches(east, held, holding, 'promoted');
    for (const server of [east, west]) same(await contents(server, held), heldHad, 'the table whose move was held');
  };
}

/** Has the earlier release store something of every kind, in both sites. Gives the check that it is all still so. */
async function storeEverything() {
  const checks = await Promise.all([history(old), newerKinds()]);
  const {id} = await accepted('POST', '/v1/repairs', {});
  must(await within(240, async () => (await accepted('GET', `/v1/repairs/${id}`)).state === 'done'), 'the repair did not end');
  return Object.assign(async () => {
    for (const check of checks) await check();
    // A replica that could not be read would be rebuilt from the others, and no answer would show that.
    const trouble = spawnSync('grep', ['-rhE', '"(invariant-broken|fact-unreadable|replica-set-aside)"', `${dir}/logs`], {encoding: 'utf8'}).stdout;
    promise(!trouble, trouble);
  }, {useReservation: checks[0].useReservation});
}

module.exports = {THIS_RELEASE, urlOf, install, uninstall, awaitThisRelease, awaitEarlierRelease, awaitRise, storeEverything};
