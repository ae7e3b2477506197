#!/bin/bash
# start.sh BUILD LAUNCHERS RANKS : a network namespace a launcher
set -eu
if [ -z "${INSIDE:-}" ]; then INSIDE=1 PATH=$PATH:/usr/sbin exec unshare --net --mount --pid --mount-proc --kill-child "$0" "$@"; fi
b=$1 L=$2 R=$3; mount -t tmpfs none /run
ip link add sw0 type bridge; ip link set sw0 up mtu 9000
for ((n=0;n<L;n++)); do echo "netns add n$n"; echo "link add v$n mtu 9000 address 02:01:00:00:00:$(printf %02x $n) type veth peer name wire mtu 9000 address 02:00:00:00:00:$(printf %02x $n) netns n$n"; echo "link set v$n master sw0 up"; done | ip -b -
for ((m=0;m<L;m++)); do printf "neigh add 10.1.%d.1 lladdr 02:00:00:00:00:%02x dev wire nud permanent\n" $m $m; done > /run/neigh
for ((n=0;n<L;n++)); do (echo "address add 10.1.$n.1/16 dev wire"; echo "link set wire up"; echo "link set lo up"; cat /run/neigh) | ip -n n$n -b -; done
export LATECOMER_JOB=startup LATECOMER_SECRET=abc$RANDOM LD_LIBRARY_PATH=$b/lib
s=$(date +%s%3N); pids=()
for ((n=0;n<L;n++)); do ip netns exec n$n unshare --uts sh -c 'hostname $0; exec "$@"' n$n $b/bin/latecomer run -n $R --bind none --node $n --nodes $L --rendezvous 10.1.0.1:29500 --max-restarts ${RESTARTS:-0} -- $b/init >>/run/out & pids+=($!); done
for p in "${pids[@]}"; do wait $p || true; done
echo "$L x $R: $(($(date +%s%3N)-s)) ms; node 0 sent $(ip netns exec n0 cat /sys/class/net/wire/statistics/tx_bytes) B"; times > /run/t; tail -1 /run/t
grep FAIL /run/out | head -3
sed 's/^\[[0-9]*\] //' /run/out | awk '{n++; if($2>m)m=$2; u+=$3; s+=$4; f+=$5; r+=$6; c+=$7} END{printf "%d ranks; slowest %.2f s; a rank: user %.1f ms, system %.1f ms, faults %d, rss %d KiB, sleeps %d\n",n,m,1e3*u/n,1e3*s/n,f/n,r/n,c/n}'
