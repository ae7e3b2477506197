"""Open bugs: what PyTorch's back end does with uncommon waits and tensors."""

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

    @expected_to_fail
    def test_a_sparse_sum_rounds_once_though_an_index_is_repeated(self):
        output = self.outcome("""
            values = torch.tensor([1e100, 1] if rank else [-1e100, 0], dtype=torch.float64)
            gradient = torch.sparse_coo_tensor([[0, 0]], values, (1,))
            dist.all_reduce(gradient)
            print(f"the sum is {gradient.to_dense().item()}")""")
        promise("the sum is 1.0" in output, output)


if __name__ == "__main__":
    unittest.main()
