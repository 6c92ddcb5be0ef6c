#!/usr/bin/env bash
# Runs this host's Decant processes without systemd, and sees those that systemd runs. Written by `decant deploy render`.
#
#   control start|stop|stop-now|status|wait|go-on [storage|server|mover|NAME]
#
# stop lets a storage node wait up to 10 minutes until its neighbours vote; stop-now does not.
# status fails unless each process listens; wait waits up to 10 minutes for that.
# go-on has a storage node that is catching up do without the other sites' nodes that are down: read the runbook first.
set -euo pipefail

processes='${processes}'
verb=${1:-}
only=${2:-}
(($# <= 2)) || verb=

pid() { cat "${state}/$name.pid" 2>/dev/null; }
# The pattern is on no command line, or grep would find itself.
# A unit has the path without any doubled slash.
among() {
  local argument="@${config}/$name/java.args"
  grep -qszxF -f - "$@" <<<"$argument"$'\n'"$(tr -s / <<<"$argument")"
}
started_here() { among "/proc/$(pid)/cmdline"; }
running() { started_here || among /proc/[0-9]*/cmdline; }
says_ready() { printf 'GET /readyz HTTP/1.1\r\nHost: node\r\nConnection: close\r\n\r\n' >&3 && read -r -t 5 _ code _ <&3 && [ "$code" = 200 ]; }
listening() { (exec 3<>"/dev/tcp/${host}/$port" && { [ "$role" != storage ] || says_ready; }) 2>/dev/null; }

# As when a render has changed the paths, or an earlier release's has changed a name.
has_stranger() {
  [ -z "$left_out" ] && ! running && (exec 3<>"/dev/tcp/${host}/$port") 2>/dev/null
}

refuse_stranger() {
  echo "$name does not run, but another process listens on its port $port: stop that by hand"
  failed=1
}

start() {
  local java=${JAVA_HOME:+$JAVA_HOME/bin/}java
  if [ -n "$left_out" ]; then report; return; fi
  if running; then return; fi
  if has_stranger; then refuse_stranger; return; fi
  command -v "$java" >/dev/null || { echo "there is no $java" >&2; exit 1; }
  if [ "$(compgen -G "${release}/lib/decant-cli-*.jar" | wc -l)" -gt 1 ]; then
    echo "${release}/lib has the jars of two releases: delete it, and unpack the archive again" >&2
    exit 1
  fi
  mkdir -p "${state}" "${logs}"
  set -m
  MALLOC_ARENA_MAX=4 nohup "$java" "@${config}/$name/java.args" \
    </dev/null >>"${logs}/$name.log" 2>&1 &
  echo $! >"${state}/$name.pid"
  set +m
}

signal() {
  if started_here; then
    kill "$(pid)"
  elif running; then
    echo "$name was not started by this script: systemctl stop decant-$name"
    failed=1
  fi
}

await_end() {
  for _ in $(seq 7200); do started_here || break; sleep 0.1; done
  while started_here; do kill -KILL "$(pid)"; sleep 0.1; done
  # A process loses its command line before its sockets.
  for _ in $(seq 30); do has_stranger || return 0; sleep 0.1; done
  refuse_stranger
}

await_port() {
  until listening || ((SECONDS > 600)); do
    sleep 0.5
    running || break
  done
}

go_on() {
  if ! running || listening; then
    report
  else
    "${release}/bin/decant" node go-on --config "${config}/$name/node.json" </dev/null || failed=1
  fi
}

failed=0
report() {
  local now=listening
  if has_stranger; then refuse_stranger; return; fi
  if [ -n "$left_out" ]; then
    now="is left out of the topology, but runs: control stop $name"
  elif ! running; then
    now="dead, see ${logs}/$name.log"
  elif ! listening; then
    now=starting
  fi
  [ "$now" = listening ] || failed=1
  echo "$name $now"
}

# One that the topology has left out counts for as long as it runs.
is_meant() {
  case $only in '' | "$role" | "$name") ;; *) return 1 ;; esac
  [[ $verb != go-on || $role = storage ]] && { [[ -z $left_out || $verb = stop* ]] || running; }
}

each() {
  local found=
  while read -r name role port left_out; do
    if is_meant; then found=1; "$1"; fi
  done <<<"$processes"
  [ -n "$found" ] || { echo "this host has no ${only:-process} for $verb" >&2; exit 2; }
}

case $verb in
  start) each start ;;
  stop) each signal; each await_end ;;
  stop-now) each signal; sleep 1; each signal; each await_end ;;
  status) each report ;;
  wait) each await_port; each report ;;
  go-on) each go_on ;;
  *) sed -n '4,8s/^# \?//p' "$0" >&2; exit 2 ;;
esac
exit $failed
