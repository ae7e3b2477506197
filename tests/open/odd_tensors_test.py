"""Open bugs: what PyTorch's back end does with uncommon waits."""

import textwrap
import unittest

from open_bugs import expected_to_fail, promise
from prefixes import prefix
from programs import BIN, LATECOMER
from scenes import Scene

START = """
import contextlib, datetime, torch, torch.distributed as dist, latecomer.torch
dist.init_process_group("latecomer")
rank = dist.get_rank()
"""


class OddTensors(Scene):
    def outcome(self, script):
        program = f"{START}{textwrap.dedent(script)}\nprint('ended', flush=True)"
        self.start("env", f"PYTHONPATH={BIN.parent / 'python'}", "OMP_NUM_THREADS=1", LATECOMER, "run", "-n", 2, "--",
                   prefix("pytorch") / "bin/python", "-B", "-c", program)
        self.await_output("ended\n", 2)
        return self.output()

    @expected_to_fail
    def test_a_wait_for_a_handle_with_a_callback_awaits_no_later_collective(self):
        output = self.outcome("""
            side = dist.new_group()
            first = dist.barrier(async_op=True)
            if rank:
                first.wait(), dist.barrier(side), dist.barrier()
            else:
                second = dist.barrier(async_op=True)
                first.get_future().then(lambda _: None)
                with contextlib.suppress(TimeoutError):
                    print("returned", first.wait(datetime.timedelta(seconds=2)))
                dist.barrier(side), second.wait()""")
        promise("returned" in output, "it waited for the second collective too")


if __name__ == "__main__":
    unittest.main()
