// Promise: an acknowledged write outlives a disk that is full for a moment. Such a disk takes half of one write to an SSTable, and says so.
// A stock node ignores the count, commits the file, and gives up its commit log. A preloaded library stands in for the disk. Needs gcc.
// expected to fail
// cluster: --sites 1 --nodes 1 --servers 1 --movers 1 --shared-ring --catalog-ring --node-heap 384 --frugal
'use strict';
const {fs, execFileSync, dir, of, east, range, noise, until, listens, kill, call, table, write, must, promise, probe} = require('../lib');
const {launch} = require('../lib-power');
const {makeStock, nodetoolOf} = require('../lib-stock-ring');

const full = `${dir}/full`, disk = `
#define _GNU_SOURCE
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t write(int fd, const void *bytes, size_t count) {
  char link[32], path[1024] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  if (count > 1000 && readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/decant_hot/") && strstr(path, "Data.db") && unlink("${full}") == 0) count /= 2;
  return syscall(SYS_write, fd, bytes, count);
}`;

probe('a-short-write-on-stock-nodes', async () => {
  const [node] = of('storage', east.site, 'hot'), keys = range(50).map(i => `k${i}`);
  execFileSync('gcc', ['-shared', '-fPIC', '-o', `${dir}/disk.so`, '-x', 'c', '-'], {input: disk});
  const nodetool = await nodetoolOf(node);
  process.env.LD_PRELOAD = `${dir}/disk.so`;
  await makeStock('hot');
  const path = await table('t', 'hot', 1), read = key => call(east, 'GET', `${path}/docs/${key}`);
  await write(path, 'put', keys, () => ({x: noise(2000)}));
  fs.writeFileSync(full, '');
  await nodetool('flush', 'decant_hot');
  must(!fs.existsSync(full), 'no write was cut short');

  await kill(node);
  await launch([node]);
  await until(150, 'the node is not back', () => listens(node));
  const other = await table('other', 'hot', 1);
  await until(60, 'the ring does not serve', async () => (await call(east, 'PUT', `${other}/docs/k`, {})).status === 200);
  const failed = (await Promise.all(keys.map(read))).filter(it => it.status !== 200);
  promise(failed.length === 0, `${failed.length} of ${keys.length} documents cannot be read after a short write: ${[...new Set(failed.map(it => it.status))]}`);
});
