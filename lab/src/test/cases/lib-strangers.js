// What a peer without credentials can send to a node's two ports. Not a case itself.
'use strict';
const net = require('node:net'), tls = require('node:tls');
const {fs, dir, of, east, sleep, decant, command, call, must, range, alive, say, listens, promise} = require('./lib');
const {log, within} = require('./lib-returning-node');

const [node] = of('storage'), CALLS = 7000, HTTP = +new URL(node.url).port, HELLO = 1, REQUEST = 2, LARGE = 15 << 20;
const crc32c = bytes => ~bytes.reduce((sum, byte) => range(8).reduce(c => c >>> 1 ^ (c & 1 ? 0x82f63b78 : 0), sum ^ byte), -1);
function head(kind, length, body = []) {
  const bytes = Buffer.alloc(25);
  bytes[0] = kind;
  bytes[8] = 1;
  for (const at of [9, 13]) bytes.writeInt32BE(length, at);
  bytes.writeInt32BE(crc32c(body), 17);
  bytes.writeInt32BE(crc32c(bytes.subarray(0, 21)), 21);
  return bytes;
}
const post = length => Buffer.from(`POST /readyz HTTP/1.1\r\nHost: node\r\nContent-Length: ${length}\r\n\r\n`);
const sockets = [];
const isSecure = !!JSON.parse(fs.readFileSync(`${dir}/conf/${node.name}/node.json`, 'utf8')).credentials.tls;
const dial = port => (isSecure && port === CALLS ? tls.connect({host: node.address, port, rejectUnauthorized: false}) : net.connect(port, node.address)).on('error', () => {});
const connect = port => sockets[sockets.push(dial(port)) - 1];
const send = (socket, bytes) => Promise.race([new Promise(done => socket.write(bytes, done)), sleep(10)]);
async function neverRead(port, request) {
  const socket = connect(port).pause(), many = Buffer.concat(range(10_000).map(() => request));
  for (const end = Date.now() + 90e3; Date.now() < end && !socket.destroyed && alive(node);) await send(socket, many);
}
async function neverEnd(port, start) {
  const most = Buffer.concat([start, Buffer.alloc(LARGE)]);
  for (let i = 0, end = Date.now() + 90e3; i < 120 && Date.now() < end && alive(node); i++) await send(connect(port), most);
}

const inputs = {
  'messages that claim 2 GiB': () => Promise.all([send(connect(CALLS), head(HELLO, 0x7fffffff)), send(connect(HTTP), post(0x7fffffff))]),
  'requests whose answers are never read': () => Promise.all([neverRead(CALLS, head(REQUEST, 0)), neverRead(HTTP, Buffer.from('GET /metrics HTTP/1.1\r\nHost: node\r\n\r\n'))]),
  'messages of 15 MiB that never end': () => Promise.all([neverEnd(CALLS, head(HELLO, LARGE + 1)), neverEnd(HTTP, post(LARGE + 1))]),
  async 'thousands of silent connections'() {
    for (const port of [CALLS, HTTP]) for (const _ of range(3000)) await send(sockets[sockets.push(net.connect(port, node.address).on('error', () => {})) - 1], isSecure ? '\x16' : 'G');
  },
  async 'a thousand greetings with a wrong secret'() {
    const hello = Buffer.concat([Buffer.from([1, 1, 0]), Buffer.alloc(32)]), greeting = Buffer.concat([head(HELLO, hello.length, hello), hello]);
    await Promise.all(range(10).map(async () => { for (const _ of range(100)) await new Promise(done => dial(CALLS).resume().on('close', done).write(greeting)); }));
    must(isSecure || log(node).includes('a wrong secret'), 'the greetings were not read');
  },
};

// The command line knows the cluster's certificates.
const writes = async () => isSecure ? (await command(['doc', 'put', 'kept', 'key', '{}'])).exit === 0 : (await call(east, 'PUT', '/v1/tables/kept/docs/key', {})).status === 200;

async function playStrangers() {
  decant('table', 'create', 'kept', '--placement', 'hot', '--shards', '1');
  for (const [name, play] of Object.entries(inputs)) {
    const logged = log(node).length;
    await play();
    await sleep(8);
    promise(alive(node) && !log(node).includes('OutOfMemoryError'), `the node was ended by ${name}`);
    promise(await writes(), `no write works after ${name}`);
    promise(await within(10, () => listens(node)), `/readyz does not answer after ${name}`);
    promise(log(node).length - logged < 20e3, `${name} wrote ${log(node).length - logged} bytes to the node's log`);
    say(`${name}: the node serves on`);
    sockets.splice(0).forEach(socket => socket.destroy());
  }
}
module.exports = {playStrangers};
