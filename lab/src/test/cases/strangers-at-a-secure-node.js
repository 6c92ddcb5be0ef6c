// As strangers-at-a-nodes-ports, with TLS, for which the peer has no certificate.
// cluster: --sites 1 --nodes 1 --servers 1 --movers 1 --shared-ring --node-heap 384 --frugal --secure
'use strict';
require('./lib').probe('strangers-at-a-secure-node', require('./lib-strangers').playStrangers);
