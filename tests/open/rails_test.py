"""Open bugs of jobs on two cards, one of which dies."""

import sys
import unittest

from open_bugs import expected_to_fail, promise
from programs import BIN, LATECOMER
from scenes import Scene, comes_true

# Two machines are joined by the cards `wire1` and `wire2`, and meet over the first.
CARDS = """
set -e; mount -t tmpfs none /run; ip netns add far; far="ip netns exec far"; $far ip link set lo up
for n in 1 2; do
  ip link add wire$n type veth peer name wire$n netns far
  ip address add 10.$n.0.1/24 dev wire$n; ip link set wire$n up
  $far ip address add 10.$n.0.2/24 dev wire$n; $far ip link set wire$n up
done
export LATECOMER_JOB=ours LATECOMER_SECRET=ours LATECOMER_INTERFACE=wire1,wire2 LATECOMER_RAILS=2
"""
# $2 dies, and then $3 is run.
TWO_CARDS = CARDS + """
rank='echo $$ >pid$RANK; exec "$0" 60 >>worlds'
"$0" run -n 1 --node 0 --nodes 2 --rendezvous 10.1.0.1:29500 --max-restarts 1 -- sh -c "$rank" "$1" &
$far "$0" run -n 1 --node 1 --nodes 2 --rendezvous 10.1.0.1:29500 --max-restarts 1 -- sh -c "$rank" "$1" &
until [ -s worlds ]; do sleep 0.05; done
$far ip link set $2 down; sleep 3; eval "$3"; echo played; wait
"""
# The first card begins to lose all but the shortest packets. The ranks then make their first all-to-all.
NARROW_CARD = CARDS + """
"$0" run -n 3 --node 0 --nodes 2 --rendezvous 10.1.0.1:29500 --bind none -- "$@" &
$far "$0" run -n 3 --node 1 --nodes 2 --rendezvous 10.1.0.1:29500 --bind none -- "$@" &
until [ -e started ]; do sleep 0.05; done
for side in env "$far"; do
  $side nft 'table ip f { chain c { type filter hook input priority 0; iifname wire1 meta length > 120 drop; }; }'
done
sleep 0.5; touch narrowed; echo played; wait
"""
LATE_ALL_TO_ALL = """
import os, time, numpy, latecomer
world = latecomer.init()
while not world.allreduce(int(os.path.exists("narrowed")), "min"):
    open("started", "w").close(), time.sleep(0.02)
world.alltoall(numpy.zeros(6 << 14))
print("exchanged", flush=True)
"""


class Rails(Scene):
    def lose(self, card, then):
        self.start("sh", "-c", TWO_CARDS, LATECOMER, BIN.parent / "tests/rejoiner", card, then)
        self.await_output("played")

    @expected_to_fail
    def test_a_dead_rail_is_told(self):
        self.lose("wire2", '"$0" status')
        promise(any(word in self.output() for word in ("rail", "wire2", "10.2.0")), f"nothing names it: {self.output()}")

    @expected_to_fail
    def test_a_rejoin_needs_no_card_in_particular(self):
        self.lose("wire1", "kill -9 $(cat pid1)")
        promise(comes_true(lambda: (self.scratch / "worlds").read_text().count("spares") == 2, 7), "there is no second world")

    @expected_to_fail
    def test_new_connections_leave_a_card_that_passes_only_short_packets(self):
        self.start("env", f"PYTHONPATH={BIN.parent / 'python'}", "OMP_NUM_THREADS=1", "sh", "-c", NARROW_CARD, LATECOMER,
                   sys.executable, "-B", "-c", LATE_ALL_TO_ALL)
        self.await_output("played")
        promise(comes_true(lambda: "exchanged" in self.output(), 5), f"it has not ended: {self.output()}")


if __name__ == "__main__":
    unittest.main()
