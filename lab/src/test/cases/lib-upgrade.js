// Shared by the cases that begin on an earlier release. Not a case itself.
'use strict';
const {fs, dir, cluster, execFileSync, spawn, must, promise, say, call, until, range} = require('./lib');
const release = commit => execFileSync('lab/earlier-release', [commit], {stdio: ['ignore', 'pipe', 'ignore']}).toString().trim();
const children = new Set();
process.on('exit', () => children.forEach(child => child.kill('SIGKILL')));

/** A command that runs beside the case. `ended` gives its exit code. */
function launch(program, args, onLine = () => {}) {
  const child = spawn(program, args, {stdio: ['ignore', 'pipe', 'pipe'], env: {...process.env, DECANT_JAVA_OPTS: '-XX:TieredStopAtLevel=1 -XX:+UseSerialGC'}}), run = {child, lines: []};
  children.add(child);
  for (const stream of [child.stdout, child.stderr]) require('node:readline').createInterface(stream).on('line', line => { run.lines.push(line); onLine(line); });
  run.ended = new Promise(done => child.on('close', exit => { children.delete(child); run.exit = exit; done(exit); }));
  return run;
}

const TABLES = ['--tables=6', '--docs=100', '--largest=3000'], FILL = ['--create', '--preload'];

/** Clients in these sites, whose every answer is recorded. `finish` scans the tables in each, and holds the record to the promises. */
async function traffic(sites = cluster().sites, isUsed = () => true, options = []) {
  const servers = {...cluster(), sites, processes: cluster().processes.filter(p => p.role === 'server' && sites.includes(p.site) && isUsed(p))};
  fs.writeFileSync(`${dir}/clients.json`, JSON.stringify(servers));
  const load = launch('./decant', ['lab', 'load', `--cluster=${dir}/clients.json`, ...TABLES, ...FILL, ...options, '--searching', '--rate=60',
    '--seconds=1500', `--until-file=${dir}/enough`, '--audit', `--windows=${dir}/windows.jsonl`, `--history=${dir}/history.bin`], line => / [1-9][\d,]* failed/.test(line) && say('clients:', line));
  await until(240, () => `no traffic: ${load.lines.at(-1)}`, () => load.lines.some(line => /^preloaded| at 60\/s/.test(line)));
  return {async finish(mayFail = 0.01) {
    fs.writeFileSync(`${dir}/enough`, '');
    promise(await load.ended === 0, `the clients' record breaks a promise: ${load.lines.slice(-4).join(' ')}`);
    const total = load.lines.find(line => /^[\d,]+ requests, /.test(line)), [requests, failed] = total.match(/[\d,]+/g).map(it => +it.replaceAll(',', '')).filter((_, i) => i !== 1);
    say(total, load.lines.at(-1));
    promise(requests > 0 && failed <= requests * mayFail, `documents were not served throughout: ${total}`);
  }};
}

const same = (got, wanted, what) => promise(require('node:util').isDeepStrictEqual(got, wanted), `${what}: ${JSON.stringify(got)?.slice(0, 300)}, and not ${JSON.stringify(wanted)?.slice(0, 300)}`);

/** The answer to a call that may be repeated, once it is one. */
async function answer(server, ...request) {
  let reply;
  await until(120, () => `${request[0]} ${request[1]} got ${reply.status} ${reply.text}`, async () => (reply = await call(server, ...request)).status >= 200 && reply.status < 500 && reply.status !== 429);
  return reply;
}

/** Each document's version and text, by its key. */
async function contents(server, path, query = '') {
  const found = {};
  for (let cursor = ''; cursor !== null;) {
    const page = await answer(server, 'GET', `${path}/docs?limit=1000${query}${cursor && `&cursor=${encodeURIComponent(cursor)}`}`);
    promise(page.status === 200, `a scan of ${path} got ${page.status} ${page.text}`);
    for (const {key, version, doc} of page.json.docs) found[key] = [version, doc];
    ({cursor} = page.json);
  }
  return found;
}

const reaches = (server, path, id, state) => until(240, `move ${id} of ${path} did not get to ${state}`, async () => {
  const {json} = await call(server, 'GET', `${path}/moves/${id}`);
  return json.state === state && (state !== 'promoted' || /^null$|retention/.test(json.waitingFor));
});

async function move(server, path, body, state = 'promoted', key = `${Math.random()}`) {
  const started = await answer(server, 'POST', `${path}/moves`, body, {'idempotency-key': key});
  must(started.status === 202, `a move got ${started.status} ${started.text}`);
  await reaches(server, path, started.json.id, state);
  return started.json.id;
}

const ready = async p => (await call(p, 'GET', '/readyz')).status === 200;

module.exports = {release, ready, launch, traffic, same, answer, contents, reaches, move, keys: n => range(n).map(i => `k${i}`)};
