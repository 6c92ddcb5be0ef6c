# 1,000 machines, 250 in each site: 213 store rows, 3 the catalog, 30 run 150 API servers, and 4 run movers.
name: thousand
lease: 10s
paths:
  release: /opt/decant
  config: /etc/decant
  data: /srv/decant        # the data disk
  state: /var/lib/decant   # without systemd only: the processes' ids
  logs: /var/log/decant    # without systemd only
placements: {hot: hot, cold: cold}
catalogRing: catalog
sizes:
  hot: {heapMiB: 24576}
  cold: {heapMiB: 16384}
  catalog: {heapMiB: 8192}
  server: {heapMiB: 256, cores: 2}
  mover: {heapMiB: 2048, cores: 4}
sites:
  us-east:
    rings:
      hot: ["10.1.1.{1..120}"]
      cold: ["10.1.2.{1..93}"]
      catalog: ["10.1.3.{1..3}"]
    servers: {hosts: ["10.1.4.{1..30}"], perHost: 5}
    movers: {hosts: ["10.1.5.{1..4}"]}
  us-west:
    rings:
      hot: ["10.2.1.{1..120}"]
      cold: ["10.2.2.{1..93}"]
      catalog: ["10.2.3.{1..3}"]
    servers: {hosts: ["10.2.4.{1..30}"], perHost: 5}
    movers: {hosts: ["10.2.5.{1..4}"]}
  eu-west:
    rings:
      hot: ["10.3.1.{1..120}"]
      cold: ["10.3.2.{1..93}"]
      catalog: ["10.3.3.{1..3}"]
    servers: {hosts: ["10.3.4.{1..30}"], perHost: 5}
    movers: {hosts: ["10.3.5.{1..4}"]}
  ap-south:
    rings:
      hot: ["10.4.1.{1..120}"]
      cold: ["10.4.2.{1..93}"]
      catalog: ["10.4.3.{1..3}"]
    servers: {hosts: ["10.4.4.{1..30}"], perHost: 5}
    movers: {hosts: ["10.4.5.{1..4}"]}
