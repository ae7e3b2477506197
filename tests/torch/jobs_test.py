"""Jobs of PyTorch programs, under `latecomer run` and under PyTorch's own launcher."""

import json
import re
import textwrap
import unittest
from pathlib import Path

from open_bugs import expected_to_fail, promise
from prefixes import prefix
from programs import BIN, LATECOMER, ProgramTest, run, run_job

HERE = Path(__file__).parent
EXAMPLE = HERE.parents[1] / "examples/train_ddp.py"
PYTHON = ["env", f"PYTHONPATH={BIN.parent / 'python'}", "OMP_NUM_THREADS=1"]  # setUpModule completes it.
TORCHRUN = ("-m", "torch.distributed.run", "--rdzv_backend=c10d", "--rdzv_endpoint=127.0.0.1:0",
            "--local_addr=127.0.0.1", "--monitor_interval=0.1")

PRELUDE = """
import datetime, os, signal, sys, threading, time
import torch, torch.distributed as dist, latecomer.torch
dist.init_process_group("latecomer")
rank = dist.get_rank()
"""
WITH_A_MODEL = """
model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(500, 500))
def step():
    model(torch.ones(500)).sum().backward()
step(), step()
"""


def setUpModule():
    PYTHON.extend([prefix("pytorch") / "bin/python", "-B"])


def program(script):
    return *PYTHON, "-c", PRELUDE + textwrap.dedent(script)


def with_model(script):
    """The model keeps the group alive past a destroy, and into the exit. It takes seconds to import DDP."""
    return program(WITH_A_MODEL + textwrap.dedent(script))


def delay_of_new_group(victim, function, arguments):
    """From the death of `victim`, in place of its call of `function`, to the other rank's error."""
    output = run_job(2, 1, *with_model(f"""
        def die(*_, **__):
            print("killed at", time.monotonic(), flush=True)
            os.kill(os.getpid(), signal.SIGKILL)
        if rank == {victim}:
            {function} = die
        signal.alarm(20)
        try:
            dist.new_group({arguments})
        except RuntimeError:
            print("failed at", time.monotonic())""")).stdout
    failed = re.search(r"failed at (\S+)", output)
    return float(failed[1] if failed else "inf") - float(re.search(r"killed at (\S+)", output)[1])


class Collectives(ProgramTest):
    def test_on_one_node_and_on_several(self):
        for ranks, nodes in (3, 1), (4, 3):
            finished = run_job(ranks, nodes, *PYTHON, HERE / "on_every_rank.py")
            self.output_of(finished)
            self.assertEqual(finished.stderr.count("OK"), ranks)

    def test_an_older_message_does_not_overwrite_one_that_a_send_has_delivered(self):
        output = self.output_of(run_job(3, 1, *program("""
            latest, other = torch.zeros(1), dist.new_group()  # Its barrier delivers nothing.
            receives = [dist.irecv(latest, source) for source in (2, 1) if rank == 0]
            for sender in 2, 1:
                rank == sender and dist.send(torch.tensor([10.0 / rank]), 0)
                dist.barrier(other), time.sleep(0.1)
            if rank < 2:
                dist.recv(torch.ones(1), 0) if rank else dist.send(torch.ones(1), 1)
            for work in receives:
                work.wait()
            rank or print("holds", latest.item())""")))
        self.assertIn("holds 10.0", output)

    def test_the_library_is_given_the_tensors_own_address(self):
        self.output_of(run_job(2, 1, *PYTHON, "-c", textwrap.dedent(f"""
            import ctypes
            spy = ctypes.CDLL("{BIN.parent / 'tests/liballreduce_spy.so'}", ctypes.RTLD_GLOBAL)
            import torch, torch.distributed as dist, latecomer.torch
            real = ctypes.cast(latecomer._native.lib.lc_iallreduce, ctypes.c_void_p)
            ctypes.c_void_p.in_dll(spy, "real_iallreduce").value = real.value
            dist.init_process_group("latecomer")
            dist.all_reduce(own := torch.ones(1000, dtype=torch.bfloat16))
            buffers = list((ctypes.c_void_p * 2).in_dll(spy, "spied_buffers"))
            assert buffers == [own.data_ptr()] * 2, (buffers, own.data_ptr())""")))

    def test_the_flight_recorder_sees_them_and_keeps_no_group(self):
        self.output_of(run_job(3, 1, "env", "TORCH_FR_BUFFER_SIZE=10", *program("""
            import gc, pickle, weakref
            pair = dist.new_group([0, 2], group_desc="pair")
            dist.all_reduce(torch.ones(3))
            if rank != 1:
                dist.broadcast(torch.ones(2), 0, pair)
                entries = pickle.loads(torch._C._distributed_c10d._dump_fr_trace())["entries"]
                seen = [(entry["process_group"][1], entry["input_sizes"]) for entry in entries]
                assert seen == [("default_pg", [[3]]), ("pair", [[2]])], seen
                dist.destroy_process_group(pair)
                pair = weakref.ref(pair)
                gc.collect()
                assert pair() is None""")))

    def test_order_overlaps_and_types(self):
        finished = run_job(3, 2, *PYTHON, HERE / "order_on_every_rank.py")
        self.output_of(finished)
        self.assertEqual(finished.stderr.count("OK"), 3)

    def test_calls_that_never_reach_the_back_end_keep_their_places(self):
        finished = run_job(2, 2, *PYTHON, HERE / "refusals_on_every_rank.py")
        self.output_of(finished)
        self.assertEqual(finished.stderr.count("OK"), 2)

    def test_places_of_callbacks(self):
        finished = run_job(3, 2, *PYTHON, HERE / "places_on_every_rank.py")
        self.output_of(finished)
        self.assertEqual(finished.stderr.count("OK"), 3)

    def test_programs_with_failing_late_and_spare_callbacks(self):
        finished = run_job(4, 2, *PYTHON, HERE / "callbacks_on_every_rank.py")
        self.output_of(finished)
        self.assertEqual(finished.stderr.count("OK"), 4)

    def test_racing_callbacks_are_told_apart_though_one_rank_has_one_more_of_their_function(self):
        output = self.output_of(run_job(2, 1, *with_model("""
            def add(value):
                cause = torch.futures.Future()
                return cause, cause.then(lambda _: (dist.all_reduce(own := torch.tensor(value)), own.item())[1])
            if rank == 0:
                add(0)
            cause, total = [add(1), add(10)][rank]
            cause.set_result(None)
            try:
                print("sum", total.wait())
            except RuntimeError:
                print("failed")""")))
        self.assertRegex(output, "sum 11|failed")
        promise("sum" not in output, "different collectives were summed with each other")

    def test_random_programs_of_callbacks_give_right_sums_or_errors_on_every_rank(self):
        finished = run_job(3, 1, *PYTHON, HERE / "random_callbacks.py", 0, 16)
        self.assertEqual(self.output_of(finished).count("OK"), 3)


class Training(ProgramTest):
    def test_the_cpp_fp16_hook_can_be_given_to_the_reducer_itself(self):
        self.output_of(run_job(2, 1, *with_model("""
            dist._register_builtin_comm_hook(model.reducer, dist.BuiltinCommHookType.FP16_COMPRESS)
            model.zero_grad()
            model(torch.full([500], 0.1)).sum().backward()
            assert (model.module.weight.grad == torch.tensor(0.1).half().float()).all()""")))

    def test_the_weights_depend_on_no_launcher_placement_delay_or_bucket(self):
        weights = []
        for finished in (run(*PYTHON, *TORCHRUN, "--nproc_per_node=4", EXAMPLE),
                         run_job(4, 3, *PYTHON, EXAMPLE, "--late-ms", 20),
                         run_job(4, 4, *PYTHON, EXAMPLE, "--late-ms", 5, "--bucket-mb", 0.01)):
            weights += re.findall(r"weights (\w+)", self.output_of(finished))
        self.assertEqual(weights, weights[:1] * 12)

    def test_status_names_the_straggler(self):
        output = self.output_of(run_job(3, 2, *with_model(f"""
            import subprocess
            for _ in range(10):
                time.sleep(0.2 if rank == 1 else 0)
                step()
            if rank == 0:
                subprocess.run(["{LATECOMER}", "status", str(os.getpid()), "--json"])
            dist.barrier()""")))
        world = json.loads(output)["jobs"][0]["communicators"][0]
        straggler = next(late for late in world["late_ranks"] if late["rank"] == 1)
        self.assertGreater(straggler["total_s"], 1)
        self.assertEqual(world["late_ranks"][0], straggler)

    def test_a_job_on_one_machine_listens_only_on_loopback_and_leaves_no_store(self):
        output = self.output_of(run_job(2, 2, *with_model("""
            import subprocess
            for line in subprocess.check_output(["ss", "-ltnpH"], text=True).splitlines():
                assert f"pid={os.getpid()}," not in line or line.split()[3].startswith("127."), line
            if rank == 0:
                top = os.path.dirname(os.environ["LATECOMER_INTERNAL_FOLDER"])
                assert os.stat(top).st_mode & 0o077 == 0
                print(top)
            dist.barrier()""")))
        self.assertFalse(Path(output.strip()).exists())

    def test_a_group_can_be_made_again_and_under_another_back_end(self):
        output = self.output_of(run_job(2, 2, "env", "GLOO_SOCKET_IFNAME=lo", *with_model("""
            for default in "latecomer", "gloo":
                dist.destroy_process_group()
                dist.init_process_group(default)
                total = torch.tensor(1 + rank)
                dist.all_reduce(total, group=dist.new_group(backend="latecomer"))
                print("total", total.item())""")))
        self.assertEqual(output.count("total 3"), 4)

    def test_a_script_may_repeat_a_command_with_each_ranks_own_argument(self):
        twice = ("sh", "-ec", 'for i in 1 2; do LATECOMER_STAGE=$i "$@" --local-rank=$LOCAL_RANK; done', "sh")
        self.assertEqual(self.output_of(run_job(2, 1, *twice, *with_model("print('done')"))).count("done"), 4)

    def test_without_a_name_it_may_run_it_only_once(self):
        twice = ("sh", "-ec", 'for i in 1 2; do "$@" --local-rank=$LOCAL_RANK; done', "sh")
        finished = run_job(2, 1, *twice, *with_model("print('done')"))
        self.assertEqual(finished.stdout.count("done"), 2, finished.stderr)
        self.assertIn("only one MPI or PyTorch program", finished.stderr)

    def test_destroyed_groups_give_back_their_threads_files_and_memory(self):
        self.output_of(run_job(2, 2, *with_model("""
            def usage():
                maps = open("/proc/self/maps").read().count("memfd:latecomer-")
                return len(os.listdir("/proc/self/task")), len(os.listdir("/proc/self/fd")), maps

            def settle(most):
                limit_s = time.monotonic() + 30
                while any(now > allowed for now, allowed in zip(usage(), most)):
                    assert time.monotonic() < limit_s, (usage(), most)
                    time.sleep(0.01)

            first, kept = usage(), []
            assert all(first), first
            for _ in range(8):
                dist.destroy_process_group()
                dist.init_process_group("latecomer")
                kept.append(dist.new_group())
                dist.all_reduce(torch.ones(1 << 20), group=kept[-1])
            settle([2 * each for each in first])
            kept.clear()
            dist.destroy_process_group()
            settle([*first[:2], 0])""")))

    def test_ranks_may_destroy_different_groups_and_leave_the_rest_to_the_exit(self):
        self.output_of(run_job(2, 2, *with_model("""
            groups = [dist.new_group(), dist.new_group()]
            work = dist.all_reduce(total := torch.ones(1 << 20), group=groups[rank], async_op=True)
            dist.all_reduce(torch.ones(1 << 20), group=groups[1 - rank])
            dist.destroy_process_group(groups.pop(rank))
            work.wait()
            assert (total == 2).all()""")))


class Failures(ProgramTest):
    def test_a_killed_rank_does_not_let_callbacks_of_two_groups_swap_in_a_third(self):
        output = run_job(4, 1, *with_model("""
            rows, columns = ([dist.new_group(each) for each in side] for side in [([0, 1], [2, 3]), ([0, 2], [1, 3])])
            diagonal = dist.new_group([0, 3])
            if rank < 2:  # So that the rows differ in their counts.
                dist.barrier(rows[0])
            dist.barrier()
            if rank == 1:
                time.sleep(0.3), os.kill(os.getpid(), signal.SIGKILL)
            for future in [dist.barrier(group, async_op=True).get_future().then(
                    lambda done: (done.value(), rank == 2 or dist.barrier(diagonal)))
                    for group in (rows[rank // 2], columns[rank % 2])]:
                try:
                    future.wait(), rank == 2 or print("passed", flush=True)
                except RuntimeError:
                    rank == 2 or print("failed", flush=True)""")).stdout
        self.assertNotIn("passed", output)
        self.assertIn("failed", output)

    def test_a_killed_worker_is_named_by_the_backward_pass_within_two_seconds(self):
        for victim in 0, 2:  # One has the store and shares its node, and one is alone on its node.
            finished = run_job(3, 2, *with_model(f"""
                dist.barrier()
                if rank == {victim}:
                    time.sleep(0.2)
                    print("killed at", time.monotonic(), flush=True)
                    os.kill(os.getpid(), signal.SIGKILL)
                try:
                    step()
                except RuntimeError as error:
                    print("failed at", time.monotonic(), repr(error))"""))
            killed_s = float(re.search(r"killed at (\S+)", finished.stdout)[1])
            failed_s = re.findall(rf"failed at (\S+) .*lost rank {victim} on", finished.stdout)
            self.assertEqual(len(failed_s), 2, finished)
            self.assertLess(max(map(float, failed_s)) - killed_s, 2)
            self.assertNotIn("SIGABRT", finished.stderr)

    def test_a_call_that_ctrl_c_stops_as_it_prepares_is_not_replaced_by_the_next(self):
        output = self.output_of(run_job(2, 1, *with_model("""
            other = dist.new_group()
            signal.signal(signal.SIGINT, signal.default_int_handler)
            if rank == 0:
                threading.Timer(0.2, os.kill, (os.getpid(), signal.SIGINT)).start()
                try:
                    dist.all_reduce(torch.ones(2).to_sparse())  # It waits for the others' indices.
                except KeyboardInterrupt:
                    print("interrupted")
            dist.barrier(other)
            try:
                dist.barrier()
            except RuntimeError:
                print("failed")""")))
        self.assertCountEqual(output.replace("[1]", "").split(), ["interrupted", "failed", "failed"])

    def test_a_call_whose_wait_ctrl_c_stops_goes_on_and_leaves_no_later_one_hanging(self):
        output = self.output_of(run_job(2, 1, *with_model("""
            other, own = dist.new_group(), torch.ones(4)[::2]
            signal.signal(signal.SIGINT, signal.default_int_handler)
            signal.alarm(20)
            if rank == 0:
                threading.Timer(0.2, os.kill, (os.getpid(), signal.SIGINT)).start()
                try:
                    dist.all_reduce(own)
                except KeyboardInterrupt:
                    dist.barrier(other)
                while own[0] == 1:
                    time.sleep(0.01)
            else:
                dist.barrier(other), dist.all_reduce(own)
            dist.barrier()
            print(own.tolist())""")))
        self.assertEqual(output.count("[2.0, 2.0]"), 2)

    def test_ctrl_c_a_timeout_and_an_early_exit_each_end_a_wait(self):
        output = self.output_of(run_job(2, 2, *with_model("""
            idle, hasty = dist.new_group(), dist.new_group(timeout=datetime.timedelta(seconds=3))
            if rank == 1:
                dist.barrier()
                sys.exit()
            signal.signal(signal.SIGINT, signal.default_int_handler)
            for group in idle, hasty, None:
                try:
                    if group is idle:
                        threading.Timer(0.2, os.kill, (os.getpid(), signal.SIGINT)).start()
                    dist.barrier(group)
                    step()
                except (KeyboardInterrupt, RuntimeError) as error:
                    print(repr(error))""")))
        self.assertRegex(output, r"KeyboardInterrupt.*\n.*in vain for rank 1.*\n.*rank 1 on \S+ exited early")


class Exits(ProgramTest):
    def test_a_job_that_uses_gloo_does_not_wait_in_new_group_for_a_rank_that_has_exited(self):
        finished = run_job(2, 1, *with_model("""
            dist.destroy_process_group()
            dist.init_process_group("gloo")
            dist.barrier(dist.new_group())
            if rank == 0:
                raise SystemExit("it leaves")
            dist.new_group()"""))
        self.assertIn("rank 0 exited early", finished.stderr)

    def test_nor_for_one_that_is_killed(self):
        finished = run_job(2, 1, *with_model("""
            dist.destroy_process_group()
            dist.init_process_group("gloo")
            dist.barrier(dist.new_group())
            signal.alarm(20)
            if rank == 0:
                time.sleep(0.2), os.kill(os.getpid(), signal.SIGKILL)
            dist.new_group()"""))
        self.assertIn("rank 0 exited early", finished.stderr)

    def test_a_rank_that_comes_after_a_groups_timeout_fails_too_and_all_may_try_again(self):
        for default, backends in ("gloo", ["gloo"]), ("latecomer", ["gloo", "latecomer"]):
            finished = run_job(2, 1, *with_model(f"""
                dist.destroy_process_group()
                dist.init_process_group("{default}")
                signal.alarm(20)
                for backend in {backends}:
                    rank == 1 and dist.barrier()
                    try:
                        dist.new_group(backend=backend, timeout=datetime.timedelta(seconds=0.2))
                    except RuntimeError as error:
                        print(error)
                    rank == 0 and dist.barrier()
                    dist.barrier(dist.new_group(backend=backend))"""))
            self.assertEqual(self.output_of(finished).count("only 1 of a group's 2 ranks came"), 2 * len(backends))

    def test_groups_are_made_on_a_store_that_is_written_in_python(self):
        finished = run_job(2, 1, *with_model(f"""
            class Store(dist.Store):
                file = dist.FileStore("{self.scratch / 'store'}")
                def set(self, key, value): self.file.set(key, value)
                def get(self, key): return self.file.get(key)
                def add(self, key, amount): return self.file.add(key, amount)
                def wait(self, *arguments): self.file.wait(*arguments)
            store = Store()
            dist.destroy_process_group()
            dist.init_process_group("latecomer", store=store, rank=rank, world_size=2)
            for backend in "latecomer", "gloo":
                dist.barrier(dist.new_group(backend=backend))
            dist.barrier()"""))
        self.output_of(finished)

    def test_and_on_one_that_has_no_timeout(self):
        self.output_of(run_job(2, 1, *with_model(f"""
            store = dist.FileStore("{self.scratch / 'store'}")
            dist.destroy_process_group()
            dist.init_process_group("latecomer", store=store, rank=rank, world_size=2)
            store.set_timeout(datetime.timedelta(0))
            dist.barrier(dist.new_group())""")))

    def assert_waits_end(self, leave):
        """Each of the others waits in its own way, and stays until all have had their errors."""
        finished = run_job(4, 2, *with_model(f"""
            rest = dist.new_group([0, 2, 3])
            signal.alarm(20)
            if rank == 1:
                time.sleep(0.2)
                print("left at", time.monotonic(), flush=True)
                {leave}
            try:
                dist.recv(torch.ones(1), 1) if rank == 3 else dist.new_group([0, 1, 2])
            except RuntimeError:
                print("failed at", time.monotonic(), flush=True)
            dist.barrier(rest)"""))
        left_s = float(re.search(r"left at (\S+)", finished.stdout)[1])
        failed_s = re.findall(r"failed at (\S+)", finished.stdout)
        self.assertEqual(len(failed_s), 3, finished)
        self.assertLess(max(map(float, failed_s)) - left_s, 2)

    def test_a_worker_that_exits_ends_the_waits_in_recv_and_new_group(self):
        for leave in "raise SystemExit(1)", "sys.exit()", "1 / 0":
            self.assert_waits_end(leave)

    def test_an_exit_ends_the_wait_for_a_gloo_group_beside_ours(self):
        finished = run_job(2, 1, *with_model("""
            signal.alarm(20)
            dist.barrier()
            if rank == 0:
                dist.new_group(backend="gloo")"""))
        self.assertIn("the group cannot be made: rank 1 exited early", finished.stderr)

    def test_a_rank_that_is_killed_while_a_group_of_ours_is_made_is_not_waited_for(self):
        for victim, function in ((0, "communicator_for"), (1, "communicator_for"),
                                 (0, "point_to_point_for"), (1, "point_to_point_for")):
            delay_s = delay_of_new_group(victim, f"latecomer.torch._group.{function}", "")
            self.assertLess(delay_s, 2, (victim, function))

    def test_a_rank_that_is_killed_as_gloo_connects_is_not_waited_for(self):
        self.assertLessEqual(delay_of_new_group(1, "dist.distributed_c10d.ProcessGroupGloo",
                                                'backend="gloo", timeout=datetime.timedelta(seconds=5)'), 2)

    def test_so_does_one_that_is_killed(self):
        self.assert_waits_end("os.kill(os.getpid(), signal.SIGKILL)")

    def test_and_one_that_destroys_its_group_before_it_exits(self):
        finished = run_job(2, 1, *with_model("""
            signal.alarm(20)
            dist.barrier()
            if rank == 0:
                dist.destroy_process_group()
                sys.exit()
            try:
                dist.new_group()
            except RuntimeError as error:
                print(error)"""))
        self.assertIn("rank 0 exited early", self.output_of(finished))

    def assert_nothing_takes_its_place(self, chain):
        output = run_job(2, 1, *with_model(f"""
            def start():
                return dist.all_reduce(torch.ones(1), async_op=True).get_future()
            destroyed = threading.Event()
            if rank == 1:
                dist.recv(torch.ones(1), 0)  # So that rank 0's callback cannot run within its line.
            def callback(_):
                return (rank or destroyed.wait()) and start().wait()
            first = start()
            last = {chain}
            if rank == 0:
                last = start()
                dist.send(torch.ones(1), 1)
                dist.destroy_process_group()  # The model still refers to it.
                destroyed.set()
            try:
                print("sum", last.wait())
            except RuntimeError:
                print("failed")""")).stdout
        self.assertEqual(output.count("failed"), 2, output)

    def test_nothing_takes_the_place_of_a_collective_whose_callback_found_the_group_destroyed(self):
        self.assert_nothing_takes_its_place("first.then(callback)")

    def test_not_even_if_the_callback_hides_its_error(self):
        self.assert_nothing_takes_its_place("first.then(lambda _: first.then(callback)); "
                                            "last = last.wait() if rank else None")

    def test_a_rank_that_ends_behind_a_callback_does_not_keep_another_group_waiting(self):
        for leave in "pass", "raise SystemExit(1)", "1 / 0":
            finished = run_job(2, 1, *with_model(f"""
                signal.alarm(20)
                other = dist.new_group()
                if rank == 0:
                    dist.barrier(async_op=True).get_future().then(lambda _: None)
                    {leave}
                else:
                    try:
                        dist.barrier(other)
                    except RuntimeError:
                        print("failed")"""))
            self.assertIn("failed", finished.stdout)

    def test_an_exit_reaches_the_others_while_the_rank_waits_for_its_child(self):
        told = self.scratch / "told"
        finished = run_job(2, 1, *with_model(f"""
            import multiprocessing
            def linger():
                any(time.sleep(0.01) or os.path.exists("{told}") for _ in range(2000))
            signal.alarm(15)
            if rank == 0:
                multiprocessing.Process(target=linger).start()
                sys.exit(1)
            try:
                dist.barrier()
            except RuntimeError as error:
                print(error, flush=True)
                open("{told}", "w").close()"""))
        self.assertIn("rank 0", finished.stdout)


class OpenBugs(ProgramTest):
    @expected_to_fail
    def test_a_survivor_may_make_its_group_again_with_a_restarted_rank(self):
        finished = run_job(2, 1, *with_model("""
            signal.alarm(30)
            if os.environ["LATECOMER_RESTART_COUNT"] == "0":
                rank == 1 and os.kill(os.getpid(), signal.SIGKILL)
                try:
                    dist.barrier()
                except RuntimeError:
                    dist.destroy_process_group()
                    print("it tries again", flush=True)
                    dist.init_process_group("latecomer")"""), restarts=1)
        self.assertIn("it tries again", finished.stdout)
        promise("another stage" not in finished.stderr, "it was taken for the script's next stage")

    @expected_to_fail
    def test_a_collective_that_waits_behind_a_callback_is_still_made_at_exit(self):
        finished = run_job(2, 1, *with_model("""
            if rank == 1:
                time.sleep(1)
            dist.barrier(async_op=True).get_future().then(lambda _: None)
            work = dist.broadcast(torch.ones(1), 0, async_op=True)
            if rank == 1:
                work.wait()"""))
        promise("exited early" not in finished.stderr, "the rank that did not wait never made it")
        self.output_of(finished)

    @expected_to_fail
    def test_a_collective_that_waits_behind_a_callback_is_still_made_after_a_destroy(self):
        finished = run_job(2, 1, *with_model("""
            if rank == 1:
                time.sleep(1)
            dist.barrier(async_op=True).get_future().then(lambda _: None)
            work = dist.broadcast(torch.ones(1), 0, async_op=True)
            if rank == 1:
                work.wait()
            dist.destroy_process_group()"""))
        promise("exited early" not in finished.stderr, "the rank that did not wait never made it")
        self.output_of(finished)

    @expected_to_fail
    def test_an_exit_handler_that_is_older_than_the_import_may_issue_a_collective(self):
        finished = run_job(2, 1, *PYTHON, "-c", textwrap.dedent("""
            import atexit
            atexit.register(lambda: print("ended with", dist.barrier()))
            import torch.distributed as dist, latecomer.torch
            dist.init_process_group("latecomer")"""))
        promise("the program is exiting" not in finished.stderr, "the group had been stopped")
        self.assertEqual(self.output_of(finished).count("ended with"), 2)


if __name__ == "__main__":
    unittest.main()
