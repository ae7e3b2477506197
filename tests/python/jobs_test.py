"""Jobs whose ranks are Python programs."""

import importlib.util
import re
import sys
import tempfile
import textwrap
import unittest
from pathlib import Path

from open_bugs import expected_to_fail, promise
from programs import BIN, ProgramTest, run_job

HERE = Path(__file__).parent
PYTHON = ("env", f"PYTHONPATH={BIN.parent / 'python'}", sys.executable, "-B")


def setUpModule():
    if not importlib.util.find_spec("numpy"):
        raise unittest.SkipTest("needs NumPy")


def run_ranks(script, restarts=0):
    prelude = "import os, sys, latecomer\ncomm = latecomer.init()\n"
    return run_job(3, 2, *PYTHON, "-c", prelude + textwrap.dedent(script), restarts=restarts)


class Jobs(ProgramTest):
    def test_alone_on_one_node_and_on_several(self):
        for ranks, nodes in (1, 1), (3, 1), (5, 3):
            finished = run_job(ranks, nodes, *PYTHON, HERE / "on_every_rank.py")
            self.output_of(finished)
            self.assertEqual(finished.stderr.count("OK"), ranks)

    def run_beside_c(self, ranks, nodes, script):
        """Odd ranks call the C library alone, and sum once."""
        return run_job(ranks, nodes, *PYTHON, "-c", textwrap.dedent(f"""
            import ctypes, os, sys, time, latecomer
            from latecomer._native import lib
            if int(os.environ["RANK"]) % 2:
                world, total = ctypes.c_void_p(), ctypes.c_double(1)
                lib.lc_init(None, ctypes.byref(world))
                lib.lc_iallreduce(world, ctypes.byref(total), ctypes.byref(total), 1, 0, 0,
                                  ctypes.byref(ctypes.c_void_p()))
                sys.exit(lib.lc_comm_free(world) or print("sum", total.value))
            {script}"""))

    def test_ranks_in_python_and_in_c_end_together(self):
        for ranks, nodes in (2, 1), (5, 3):
            for ending in "comm.free()", "time.sleep(0.1 * comm.rank); comm.free()", "pass":
                finished = self.run_beside_c(
                    ranks, nodes, f"comm = latecomer.init(); total = comm.allreduce(1.); {ending}; print('sum', total)")
                self.assertEqual(self.output_of(finished).count(f"sum {ranks}"), ranks, ending)

    def test_and_one_in_c_that_frees_last_hears_of_no_failure(self):
        output = self.output_of(run_job(3, 3, *PYTHON, "-c", textwrap.dedent("""
            import ctypes, os, sys, time, latecomer
            from latecomer._native import Notify, lib
            if os.environ["RANK"] == "0":
                sys.exit(latecomer.init().free())
            lib.lc_init(None, ctypes.byref(world := ctypes.c_void_p()))
            lib.lc_comm_on_failure(world, notify := Notify(lambda *_: print("alarm")), None)
            survives, limit_s = (ctypes.c_int * 3)(), time.monotonic() + 3
            while os.environ["RANK"] == "2" and not survives[2] and time.monotonic() < limit_s:
                lib.lc_find_survivors(world, survives), time.sleep(0.2)
            print("status", lib.lc_comm_free(world))""")))
        self.assertEqual((output.count("status 0"), "alarm" in output), (2, False), output)

    def test_but_not_if_one_has_left_out_a_call(self):
        finished = self.run_beside_c(2, 1, "latecomer.init().free()")
        for ending in "rank 0 exited with status 1", "rank 1 exited with status 2":
            self.assertIn(ending, finished.stderr)

    def test_a_free_threaded_python_does_without_the_compiled_module(self):
        self.output_of(run_job(1, 1, *PYTHON, "-c", textwrap.dedent("""
            import numpy, sys
            sys.abiflags = "t"
            import latecomer
            assert latecomer.init().allreduce(1.0) == 1 and "latecomer._quick" not in sys.modules""")))

    def test_the_example(self):
        output = self.output_of(run_job(4, 2, *PYTHON, HERE.parents[1] / "examples/allreduce.py"))
        self.assertEqual(output.count("has 0.4 and 6.0"), 4)

    def test_a_buffer_outlives_the_job_and_a_child_leaves_it_alone(self):
        output = self.output_of(run_ranks("""
            own = comm.empty(100_000)
            own[:] = 1
            if os.fork() == 0:
                sys.exit()
            os.wait()
            comm.allreduce(own, out=own)
            comm.free()
            print(own.sum())"""))
        self.assertEqual(output.count("300000.0"), 3)

    def test_a_child_of_multiprocessing_saves_the_step_at_which_it_started(self):
        output = self.output_of(run_ranks("""
            import multiprocessing
            context, own = multiprocessing.get_context("fork"), comm.empty(100_000)
            go = context.Event()
            for step in range(1, 10):
                own[:] = step
                total = comm.allreduce_shared(own)
                if step == 1:
                    saver = context.Process(target=lambda: go.wait() and print("saved", own.max(), total.max()))
                    saver.start()
            go.set()
            saver.join()"""))
        self.assertEqual(output.count("saved 1.0 3.0"), 3, output)


class Failures(ProgramTest):
    def test_survivors_learn_who_died_and_go_on_without_it(self):
        finished = run_ranks("""
            comm.barrier()
            if comm.rank == 1:
                os.kill(os.getpid(), 9)
            try:
                comm.iallreduce(1.0).wait()
            except latecomer.Error as error:
                print(error.status, error.cause, error.sequence, error.failed_ranks, error.in_doubt,
                      comm.shrink().allreduce(1.0))""")
        self.assertEqual(finished.stdout.count("failed lost 2 [1] False 2.0"), 2, finished)

    def test_only_a_failed_communicator_has_a_verdict_to_await(self):
        finished = run_ranks("""
            try:
                comm.await_verdict()
            except Exception as error:
                print(error, flush=True)
            comm.barrier()
            if comm.rank == 1:
                os.kill(os.getpid(), 9)
            try:
                comm.barrier()
            except latecomer.Error:
                comm.await_verdict()
                print("the last is", comm.shrink().job_rank(1))""")
        self.assertEqual(finished.stdout.count("has not failed"), 3, finished)
        self.assertEqual(finished.stdout.count("the last is 2"), 2, finished)

    def test_awaiting_a_verdict_that_blames_this_rank_is_refused(self):
        finished = run_ranks("""
            if comm.rank == 1:
                comm.abort()
            try:
                comm.barrier()
            except latecomer.Error as failure:
                try:
                    comm.await_verdict()
                    print("goes on", flush=True)
                except latecomer.Error as refusal:
                    print("agreed", failure.agreed, refusal, flush=True)""")
        self.assertEqual(finished.stdout.count("goes on"), 2, finished)
        self.assertRegex(finished.stdout, "agreed True .*the others go on without this rank")

    def test_free_reports_a_request_that_had_failed_as_it_started(self):
        output = self.output_of(run_ranks("""
            import time
            doomed = comm.dup()
            comm.barrier()
            comm.rank or doomed.abort()
            time.sleep(0.3)
            doomed.iallreduce(1.0)
            try:
                doomed.free()
            except latecomer.Error as error:
                print(error.cause)"""))
        self.assertEqual(output.count("aborted"), 3)

    def test_all_ranks_go_on_with_a_restarted_one(self):
        output = self.output_of(run_ranks("""
            if os.environ["LATECOMER_RESTART_COUNT"] == "0":
                comm.barrier()
                if comm.rank == 1:
                    os.kill(os.getpid(), 9)
                try:
                    comm.barrier()
                except latecomer.Error:
                    old, comm = comm, comm.rejoin()
                assert comm.id != old.id
                try:
                    old.shrink()
                except latecomer.Error as error:
                    print(error.status)
                old.free()
            print("sum", comm.allreduce(comm.rank), "id", comm.id)""", restarts=1))
        self.assertEqual(output.count("no_quorum"), 2, output)
        self.assertEqual(output.count("sum 3 id " + output.split(" id ")[1].split()[0]), 3, output)

    def test_a_program_that_exits_on_an_error_is_restarted_as_a_whole(self):
        output = self.output_of(run_ranks("""
            comm.barrier()
            if comm.rank == 1 and os.environ["LATECOMER_RESTART_COUNT"] == "0":
                os.kill(os.getpid(), 9)
            print("sum", comm.allreduce(comm.rank))""", restarts=1))
        self.assertEqual(output.count("sum 3"), 3)

    def test_a_rank_that_does_not_rejoin_is_named_and_the_rest_can_shrink(self):
        finished = run_ranks("""
            comm.barrier()
            if comm.rank == 1:
                os.kill(os.getpid(), 9)
            try:
                comm.barrier()
            except latecomer.Error:
                try:
                    comm.rejoin(60)
                except latecomer.Error as error:
                    print(error.status, error.missing_ranks, comm.shrink().allreduce(1.0))""")
        self.assertEqual(finished.stdout.count("startup [1] 2.0"), 2, finished)

    def test_nobody_waits_for_a_rank_that_has_left(self):
        for leave, verdict in ("1 / 0", "aborted"), ("sys.exit(0)", "mismatch"):
            finished = run_ranks(f"""
                newer = comm.dup()
                newer.barrier()
                if comm.rank == 1:
                    {leave}
                try:
                    comm.allgather(latecomer._arrays.np.int32(1))
                except latecomer.Error as error:
                    print(error.cause)""")
            self.assertEqual(finished.stdout.count(verdict), 2, finished)

    def test_an_exit_with_code_0_from_a_with_block_fails_nobody(self):
        output = self.output_of(run_ranks("""
            with comm, comm.dup() as side:
                total = side.allreduce(comm.rank)
                if comm.rank != 0:
                    sys.exit(0)
            print("sum", total)"""))
        self.assertIn("sum 3", output)

    def test_and_frees_the_communicator_before_what_follows(self):
        self.output_of(run_ranks("""
            try:
                with comm.dup() as side:
                    if side.rank != 0:
                        sys.exit(0)
            finally:
                comm.barrier()"""))

    def test_a_rank_that_exits_early_is_named(self):
        for leaver in 0, 2:  # One shares its node, and one is alone on it.
            finished = run_ranks(f"""
                if comm.rank == {leaver}:
                    sys.exit()
                try:
                    comm.reduce_scatter([0.5] * 3_000_000, "avg")
                except latecomer.Error as error:
                    print(error.exited_rank, error)""")
            reports = re.findall(rf"{leaver} rank \d on .* failed: rank {leaver} on \S+ exited early",
                                 finished.stdout)
            self.assertEqual(len(reports), 2, finished)

    def test_an_unreadable_buffer_at_an_earlier_ones_address_is_refused(self):
        finished = run_ranks("""
            import ctypes, mmap, numpy, resource
            resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
            values = numpy.frombuffer(mmap.mmap(-1, mmap.PAGESIZE), count=4)
            comm.allreduce(values)
            assert ctypes.CDLL(None).mprotect(ctypes.c_void_p(values.ctypes.data), mmap.PAGESIZE, 0) == 0
            try:
                comm.allreduce(values)
            except Exception as refusal:
                print(refusal, flush=True)""")
        self.assertEqual(self.output_of(finished).count("on a GPU"), 3)

    def test_a_job_that_cannot_start_says_why(self):
        finished = run_job(1, 1, *PYTHON, "-c", "import latecomer; latecomer.init(interface='none0')")
        self.assertRegex(finished.stderr, r"Error: .*none0")


class Lifetimes(ProgramTest):
    def test_library_memory_can_be_read_by_any_exit_handler(self):
        output = self.output_of(run_job(2, 1, *PYTHON, "-c", textwrap.dedent("""
            import atexit
            atexit.register(lambda: print("sums", own.sum(), total.sum()))
            import latecomer
            comm = latecomer.init()
            own = comm.empty(100_000)
            own[:] = 1
            total = comm.allreduce_shared(own)""")))
        self.assertEqual(output.count("sums 100000.0 200000.0"), 2)

    def test_a_program_that_holds_every_object_still_completes_its_requests_at_exit(self):
        output = self.output_of(run_job(2, 1, *PYTHON, "-c", textwrap.dedent("""
            import gc, time, latecomer, numpy
            comm = latecomer.init()
            everything = gc.get_objects()
            request = comm.iallreduce(numpy.ones(4000000))
            if comm.rank == 1:
                time.sleep(1)
                print("sum", request.wait()[0])
                comm.free()""")))
        self.assertIn("sum 2.0", output)

    def test_a_file_that_the_program_leaves_open_is_still_flushed(self):
        file = self.scratch / "file"
        self.output_of(run_job(1, 1, *PYTHON, "-c", f"import latecomer; comm = latecomer.init(); "
                                                    f"file = open('{file}', 'w'); file.write('kept')"))
        self.assertEqual(file.read_text(), "kept")

    def test_a_buffer_outlives_two_threads_that_free_the_last_communicators(self):
        output = self.output_of(run_ranks("""
            import threading, time
            both, own = (comm, comm.dup()), comm.empty(100_000)
            own[:] = 1
            time.sleep(0.1 * comm.rank)  # So that both threads are in free() at once.
            threads = [threading.Thread(target=each.free) for each in both]
            for step in threading.Thread.start, threading.Thread.join:
                for thread in threads:
                    step(thread)
            print(own.sum())"""))
        self.assertEqual(output.count("100000.0"), 3)

    def test_a_communicator_is_not_freed_under_a_thread_that_is_calling_the_library(self):
        for end in "comm.free()", "pass":
            output = self.output_of(run_ranks(f"""
                import threading, time
                lib, entered = latecomer._native.lib, threading.Event()
                def slowly(*arguments, dump=lib.lc_comm_dump):
                    entered.set()
                    time.sleep(0.3)
                    return dump(*arguments)
                lib.lc_comm_dump = slowly
                threading.Thread(target=comm.dump, args=(1,), daemon=True).start()
                entered.wait()
                {end}"""))
            self.assertEqual(output.count("communicator 0"), 3, end)

    def test_daemon_threads_may_be_at_work_at_exit(self):
        finished = run_ranks("""
            import contextlib, threading, time
            def repeat(call):
                with contextlib.suppress(latecomer.Error):
                    while True:
                        call()
            side = comm.dup()
            for call in side.barrier, side.agree, lambda: side.empty(10):
                threading.Thread(target=repeat, args=(call,), daemon=True).start()
            time.sleep(0.05)
            comm.barrier()""")
        self.assertEqual((finished.returncode, finished.stderr), (0, ""))

    def test_a_rank_that_exits_with_an_error_waits_for_nobody(self):
        output = run_ranks("""
            import time
            pid = comm.broadcast(os.getpid())
            if comm.rank == 0:
                raise SystemExit(3)
            limit_s = time.monotonic() + 4
            while os.path.exists(f"/proc/{pid}") and time.monotonic() < limit_s:
                time.sleep(0.01)
            print("still there:", os.path.exists(f"/proc/{pid}"))""").stdout
        self.assertEqual(output.count("still there: False"), 2)


class CtrlC(ProgramTest):
    """Rank 0 waits for a rank that comes only after the interruption, so a deaf wait never ends."""

    def run_interrupted(self, before, wait, after, others):
        script = f"""
            import os, pathlib, signal, sys, threading, time, latecomer
            signal.signal(signal.SIGINT, signal.default_int_handler)
            mark = pathlib.Path("{tempfile.mkdtemp(dir=self.scratch)}/interrupted")
            {before}
            if os.environ["RANK"] == "0":
                try:
                    threading.Timer(0.3, os.kill, (os.getpid(), signal.SIGINT)).start()
                    {wait}
                except KeyboardInterrupt:
                    mark.touch()
                    try:
                        {after}
                    except latecomer.Error as error:
                        print("error:", error)
                sys.exit()
            while not mark.exists():
                time.sleep(0.01)
            try:
                {others}
            except latecomer.Error as error:
                print("error:", error)"""
        return self.output_of(run_job(2, 2, *PYTHON, "-c", textwrap.dedent(script)))

    def test_a_request_goes_on(self):
        for wait in "request.wait()", "request.wait_local()", "comm.agree()":
            output = self.run_interrupted(
                "comm = latecomer.init(); request = comm.rank or comm.iallreduce(1)", wait,
                "print('sum', request.wait())", "print('sum', comm.allreduce(2))")
            self.assertEqual(output.count("sum 3"), 2, wait)

    def test_agree_after_a_call_that_was_interrupted_in_its_first_turn(self):
        output = self.run_interrupted("""comm = latecomer.init()
            def interrupt_its_start():
                while not comm._handle.calls:
                    time.sleep(0.001)
                os.kill(os.getpid(), signal.SIGINT)
            try:
                comm.rank or (threading.Thread(target=interrupt_its_start).start(), comm.allreduce(1.0))
            except KeyboardInterrupt:
                pass""",
            "comm.agree()", "comm.agree(); print('agreed')", "print('sum', comm.allreduce(2.0))")
        self.assertRegex(output, "agreed")

    def test_a_blocking_call_that_goes_on_sums_no_later_input(self):
        def output_if_filled_with(value):
            return self.run_interrupted(
                "import numpy; comm = latecomer.init(); x = numpy.ones(4_000_000); comm.barrier(); "
                f"signal.signal(signal.SIGINT, lambda *how: x.fill({value}) or signal.default_int_handler(*how))",
                "comm.allreduce(x)", "comm.barrier()", "print('sum', comm.allreduce(x)[-1]); comm.barrier()")

        self.assertIn("sum 2.0", output_if_filled_with(1))
        output = output_if_filled_with(1000)
        self.assertNotIn("sum 1001", output)
        self.assertIn("was changed or freed", output)

    def test_a_call_that_is_still_preparing_its_input_is_not_replaced_by_the_next(self):
        output = self.run_interrupted(
            "comm = latecomer.init(); Slow = type('Slow', (), {'__array__': lambda *_: time.sleep(60)})",
            "comm.allreduce(Slow())", "print('sum', comm.allreduce(100.))",
            "print('sum', comm.allreduce(1.))")
        self.assertEqual(output.count("aborted by rank 0"), 2, output)

    def test_making_or_freeing_a_communicator_aborts(self):
        for wait in "comm.dup()", "comm.free()":
            output = self.run_interrupted("comm = latecomer.init()", wait, "pass",
                                          "time.sleep(0.2); comm.barrier()")
            self.assertRegex(output, "error: .* rank 0", wait)

    def test_a_result_that_comes_with_the_signal_is_kept(self):
        output = self.output_of(run_ranks("""
            import signal, time
            signal.signal(signal.SIGALRM, signal.default_int_handler)
            for _ in range(3):
                comm.barrier()
                time.sleep(0.06 if comm.rank else 0)
                request = comm.iallreduce(1)
                try:
                    if comm.rank == 0:
                        signal.setitimer(signal.ITIMER_REAL, 0.02)
                        request.wait()
                        time.sleep(60)
                except KeyboardInterrupt:
                    pass
                print("sum", request.wait())"""))
        self.assertEqual(output.count("sum 3"), 9)

    def test_init(self):
        output = self.run_interrupted("", "latecomer.init()", "pass", "latecomer.init().barrier()")
        self.assertRegex(output, "error: .*rank 0")


class OpenBugs(ProgramTest):
    @expected_to_fail
    def test_an_exit_handler_that_is_older_than_the_import_may_make_a_collective(self):
        finished = run_job(2, 1, *PYTHON, "-c", textwrap.dedent("""
            import atexit
            atexit.register(lambda: print("sum", comm.allreduce(numpy.ones(1))[0]))
            import latecomer, numpy
            comm = latecomer.init()"""))
        promise("has been freed" not in finished.stderr, "the communicator had been freed")
        self.assertEqual(self.output_of(finished).count("sum 2.0"), 2)


if __name__ == "__main__":
    unittest.main()
