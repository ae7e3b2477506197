"""Open bugs: what PyTorch's back end does with uncommon tensors and waits."""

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
    def test_a_complex_tensor_does_not_match_twice_as_many_reals(self):
        output = self.outcome("""
            with contextlib.suppress(RuntimeError):
                dist.all_reduce(torch.ones(2) if rank else torch.tensor([1j]))
                print("matched")""")
        promise("matched" not in output, "they were summed with each other")

    @expected_to_fail
    def test_an_irecv_is_filled_before_its_own_wait_as_with_gloo(self):
        output = self.outcome("""
            first, second = torch.full([1], rank), torch.full([1], rank)
            if rank:
                dist.send(first, 0, tag=1), dist.send(second, 0, tag=2)
            else:
                work = dist.irecv(first, 1, tag=1)
                dist.recv(second, 1, tag=2)
                print("holds", first.item())
                work.wait()""")
        promise("holds 1" in output, "it was still empty after a later message")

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
    def test_a_broadcast_into_an_expanded_tensor_succeeds_on_all_ranks_or_none(self):
        output = self.outcome("""
            with contextlib.suppress(RuntimeError):
                dist.broadcast(torch.zeros(1).expand(2) if rank else torch.ones(2), 0)
                print("succeeded")""")
        promise(output.count("succeeded") != 1, "it succeeded only on its root")

    @expected_to_fail
    def test_a_type_of_under_a_byte_can_be_sent(self):
        output = self.outcome("""
            with contextlib.suppress(NotImplementedError):
                work = dist.isend(torch.zeros(2, dtype=torch.uint8).view(torch.int4), 1 - rank)
                print("accepted")
            dist.barrier()""")
        promise("accepted" in output, "it was refused")


if __name__ == "__main__":
    unittest.main()
