"""Ranks that are started by hand, and meet at PyTorch's store, which anyone can reach."""

import re
import socket
import unittest
from concurrent.futures import ThreadPoolExecutor

from jobs_test import PYTHON, TORCHRUN, program, setUpModule  # noqa: F401
from programs import ProgramTest, run, run_job

STEP = "SLURM_JOB_ID=7 SLURM_STEP_NUM_TASKS=2 SLURM_STEP_ID="
SUM = """
import datetime, os, torch, torch.distributed as dist, latecomer.torch
dist.init_process_group(os.environ.get("DEFAULT_BACK_END", "latecomer"))
total, group = torch.ones(1), None
if dist.get_backend() != "latecomer":  # Then each group meets afresh.
    group = dist.new_group(backend="latecomer")
if dist.get_world_size() > 2:
    dist.new_group([0, 2], datetime.timedelta(minutes=5), backend="latecomer")
dist.all_reduce(total, group=group)
print(total.item())
"""
# Some ranks count more restarts than others, as the nodes of a job do. Each attempt loses rank 1 at a later place.
ATTEMPTS = """
import datetime, os, signal, time, torch, torch.distributed as dist, latecomer.torch
attempt, rank = int(os.environ["TORCHELASTIC_RESTART_COUNT"]), int(os.environ["RANK"])
os.environ["TORCHELASTIC_RESTART_COUNT"] = str(attempt * rank)
def pass_place(place):
    if (attempt, rank) == (place, 1):
        time.sleep(1)  # The others get ahead.
        os.kill(os.getpid(), signal.SIGKILL) if place < 2 else 1 / 0
signal.alarm(60)
pass_place(0)
dist.init_process_group("latecomer")
pass_place(1)
time.sleep(0.3 * rank)  # So that the others look who is gone.
group = dist.new_group()
pass_place(2)
dist.all_reduce(total := torch.ones(1), group=group)
dist.send(total, 1) if rank == 0 else dist.recv(total, 0)
os.write(1, b"attempt %d has %d;" % (attempt, total))
"""


class Restarts(ProgramTest):
    def test_what_earlier_attempts_have_left_in_the_store_does_no_harm(self):
        (script := self.scratch / "attempts.py").write_text(ATTEMPTS)
        finished = run("env", "GLOO_SOCKET_IFNAME=lo", *PYTHON, *TORCHRUN, "--nproc_per_node=2", "--max_restarts=3", script)
        self.assertEqual(re.findall(r"attempt \d has \d", self.output_of(finished)), ["attempt 3 has 2"] * 2)

    def test_nor_does_an_earlier_run_without_torchrun(self):
        for delay_s in 0, 1:
            self.output_of(run_job(2, 1, *program(f"""
                dist.destroy_process_group()
                dist.init_process_group("latecomer", store=dist.FileStore("{self.scratch / 'store'}"), rank=rank, world_size=2)
                time.sleep({delay_s} * rank)
                dist.barrier(dist.new_group([0, 1]))""")))

    def test_a_group_may_be_destroyed_as_soon_as_it_is_made(self):
        self.output_of(run_job(4, 1, *program("""
            signal.alarm(120)
            for _ in range(40):
                dist.destroy_process_group(dist.new_group(pg_options={"point_to_point": True}))""")))

    def test_survivors_may_reconfigure_their_group_with_a_rank_that_was_outside(self):
        finished = run_job(4, 2, *program(f"""
            store = dist.FileStore("{self.scratch / 'store'}")
            dist.destroy_process_group()
            dist.init_process_group("latecomer", store=store, rank=rank, world_size=4, enable_reconfigure=True)
            store.set(str(rank), dist._get_reconfigure_handle())
            signal.alarm(30)
            for uuid, members in enumerate(([0, 1, 2], [3, 2, 0])):
                if rank in members:
                    dist._reconfigure(uuid, [store.get(str(each)).decode() for each in members]).wait()
                    dist.all_reduce(total := torch.tensor(rank), group=dist.new_group() if uuid else None)
                    print("rank", dist.get_rank(), "of", dist.get_world_size(), "has", total.item(), flush=True)
                    dist.barrier()
                    rank == 1 and (time.sleep(0.2), os.kill(os.getpid(), signal.SIGKILL))
                    try:
                        dist.barrier()
                    except RuntimeError as error:
                        print("lost", error.failed_ranks, flush=True)"""))
        self.assertCountEqual(re.findall(r"rank \d of.*|lost.*", finished.stdout),
                              [f"rank {rank} of 3 has {total}" for rank in range(3) for total in (3, 5)] + ["lost [1]"] * 2,
                              finished.stderr)


class Store(ProgramTest):
    def meet(self, *variables):
        """Each rank's variables are one string."""
        with socket.socket() as reserved, ThreadPoolExecutor() as threads:
            reserved.bind(("127.0.0.1", 0))
            reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            env = ("env", "-u", "LATECOMER_SECRET", "-u", "LATECOMER_JOB", f"XDG_STATE_HOME={self.scratch}",
                   f"WORLD_SIZE={len(variables)}", "GLOO_SOCKET_IFNAME=lo", "MASTER_ADDR=127.0.0.1",
                   f"MASTER_PORT={reserved.getsockname()[1]}")
            ranks = [threads.submit(run, *env, f"RANK={rank}", *own.split(), *PYTHON, "-c", SUM)
                     for rank, own in enumerate(variables)]
        return [rank.result() for rank in ranks]

    def assert_refused(self, ranks, reason):
        self.assertEqual([rank.stdout for rank in ranks], ["", ""])
        self.assertIn(reason, ranks[0].stderr)

    def test_numbers_that_are_not_the_launchers_are_refused(self):
        output = self.output_of(run_job(2, 1, *program("""
            dist.destroy_process_group()
            for numbers in {"rank": 1 - rank, "world_size": 2}, {"world_size": 4}, {"rank": rank, "world_size": 2}:
                try:
                    print("joined", dist.init_process_group("latecomer", **numbers))
                except ValueError as error:
                    print(error)""")))
        self.assertEqual([output.count(text) for text in ("rank is", "world_size is 4", "joined")], [2, 2, 2], output)

    def test_ranks_with_one_home_need_no_setting(self):
        self.assertEqual([self.output_of(rank) for rank in self.meet("", "")], ["2.0\n"] * 2)

    def test_a_rank_with_another_home_is_kept_out(self):
        self.assert_refused(self.meet("", f"XDG_STATE_HOME={self.scratch}/other"), "one LATECOMER_SECRET")

    def test_so_is_one_of_another_job(self):
        self.assert_refused(self.meet("", "LATECOMER_JOB=next"), "belongs to another job")

    def test_and_one_of_another_step(self):
        self.assert_refused(self.meet(STEP + "0", STEP + "1"), "belongs to another job")

    def test_a_subgroup_may_span_steps_that_are_too_small_for_the_job(self):
        for default in "latecomer", "gloo":
            ranks = self.meet(*(f"DEFAULT_BACK_END={default} {STEP}{step}" for step in (0, 0, 1)))
            self.assertEqual([self.output_of(rank) for rank in ranks], ["3.0\n"] * 3, default)


if __name__ == "__main__":
    unittest.main()
