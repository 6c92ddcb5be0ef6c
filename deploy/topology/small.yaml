# The least that keeps serving when any one machine fails: four sites of three, each machine doing everything.
name: small
placements: {hot: main, cold: main}
catalogRing: main
sizes:
  main: {heapMiB: 4096}
sites:
  us-east:
    rings: {main: ["10.1.0.{1..3}"]}
    servers: {hosts: ["10.1.0.{1..3}"]}
    movers: {hosts: ["10.1.0.{1..2}"]}
  us-west:
    rings: {main: ["10.2.0.{1..3}"]}
    servers: {hosts: ["10.2.0.{1..3}"]}
    movers: {hosts: ["10.2.0.{1..2}"]}
  eu-west:
    rings: {main: ["10.3.0.{1..3}"]}
    servers: {hosts: ["10.3.0.{1..3}"]}
    movers: {hosts: ["10.3.0.{1..2}"]}
  ap-south:
    rings: {main: ["10.4.0.{1..3}"]}
    servers: {hosts: ["10.4.0.{1..3}"]}
    movers: {hosts: ["10.4.0.{1..2}"]}
