#!/bin/bash
# startup.sh [LAUNCHERS [RANKS_EACH [RATE [PROGRAM...]]]]: rehearses a large start-up on one machine.
#
# Node 0 sits in a network namespace of its own, behind a link of RATE (as for tc). The others share
# a second one, and start first. Prints the time from node 0's start to the end of the last launcher.
# With RESTARTS=1 the ranks meet as they do to rejoin, and `meet 3` as the PROGRAM does that thrice.
set -eu
if [ -z "${INSIDE:-}" ]; then
  INSIDE=1 PATH=$PATH:/usr/sbin exec unshare --map-root-user --net --mount --pid --mount-proc \
    --kill-child nice "$0" "$@"
fi
build=${BUILD:-$(dirname "$0")/../build}
launchers=${1:-256} ranks=${2:-8} rate=${3:-1600mbit}
program=("${@:4}")
[ $# -gt 3 ] || program=("$build/tests/meet")

mount -t tmpfs none /run
ip netns add head
ip link add wire type veth peer name wire netns head
for side in "1 ip netns exec head" 2; do
  read -r number on <<<"$side"
  $on ip address add "10.1.0.$number/24" dev wire
  $on ip link set wire up
  $on ip link set lo up
done
ip netns exec head tc qdisc add dev wire root tbf rate "$rate" burst 256kb latency 100ms

export LATECOMER_JOB=startup LATECOMER_SECRET=$RANDOM$RANDOM
launch() {
  exec "${@:2}" "$build/bin/latecomer" run -n "$ranks" --bind none --node "$1" \
    --nodes "$launchers" --rendezvous 10.1.0.1:29500 --max-restarts "${RESTARTS:-0}" \
    -- "${program[@]}" >>/run/output
}
pids=()
for ((node = 1; node < launchers; node++)); do
  launch "$node" &
  pids+=($!)
done
sleep 1
start_ms=$(date +%s%3N)
(launch 0 ip netns exec head)
for pid in "${pids[@]}"; do wait "$pid"; done
echo "$launchers launchers, $(wc -l </run/output) lines of output, $(($(date +%s%3N) - start_ms)) ms;" \
  "node 0 sent $(($(ip netns exec head cat /sys/class/net/wire/statistics/tx_bytes) / 1000)) kB"
