// cluster: --sites 2 --nodes 4 --shared-ring --servers 2 --movers 1 --node-heap 256 --secure
// As all-calls-in-a-storm, with TLS on every connection. With four nodes in a site, fills cross such connections too.
'use strict';
require('../lib-play').play('a-storm-over-tls');
