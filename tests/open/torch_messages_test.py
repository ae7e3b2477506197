"""Open bugs: PyTorch's messages between two ranks wait in Gloo, which hears of no loss."""

import unittest

from open_bugs import expected_to_fail, promise
from prefixes import prefix
from programs import BIN, LATECOMER
from scenes import Scene, comes_true

PROGRAM = """
import os, signal, time
import torch, torch.distributed as dist, latecomer.torch
dist.init_process_group("latecomer")
value = torch.ones(1)
if dist.get_rank() == 1:
    dist.send(value, 0)
    time.sleep(0.5)
    print("frozen", flush=True)
    os.kill(os.getpid(), signal.SIGSTOP)
dist.recv(value, 1)
try:
    dist.recv(value, 1)
except RuntimeError:
    print("recv failed", flush=True)
"""


class TorchMessages(Scene):
    @expected_to_fail
    def test_a_recv_hears_of_a_frozen_sender(self):
        self.start("env", f"PYTHONPATH={BIN.parent / 'python'}", "OMP_NUM_THREADS=1", LATECOMER, "run", "-n", 2, "--",
                   prefix("pytorch") / "bin/python", "-B", "-c", PROGRAM)
        self.await_output("frozen")
        promise(comes_true(lambda: "recv failed" in self.output(), 4), "it still waits after 4 s")


if __name__ == "__main__":
    unittest.main()
