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
shift || true
only=${1:-}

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

start() {
  running && return
  mkdir -p "${state}" "${logs}"
  set -m
  MALLOC_ARENA_MAX=4 nohup "${JAVA_HOME:+$JAVA_HOME/bin/}java" "@${config}/$name/java.args" \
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
  for _ in $(seq 7200); do started_here || return 0; sleep 0.1; done
  kill -KILL "$(pid)"
}

await_port() {
  until listening || ((SECONDS > 600)); do
    sleep 0.5
    running || break
  done
}

go_on() {
  [ "$role" = storage ] || return 0
  if ! running || listening; then
    report
  else
    "${release}/bin/decant" node go-on --config "${config}/$name/node.json" </dev/null || failed=1
  fi
}

failed=0
report() {
  local now=listening
  if ! running; then now="dead, see ${logs}/$name.log"; elif ! listening; then now=starting; fi
  [ "$now" = listening ] || failed=1
  echo "$name $now"
}

each() {
  while read -r name role port; do
    case $only in '' | "$role" | "$name") "$1" ;; esac
  done <<<"$processes"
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
