// Promise: a damaged replica is rebuilt from its neighbours unasked. One sector of a file of rows cannot be read, on a disk that is sound otherwise.
// No answer may be wrong meanwhile. A preloaded library stands in for the disk.
// needs: gcc
// cluster: --sites 1 --nodes 3 --servers 1 --movers 1 --shared-ring --node-heap 384 --frugal
'use strict';
const {fs, of, sleep, range, say, noise, table, write, kill, listens, start, promise, probe} = require('./lib');
const {within, waitsFor, shim, missing} = require('./lib-returning-node'), {tableFiles, stop, flush, setAside} = require('./lib-own-files');

probe('unreadable-sector', async () => {
  const [node, other] = of('storage'), path = await table('t'), keys = range(200).map(i => `k${i}`);
  await write(path, 'put', keys, () => ({x: noise(4000)}), 50);
  await sleep(3);
  await flush(node);
  await stop(node);
  const [{ino, size}] = tableFiles(node, /\.sst$/).map(file => fs.statSync(file)).sort((a, b) => b.size - a.size);
  process.env.LD_PRELOAD = shim('sector', `
    #include <errno.h>
    #include <unistd.h>
    #include <sys/stat.h>
    #include <sys/syscall.h>
    ssize_t pread(int fd, void *into, size_t count, off_t at) {
      struct stat file;
      if (at <= ${size >> 2} && at + count > ${size >> 2} && !fstat(fd, &file) && file.st_ino == ${ino} && file.st_size == ${size}) return errno = EIO, -1;
      return syscall(SYS_pread64, fd, into, count, at);
    }
    ssize_t pread64(int fd, void *into, size_t count, off64_t at) { return pread(fd, into, count, at); }`);
  await start(node);
  delete process.env.LD_PRELOAD;
  let lost = 0;
  promise(await within(240, async () => { lost += await missing(path, keys, 30) ?? 0; return setAside(node); }), `its replica is not rebuilt: ${await waitsFor(node)}`);
  promise(!lost, 'acknowledged documents were 404');
  say('it is set aside');
  promise(await within(120, () => listens(node)), `it does not come back: ${await waitsFor(node)}`);
  await kill(other);
  promise(await missing(path, keys, 60) === 0, 'it does not serve every document');
});
