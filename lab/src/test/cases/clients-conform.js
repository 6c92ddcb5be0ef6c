// The Python and Node.js clients are linted, packaged and installed outside the checkout. They and the Java client then play the cases of
// client/conformance through a faulty proxy, and the manual's examples print what the manual says.
// cluster: --sites 2 --nodes 1 --shared-ring --servers 2 --movers 1 --node-heap 384 --frugal
// needs: micromamba npm
const path = require('node:path'), {pathToFileURL} = require('node:url'), {promisify} = require('node:util');
const execFile = promisify(require('node:child_process').execFile);
const {fs, dir, cluster, of, west, token, say, call, command, until, promise, probe} = require('./lib');
const suite = path.resolve('client/conformance'), project = path.resolve(dir, 'project'), [a, b] = of('server');
const jackson = fs.readdirSync('cli/target/lib').filter(it => /^jackson-(core|databind|annotations)-/.test(it)).map(it => `cli/target/lib/${it}`);
const drivers = {
  java: ['java', '-XX:+UseSerialGC', '-XX:TieredStopAtLevel=1', '-Xmx256m', '-cp', ['client/target/classes', ...jackson].join(':'), `${suite}/drivers/Driver.java`],
  python: [`${project}/venv/bin/python`, '-I', `${project}/driver.py`],
  node: ['node', `${project}/driver.js`]};
const examples = [[`${project}/venv/bin/python`, '-I', 'example.py'], ['node', 'example.js']];

const run = ([program, ...words], options) => execFile(program, words, options).then(it => it.stdout, failure => {
  console.log(failure.stdout, failure.stderr);
  promise(false, `${[program, ...words].map(it => path.basename(it)).join(' ')} ended with ${failure.code}`);
});
async function usable(name) {
  for (const server of [a, b, west]) await until(180, `${name} is not usable`, async () => (await call(server, 'GET', `/v1/tables/${name}`)).json.primary);
}
async function create(name) {
  const body = {placement: 'hot', shards: 2, keySeparator: '/', home: a.site};
  await until(180, `${name} was not created`, async () => [200, 202].includes((await call(a, 'PUT', `/v1/tables/${name}`, body)).status));
  await usable(name);
}

probe('clients-conform', async () => {
  const {cases, tablesOf, play} = await import(pathToFileURL(`${suite}/play.mjs`));
  await Promise.all([run([`${suite}/install`, project]), ...Object.keys(drivers).flatMap(tablesOf).map(create)]);
  say('the packages are installed');

  const played = {token, sites: cluster().sites, servers: {a: a.url, b: b.url, far: west.url}};
  const failures = (await Promise.all(Object.entries(drivers).map(([client, driver]) => play(client, driver, played)))).flat();
  failures.forEach(it => say(it));
  promise(cases.length > 0 && failures.length === 0, `${failures.length} failed, first ${failures[0]}`);
  say(`each client has passed ${cases.length} cases`);

  const manual = fs.readFileSync('docs/clients.md', 'utf8'), [, expected] = /```text\n(.*?)```/s.exec(manual);
  for (const [, words] of manual.matchAll(/^    decant (.*)/gm)) await until(300, `decant ${words} failed`, async () => (await command(words.split(' '))).exit === 0);
  await usable('reviews');
  // The proxy has no faults here. It waits out a busy machine, which the clients' default patience might not.
  const proxy = new (await import(pathToFileURL(`${suite}/proxy.mjs`))).FaultyProxy();
  await proxy.start({a: a.url, b: b.url});
  for (const example of examples) {
    const printed = await run(example, {cwd: project, env: {...process.env, DECANT_URL: `${proxy.urls.a},${proxy.urls.b}`, DECANT_TOKEN: token}});
    promise(printed === expected, `${example.at(-1)} printed ${JSON.stringify(printed)}`);
  }
});
