// The shipped configuration of nginx, included where compression is on, keeps every key and ETag as it is. Each of its two traps is then shown.
// cluster: --sites 1 --nodes 1 --servers 2 --movers 1 --shared-ring --node-heap 384 --frugal --secure
// needs: nginx openssl
'use strict';
const net = require('node:net'), https = require('node:https');
const {fs, dir, of, token, documents, decant, spawn, execFileSync, call, table, nameOf, noise, range, until, kill, must, promise, probe} = require('./lib');
const own = `${dir}/nginx`, servers = of('server'), children = [];
process.on('exit', () => children.forEach(it => it.kill()));

const freePort = () => new Promise(done => {
  const socket = net.createServer().listen(0, '127.0.0.1', () => { const {port} = socket.address(); socket.close(() => done(port)); });
});

async function proxy(change = text => text) {
  const port = await freePort(), folder = `${own}/${port}`, upstreams = servers.map(it => new URL(it.url).host);
  fs.mkdirSync(folder);
  const shipped = fs.readFileSync('deploy/proxy/nginx.conf', 'utf8').replace(/10\.1\.0\.([12]):8080/g, (_, n) => upstreams[n - 1])
    .replace('listen 443', `listen 127.0.0.1:${port}`).replaceAll('/etc/nginx/decant', own);
  must(upstreams.every(it => shipped.includes(it)) && !shipped.includes('10.1.'), 'the configuration has other addresses than the case expects');
  const temporary = ['client_body', 'proxy', 'fastcgi', 'scgi', 'uwsgi'].map(it => `${it}_temp_path ${folder}/${it};`).join(' ');
  fs.writeFileSync(`${folder}/nginx.conf`, `daemon off; master_process off; pid ${folder}/pid; error_log stderr; events {}
    http { access_log off; ${temporary} gzip on; gzip_types *; gzip_min_length 1; ${change(shipped)} }`);
  children.push(spawn('nginx', ['-c', `${folder}/nginx.conf`, '-p', folder], {stdio: ['ignore', 'inherit', 'inherit']}));
  const front = {url: `https://127.0.0.1:${port}`};
  await until(60, 'nginx does not answer', async () => (await call(front, 'GET', '/healthz')).status);
  return front;
}

// The URL class would tidy these paths itself.
const putRaw = (front, path) => new Promise(done => https.request(front.url, {method: 'PUT', path, agent: false,
  headers: {authorization: `Bearer ${token}`, 'content-type': 'application/json'}}, reply => done(reply.resume().statusCode)).end('{}'));

async function keysAfter(front, paths) {
  const path = await table('keys', 'hot', 1, servers);
  for (const key of paths) promise(await putRaw(front, `${path}/docs/${key}`) === 200, `the put of ${key} failed`);
  return Object.keys(await documents(path)).sort().join(' ');
}

async function replaceByTag(front, path) {
  await call(front, 'PUT', path, {text: 'a'.repeat(4000)});
  const {etag} = (await call(front, 'GET', path, undefined, {'accept-encoding': 'gzip'})).headers;
  return call(front, 'PUT', path, {}, {'if-match': etag});
}

probe('behind-nginx', async () => {
  fs.mkdirSync(own);
  execFileSync('openssl', ['req', '-x509', '-newkey', 'rsa:2048', '-nodes', '-subj', '/CN=proxy', '-addext', 'subjectAltName=IP:127.0.0.1',
    '-keyout', `${own}/proxy.key`, '-out', `${own}/proxy.pem`], {stdio: 'ignore'});
  fs.copyFileSync(`${dir}/secrets/ca.pem`, `${own}/ca.pem`);
  // The proxy's own certificate is not what is tested. Its check of the servers' is.
  process.env.NODE_TLS_REJECT_UNAUTHORIZED = '0';

  const front = await proxy(), paths = ['p//y', 'p/../w', 'a%2F%2Fb', 'x+y%20z', '%2E%2E', '%C3%A9'.repeat(512)];
  const stored = await keysAfter(front, paths);
  promise(stored === paths.map(decodeURIComponent).sort().join(' '), `the keys are ${stored}`);
  const path = await table('t', 'hot', 1, servers), replaced = await replaceByTag(front, `${path}/docs/k`);
  promise(replaced.status === 200, `If-Match got ${replaced.status}`);
  const ops = range(15).map(key => ({op: 'put', table: nameOf(path), key: `${key}`, doc: {text: noise(1e6)}}));
  const large = await call(front, 'POST', '/v1/batch', {ops});
  promise(large.json.results?.every(it => it.status === 200), `a batch of 15 MB got ${large.status}`);

  const tidied = await keysAfter(await proxy(text => text.replace('https://decant;', 'https://decant/;')), ['p//y', 'p/../w']);
  must(tidied === 'p/y w', `a path in proxy_pass is no trap any more: the keys are ${tidied}`);
  const weak = await replaceByTag(await proxy(text => text.replace('gzip off;', '')), `${path}/docs/k`);
  promise(weak.status === 400 && /weak ETag/.test(weak.json.detail), `a weakened ETag got ${weak.status} ${weak.text}`);
  const stranger = await proxy(text => text.replace(`${own}/ca.pem`, `${own}/proxy.pem`));
  promise((await call(stranger, 'GET', '/healthz')).status === 502, 'the proxy took a certificate of another authority');

  await kill(servers[1]);
  const statuses = [];
  for (const key of range(4)) statuses.push((await call(front, 'PUT', `${path}/docs/${key}`, {})).status);
  promise(statuses.includes(502) && statuses.includes(200), `beside a dead server, puts got ${statuses}: the proxy must not repeat them`);

  // With both dead, nginx counts both out. It must still find one that is back.
  await kill(servers[0]);
  decant('cluster', 'start', servers[0].name);
  await until(120, 'the server is not back', async () => {
    await call(front, 'GET', '/healthz');
    return (await call(servers[0], 'GET', '/readyz')).status === 200;
  });
  const tries = [];
  for (const _ of range(8)) tries.push((await call(front, 'GET', '/healthz')).status);
  promise(tries.includes(200), `beside a server that is back, a client's eight tries got ${tries}`);
});
