// Promise: a peer without credentials cannot harm a node, at either of its ports. Without TLS, it gets as far as the secret.
// cluster: --sites 1 --nodes 1 --servers 1 --movers 1 --shared-ring --node-heap 384 --frugal
'use strict';
require('./lib').probe('strangers-at-a-nodes-ports', require('./lib-strangers').playStrangers);
