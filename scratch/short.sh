#!/bin/bash
# Trial: 8 bytes among 8 ranks, median us from the last arrival to the last return.
one() { # NODES PROGRAM...
  n=$1; shift
  taskset -c 0-7 timeout 20 build/bin/latecomer run -n 8 --emulate-nodes $n -- "$@" --sweep -b 8 -e 8 -n 3000 -w 300 --json 2>/dev/null | python3 -c "
import sys,json
for l in sys.stdin:
  if l[0]=='{': d=json.loads(l); print('%.1f'%d['rows'][0]['p50_tail_us']+('WRONG' if d['wrong'] else ''),end=' ')"
}
for e in "$@"; do echo -n "$e: "
  for n in 2 4 8; do for r in 1 2; do
    case $e in
      openmpi|mpich) UCX_TLS=tcp,self UCX_NET_DEVICES=lo OMPI_MCA_btl_tcp_if_include=lo one $n build/bin/bench-$e --finalize-ms 150;;
      *) (export ${e//,/ }; one $n build/bin/latecomer bench --buffers private);;
    esac; done; echo -n "| "; done; echo
done
