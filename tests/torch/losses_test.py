"""What survivors can do after a loss, though the lost rank may have served PyTorch's store."""

import unittest

from jobs_test import program, setUpModule  # noqa: F401
from open_bugs import expected_to_fail, promise
from programs import LATECOMER, ProgramTest, run, run_job

STORES_PATIENCE_S = 9  # A request to a silent store is given up after 10 s.
IN_A_SERVERS_STORE = """
            pids = [None] * dist.get_world_size()
            dist.all_gather_object(pids, os.getpid())
            store = None if rank else dist.TCPStore("127.0.0.1", 0, is_master=True, wait_for_workers=False)
            dist.broadcast_object_list(port := [None if rank else store.port])
            store = store or dist.TCPStore("127.0.0.1", port[0])
            dist.destroy_process_group()
            dist.init_process_group("{}", store=store, rank=rank, world_size=len(pids))"""
# Rank 1 stops rank 0, and kills it in the last of its exit handlers.
WITH_A_SERVER = IN_A_SERVERS_STORE.format("latecomer") + """
            dist.barrier()
            if rank == 0:
                time.sleep(100)
            sys.last_words = lambda: (print("it has left", flush=True), os.kill(pids[0], signal.SIGKILL))
            signal.alarm(60)
            os.kill(pids[0], signal.SIGSTOP)"""
# Other traffic keeps a queue of 1 s. Rank 1 ends while its message is in that.
BEHIND_A_QUEUE = """
            import itertools, socket
            def keep_a_queue(start_s=time.monotonic() - 1, packets_a_second=346):
                (other := socket.socket(type=socket.SOCK_DGRAM)).bind(("127.0.0.1", 0))
                for count in itertools.count():
                    time.sleep(max(0, start_s + count / packets_a_second - time.monotonic()))
                    socket.socket(type=socket.SOCK_DGRAM).sendto(bytes(1400), other.getsockname())
            own = torch.tensor(rank)
            if rank:
                threading.Thread(target=keep_a_queue, daemon=True).start(), time.sleep(0.1)
                dist.send(own, 0, tag=1), {}
            dist.recv(own, tag=1), print("holds", own.item())"""


def over_a_slow_link(script, set_up="tc qdisc add dev lo root $slow"):
    slowly = ("unshare", "--net", "sh", "-ec", f"""PATH=$PATH:/usr/sbin; ip link set lo up mtu 1500
        slow="tbf rate 4mbit burst 16k limit 4m"; {set_up}; exec "$@" """, "sh")
    if run(*slowly, "true").returncode:
        raise unittest.SkipTest("needs a network namespace and tc")
    return run(*slowly, LATECOMER, "run", "-n", 2, "--", *program(script))


class FrozenStore(ProgramTest):
    def output_of_survivor(self, script):
        *python, text = program(WITH_A_SERVER + script)
        return run_job(2, 1, *python, "import atexit, sys; atexit.register(lambda: sys.last_words())" + text).stdout

    def test_a_new_group_fails_and_the_rank_can_exit(self):
        output = self.output_of_survivor("""
            try:
                dist.new_group()
            except RuntimeError as error:
                print(error, flush=True)
                raise""")
        self.assertRegex(output, "lost rank 0(.|\n)*it has left")

    def test_so_can_one_that_does_not_know_of_the_loss_yet(self):
        self.assertIn("it has left", self.output_of_survivor(""))


class Survivors(ProgramTest):
    def test_they_may_make_a_group_of_their_own(self):
        finished = run_job(3, 2, *program("""
            dist.barrier()
            rank or os.kill(os.getpid(), signal.SIGKILL)
            try:
                dist.barrier()
            except RuntimeError:
                time.sleep(0.2 * (rank == 1))
            dist.all_reduce(total := torch.tensor(rank), group=dist.new_group([1, 2]))
            print("sum", total.item())"""))
        self.assertEqual(finished.stdout.count("sum 3"), 2, finished)

    def test_a_subgroups_error_names_the_global_rank(self):
        finished = run_job(3, 1, *program("""
            group = dist.new_group([1, 2])
            dist.barrier()
            rank and dist.barrier(group)
            rank == 1 and os.kill(os.getpid(), signal.SIGKILL)
            try:
                rank and dist.barrier(group)
            except RuntimeError as error:
                print(error, flush=True)"""))
        self.assertRegex(finished.stdout, "lost rank 0.*global rank 1", finished)

    def test_the_exit_of_a_rank_that_was_left_out_is_not_taken_for_its_successors(self):
        finished = run_job(3, 1, *program(f"""
            store = dist.FileStore("{self.scratch / 'store'}")
            dist.destroy_process_group()
            dist.init_process_group("latecomer", store=store, rank=rank, world_size=3, enable_reconfigure=True)
            store.set(str(rank), dist._get_reconfigure_handle())
            for uuid, members in enumerate(([0, 1, 2], [0, 2])):
                if rank in members:
                    dist._reconfigure(uuid, [store.get(str(each)).decode() for each in members]).wait()
                    dist.barrier()
            if rank == 1:
                store.get("reconfigured"), latecomer.torch._leaving.announce(), store.set("announced", "1")
            else:
                store.set("reconfigured", "1"), store.get("announced"), time.sleep(0.1 * rank)
                dist.barrier(dist.new_group())"""))
        self.output_of(finished)

    def test_a_callback_that_never_returns_does_not_hold_up_the_exit(self):
        *python, text = program("""
            latecomer.torch._gates._TIME_TO_RETURN_AFTER_A_LOSS_S = 0
            if rank == 1:
                dist.recv(torch.ones(1), 0), os.kill(os.getpid(), signal.SIGKILL)
            dist.barrier(async_op=True).get_future().then(lambda _: threading.Event().wait())
            dist.send(torch.ones(1), 1)""")
        finished = run_job(2, 1, *python, "import atexit; atexit.register(print, 'it has left', flush=True)" + text)
        self.assertIn("it has left", finished.stdout)

    def test_the_handle_of_a_finished_send_does_not_hide_its_ranks_exit(self):
        self.assertIn("failed", self.output_of(run_job(2, 1, *program("""
            signal.alarm(60)
            threading.Thread(target=lambda: time.sleep(100), daemon=True).start()
            (work := (dist.isend if rank else dist.irecv)(torch.ones(1), 1 - rank)).wait()
            try:
                rank or dist.recv(torch.ones(1), 1)
            except RuntimeError:
                print("failed")"""))))

    def test_nor_does_an_open_one_or_a_group_of_gloos(self):
        output = self.output_of(run_job(3, 1, *program("""
            signal.alarm(60)
            threading.Thread(target=lambda: time.sleep(100), daemon=True).start()
            dist.barrier(gloo := dist.new_group(backend="gloo"))
            try:
                work = (lambda: dist.irecv(torch.ones(1), 1), lambda: dist.recv(torch.ones(1), 0),
                        lambda: dist.recv(torch.ones(1), 0, gloo))[rank]()
            except RuntimeError:
                print("failed")""")))
        self.assertEqual(output.count("failed"), 2)

    def test_nor_does_a_receive_that_has_failed(self):
        output = self.output_of(run_job(3, 1, *program("""
            signal.alarm(60)
            threading.Thread(target=lambda: time.sleep(100), daemon=True).start()
            dist.barrier()
            try:
                rank and dist.recv(torch.ones(1), rank - 1)
            except RuntimeError:
                print("failed")""")))
        self.assertEqual(output.count("failed"), 2)

    def test_nor_does_a_program_that_the_rank_has_started(self):
        self.assertIn("failed", self.output_of(run_job(2, 1, *program(f"""
            signal.alarm(60)
            rank and os.system("while [ -d {self.scratch} -a ! -e {self.scratch}/end ]; do sleep 0.1; done &")
            dist.barrier()
            try:
                rank or dist.recv(torch.ones(1), 1)
            except RuntimeError:
                print("failed"), open("{self.scratch}/end", "w")"""))))


class Messages(ProgramTest):
    def test_they_fail_with_a_frozen_partner_and_go_on_between_survivors(self):
        finished = run_job(4, 1, *program("""
            signal.alarm(120)
            dist.broadcast_object_list(pid := [os.getpid()])
            dist.barrier()
            value = torch.tensor(rank)
            try:
                (lambda: os.kill(pid[0], signal.SIGSTOP), lambda: dist.recv(value, 0),
                 lambda: dist.send(value, 0), lambda: print("from", dist.recv(value + 0, tag=1)))[rank]()
            except RuntimeError as error:
                print(error, flush=True)
            rank == 1 and (time.sleep(0.2), dist.send(value, 3, tag=1))
            works = [dist.isend(value, other) for other in {1, 2, 3} - {rank}]
            for other in {1, 2, 3} - {rank}:
                dist.recv(got := torch.tensor(0), other)
                print("right" * (got.item() == other), flush=True)
            [work.wait() for work in works]
            rank == 1 and os.kill(pid[0], signal.SIGKILL)"""))
        self.assertEqual([*map(finished.stdout.count, ("lost rank 0", "from 1", "right"))], [2, 1, 6], finished)

    def test_a_receive_from_any_rank_fails_once_all_have_exited_or_are_lost(self):
        for leave in "sys.exit()", "os.kill(os.getpid(), signal.SIGKILL)":
            finished = run_job(3, 1, *program(f"""
                signal.alarm(60)
                dist.barrier()
                if rank:
                    dist.send(torch.ones(1), 0), rank == 2 and {leave}
                while rank == 0:
                    print("from", dist.recv(torch.ones(1)), flush=True)"""))
            self.assertEqual(finished.stdout.count("from"), 2, finished)
            self.assertRegex(finished.stderr, "Error: .*(have exited|lost rank 2)")

    def test_it_does_not_wait_for_a_thread_that_waits_in_the_store(self):
        output = self.output_of(run_job(2, 1, *program(IN_A_SERVERS_STORE.format("latecomer") + """
            rank or threading.Thread(target=store.wait, args=[["stop"]]).start()
            dist.barrier(), time.sleep(1 + rank)
            start_s = time.monotonic()
            dist.send(torch.ones(1), 0) if rank else dist.recv(torch.ones(1))
            rank or print("took", time.monotonic() - start_s)
            dist.barrier(), rank and store.set("stop", "1")""")))
        self.assertLess(float(output.split("took")[1]), STORES_PATIENCE_S)

    def test_nor_for_the_store_of_a_frozen_rank_if_the_default_group_is_gloos(self):
        finished = run_job(2, 1, *program(IN_A_SERVERS_STORE.format("gloo") + """
            dist.barrier(ours := dist.new_group(backend="latecomer")), dist.barrier()
            rank or time.sleep(60)
            threading.Timer(1, os.kill, [pids[0], signal.SIGSTOP]).start()
            start_s = time.monotonic()
            try:
                dist.recv(torch.ones(1), group=ours)
            except RuntimeError as error:
                print(error, "took", time.monotonic() - start_s, flush=True)
            os.kill(pids[0], signal.SIGKILL)"""))
        self.assertIn("lost rank 0", finished.stdout, finished)
        self.assertLess(float(finished.stdout.split("took")[1]), STORES_PATIENCE_S)


class TimedMessages(ProgramTest):
    def test_they_go_on_between_survivors_that_have_no_quorum(self):
        finished = run_job(4, 4, *program("""
            signal.alarm(120)
            dist.all_gather_object(pids := [None] * 4, os.getpid())
            try:
                dist.barrier()
                for each in (signal.SIGSTOP, signal.SIGKILL) * (rank == 2):  # So neither votes on the other.
                    os.kill(pids[0], each), os.kill(pids[1], each)
                dist.barrier()
            except latecomer.Error as error:
                print("agreed:", error.agreed)
            own = torch.tensor(rank)
            dist.recv(own, 3) if rank == 2 else (time.sleep(1), dist.send(own, 2))
            print("holds", own.item())"""))
        self.assertEqual([*map(finished.stdout.count, ("agreed: False", "holds 3"))], [2, 2], finished)

    def test_one_that_is_on_its_way_arrives_though_its_sender_has_ended(self):
        finished = over_a_slow_link("""
            own = torch.full([100_000], rank)
            dist.barrier()
            rank and (dist.send(own, 0), os._exit(0))
            dist.recv(own, 1), print("sum", own.sum().item())""")
        self.assertIn("sum 100000", finished.stdout, finished)

    def test_so_does_one_in_a_queue_for_a_receive_from_any_rank(self):
        finished = over_a_slow_link(BEHIND_A_QUEUE.format("sys.exit()"))
        self.assertIn("holds 1", finished.stdout, finished)

    def test_also_if_gloo_has_a_faster_card_beside_that(self):
        finished = over_a_slow_link(BEHIND_A_QUEUE.format("sys.exit()"), """
            ip link add fast up type veth peer name other; ip link set other up; ip address add 10.0.0.1/24 dev fast
            tc qdisc add dev lo root handle 1: htb; tc class add dev lo parent 1: classid 1:1 htb rate 1gbit
            tc qdisc add dev lo parent 1:1 $slow
            tc filter add dev lo parent 1: protocol ip u32 match ip dst 127.0.0.1 flowid 1:1
            export GLOO_SOCKET_IFNAME=fast,lo""")
        self.assertIn("holds 1", finished.stdout, finished)

    def test_a_long_one_is_not_taken_for_its_receivers_silence_while_survivors_gather(self):
        finished = over_a_slow_link("""
            from latecomer.torch import _losses, _survivors
            _survivors._unconfirmed_since_s[_losses.world().job] = 0
            own, answer = torch.full([150_000], rank), torch.tensor(rank)
            dist.barrier()
            (dist.recv(own, 0), dist.send(answer, 0)) if rank else (dist.send(own, 1), dist.recv(answer, 1))
            print("holds", own.sum().item(), answer.item())""")
        self.assertEqual(finished.stdout.count("holds 0 1"), 2, finished)


class Exceptions(ProgramTest):
    def test_threads_may_finish_a_checkpoint_after_one_that_is_uncaught(self):
        finished = run_job(2, 1, *program("""
            import torch.distributed.checkpoint as dcp
            def outlast_the_main_thread():
                while not hasattr(sys, "last_value"):
                    time.sleep(0.01)
                time.sleep(1.5)
            class SlowWriter(dcp.FileSystemWriter):
                def set_up_storage_writer(self, *arguments, **keywords):
                    has_begun.set(), outlast_the_main_thread()
                    super().set_up_storage_writer(*arguments, **keywords)
            def save(group):
                outlast_the_main_thread(), dist.barrier(group), print("saved", flush=True)
            dist.barrier()
            has_begun = threading.Event()
            threading.Thread(target=save, args=[dist.new_group()]).start()
            dcp.async_save(dict(weights=torch.ones(1)), storage_writer=SlowWriter(sys.argv[1]))
            has_begun.wait()
            raise ValueError"""), self.scratch)
        self.assertEqual(finished.stdout.count("saved"), 2, finished)
        self.assertTrue((self.scratch / ".metadata").exists(), finished)

    def test_it_reaches_the_others_though_a_thread_goes_on(self):
        finished = run_job(2, 1, *program("""
            signal.alarm(120)
            from concurrent.futures import ThreadPoolExecutor
            side = dist.new_group()
            dist.barrier(side)
            if rank == 1:
                ThreadPoolExecutor().submit(dist.barrier, side)
                raise ValueError
            try:
                dist.barrier()
            except RuntimeError:
                print("failed", flush=True)
            dist.barrier(side)"""))
        self.assertIn("failed", finished.stdout)
        self.assertEqual(finished.returncode, 1, finished)


class SecondLosses(ProgramTest):
    def test_a_second_death_ends_the_wait_for_a_group_of_survivors(self):
        finished = run_job(3, 1, *program(f"""
            dist.destroy_process_group()
            dist.init_process_group("latecomer", "file://{self.scratch / 'store'}", rank=rank, world_size=3)
            try:
                dist.barrier(), rank and dist.barrier()
            except RuntimeError:
                pass
            rank == 2 or os.kill(os.getpid(), signal.SIGKILL)
            dist.new_group([1, 2], datetime.timedelta(seconds=3))"""))
        self.assertRegex(finished.stderr, "the group cannot be made: .*lost rank.* 1")

    def test_a_second_rank_that_freezes_ends_every_wait_for_it_and_no_other(self):
        finished = run_job(5, 3, *program("""
            signal.alarm(120)
            dist.broadcast_object_list(pid := [os.getpid()], 4)
            group = dist.new_group([1, 2, 3, 4])
            try:
                dist.barrier(), rank == 3 and os.kill(os.getpid(), signal.SIGKILL), dist.barrier()
            except RuntimeError:
                rank == 4 and (time.sleep(0.5), os.kill(pid[0], signal.SIGSTOP))
            try:
                (lambda: dist.new_group([0, 4]), lambda: dist.recv(torch.ones(1), 4, group),
                 lambda: dist.send(torch.ones(1), 4))[rank]()
            except RuntimeError as error:
                print(error, flush=True)
            for _ in range(2):
                work = dist.isend(torch.tensor(rank), (rank + 1) % 3)
                dist.recv(got := torch.tensor(9), (rank - 1) % 3), work.wait()
            print("right" * (got.item() == (rank - 1) % 3), flush=True)
            rank or os.kill(pid[0], signal.SIGKILL)"""))
        self.assertEqual([*map(finished.stdout.count, ("also lost rank 4", "right"))], [3, 3], finished)

    def test_one_that_freezes_before_the_first_verdict_ends_a_receive_within_2_s(self):
        finished = run_job(5, 5, *program("""
            signal.alarm(120)
            dist.all_gather_object(pids := [None] * 5, os.getpid())
            def freeze():
                os.kill(pids[4], signal.SIGSTOP), time.sleep(0.5)
                frozen_s.append(time.monotonic()), os.kill(pids[3], signal.SIGSTOP)
            dist.barrier(), time.sleep(1)
            if rank == 0:
                frozen_s = []
                threading.Thread(target=freeze).start()
                try:
                    dist.recv(torch.ones(1), 3)
                except RuntimeError as error:
                    print("in time" * (time.monotonic() - frozen_s[0] < 2), error, flush=True)
                for pid in reversed(pids):
                    os.kill(pid, signal.SIGKILL)
            time.sleep(60)"""))
        self.assertRegex(finished.stdout, "in time .*lost rank.* 3", finished)

    def lose_a_rank_after_a_mismatch_in(self, group, failure="dist.all_reduce(torch.ones(1 + (rank == 2)), group=group)"):
        finished = run_job(3, 1, *program(f"""
            signal.alarm(60)
            group = {group}
            dist.barrier()
            dist.broadcast_object_list(pid := [os.getpid()], 1)
            try:
                {failure}
            except RuntimeError:
                time.sleep(2)
            rank == 1 and os.kill(pid[0], signal.SIGSTOP)
            try:
                rank or dist.recv(torch.ones(1), 1, group)
            except RuntimeError as error:
                print(error, flush=True)
            dist.recv(torch.ones(1), 2) if rank == 0 else dist.send(torch.ones(1), 0)
            rank or os.kill(pid[0], signal.SIGKILL)"""))
        self.assertIn("lost rank 1", finished.stdout, finished)

    def test_a_loss_is_noticed_after_a_mismatch(self):
        self.lose_a_rank_after_a_mismatch_in("None")

    def test_also_after_one_in_a_subgroup(self):
        self.lose_a_rank_after_a_mismatch_in("dist.new_group([0, 1, 2])")

    def test_or_after_its_abort(self):
        self.lose_a_rank_after_a_mismatch_in("dist.new_group([0, 1, 2])", "group.abort() if rank == 2 else dist.barrier(group)")


class OpenLosses(ProgramTest):
    @expected_to_fail
    def test_an_exit_is_not_hidden_by_a_store_that_the_rank_serves(self):
        finished = run_job(2, 1, *program(IN_A_SERVERS_STORE.format("latecomer") + """
            dist.barrier(), rank and store.wait(["never"], datetime.timedelta(seconds=3))"""))
        self.assertIn("Error", finished.stderr)
        promise("wait timeout" not in finished.stderr, "only the timeout ended the wait")

    @expected_to_fail
    def test_new_group_ignores_the_exits_of_an_earlier_run_under_gloo(self):
        finished = run_job(2, 1, *program(IN_A_SERVERS_STORE.format("gloo") + """
            rank and latecomer.torch._leaving.announce()  # As its earlier run would have.
            dist.barrier(), time.sleep(rank)
            dist.barrier(dist.new_group([0, 1], datetime.timedelta(seconds=3), "latecomer")), print("made")"""))
        self.assertRegex(finished.stdout + finished.stderr, "made|exited early")
        promise("exited early" not in finished.stderr, "a living rank was said to have exited")

    @expected_to_fail
    def test_an_exit_is_not_hidden_by_a_forked_child(self):
        finished = run_job(2, 1, *program("""
            dist.barrier(), dist.group.WORLD.set_timeout(datetime.timedelta(seconds=3))
            if rank and os.fork() == 0:
                time.sleep(4), os._exit(0)
            rank or dist.recv(torch.ones(1), 1)"""))
        self.assertIn("in recv", finished.stderr)
        promise("Timed out" not in finished.stderr, "only the timeout ended the wait")

    @expected_to_fail
    def test_a_receive_from_any_rank_passes_over_one_that_was_lost_within_its_send(self):
        finished = run_job(3, 1, *program("""
            dist.barrier(), dist.group.WORLD.set_timeout(datetime.timedelta(seconds=5))
            if rank == 1:
                _work = dist.isend(torch.ones(1), 0)
                dist.send(torch.ones(1), 0, tag=1), os.kill(os.getpid(), signal.SIGKILL)
            rank or dist.recv(torch.ones(1), 1, tag=1)
            try:
                dist.barrier()
            except RuntimeError:
                print("has noticed", flush=True)
            dist.send(torch.ones(1), 0) if rank else print("from", dist.recv(torch.ones(1)))"""))
        self.assertEqual(finished.stdout.count("has noticed"), 2, finished)
        promise("from 2" in finished.stdout, "the living rank's message was not delivered")

    @expected_to_fail
    def test_a_lost_ranks_last_message_may_wait_in_a_queue(self):
        finished = over_a_slow_link(BEHIND_A_QUEUE.format("os._exit(0)"))
        self.assertRegex(finished.stdout + finished.stderr, "holds 1|lost rank 1")
        promise("holds 1" in finished.stdout, "it was given up")

    @expected_to_fail
    def test_messages_go_on_after_a_mismatch_of_complex_and_real(self):
        finished = run_job(2, 1, *program("""
            signal.alarm(60)
            try:
                dist.all_reduce(torch.ones(2) if rank else torch.tensor([1j]))
            except RuntimeError:
                print("caught", flush=True)
            (time.sleep(1), dist.send(torch.ones(1), 0)) if rank else (dist.recv(torch.ones(1), 1), print("received"))"""))
        self.assertEqual(finished.stdout.count("caught"), 2, finished)
        promise("received" in finished.stdout, "the healthy partner was taken for lost")

    @expected_to_fail
    def test_a_message_that_is_far_too_long_is_an_error(self):
        finished = run_job(2, 1, *program("""
            dist.send(torch.ones(1000), 0) if rank else dist.recv(torch.ones(1), 1)"""))
        self.assertNotEqual(finished.returncode, 0)
        promise("the tensor to receive" in finished.stderr, "Gloo aborted the receiver")

    @expected_to_fail
    def test_an_exit_is_not_hidden_by_a_receive_that_is_open_after_the_destroy(self):
        finished = run_job(2, 1, *program("""
            threading.Thread(target=lambda: time.sleep(100), daemon=True).start()
            dist.barrier(), dist.group.WORLD.set_timeout(datetime.timedelta(seconds=4))
            work = dist.irecv(torch.ones(1), 1 - rank)
            dist.destroy_process_group() if rank else work.wait()"""))
        self.assertIn("RuntimeError", finished.stderr)
        promise("Timed out" not in finished.stderr, "only the timeout ended the wait")

    @expected_to_fail
    def test_a_second_loss_is_noticed_though_the_default_group_is_gloos(self):
        finished = run_job(3, 1, *program("""
            dist.destroy_process_group(), dist.init_process_group("gloo")
            dist.broadcast_object_list(pid := [os.getpid()], 1)
            group = dist.new_group(backend="latecomer")
            try:
                dist.barrier(group), rank or os.kill(os.getpid(), signal.SIGKILL), dist.barrier(group)
            except RuntimeError:
                rank == 1 and os.kill(pid[0], signal.SIGSTOP)
            group.set_timeout(datetime.timedelta(seconds=3))
            try:
                dist.recv(torch.ones(1), 1, group)
            finally:
                os.kill(pid[0], signal.SIGKILL)"""))
        self.assertIn("in recv", finished.stderr)
        promise("Timed out" not in finished.stderr, "only the timeout ended the wait")


if __name__ == "__main__":
    unittest.main()
