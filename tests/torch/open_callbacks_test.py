"""What was and is still wrong with the order of callbacks: see journal/bugs/callbacks-issue-in-any-order.md."""

import unittest

from jobs_test import setUpModule, with_model  # noqa: F401
from open_bugs import expected_to_fail, promise
from programs import ProgramTest, run_job

HELPERS = """
            def start(group=None):
                return dist.barrier(group, async_op=True).get_future()
            def total(value, group=None):
                dist.all_reduce(own := torch.tensor(value), group=group)
                return own.item()
            def add(action):
                return (cause := torch.futures.Future()), cause.then(lambda _: action())
            def impatient_groups(count):
                dist.barrier()
                return [dist.new_group(timeout=datetime.timedelta(seconds=3)) for _ in range(count)]
            def show(action):
                try:
                    print("sum", action(), flush=True)
                except RuntimeError as error:
                    print("failed", error, flush=True)"""


class CallbacksTest(ProgramTest):
    def outcome(self, script):
        output = self.output_of(run_job(2, 1, *with_model(HELPERS + script)))
        self.assertRegex(output, "sum|failed")
        return output

    def promise_no_wrong_sum(self, script):
        promise("sum 11" not in self.outcome(script), "different collectives were summed with each other")

    def promise_success(self, script):
        promise("failed" not in self.outcome(script), "a correct program has failed")


class MendedCallbacks(CallbacksTest):
    def beside_a_slow_callback(self, delay):
        return f"""
            has_started = threading.Event()
            first = add(lambda: has_started.set() or rank and ({delay}, total(1)))
            (thread := threading.Thread(target=first[0].set_result, args=[None])).start()
            (has_started if rank else first[1]).wait()
            cause, future = add(lambda: total([1, 10][rank]))
            cause.set_result(None), show(future.wait), thread.join()"""

    def test_a_slow_callback_on_another_thread_is_not_passed(self):
        self.promise_no_wrong_sum(self.beside_a_slow_callback("time.sleep(0.1)"))

    def test_nor_if_it_loses_its_core_just_before_its_collective_has_a_turn(self):
        self.promise_no_wrong_sum("""
            from latecomer.torch._group import Group
            def slow_origin(group, origin=Group.origin):
                return origin(group), threading.current_thread() is thread and time.sleep(0.1)
            Group.origin = lambda group: slow_origin(group)[0]""" + self.beside_a_slow_callback("None"))

    def test_nor_if_its_whole_process_stalls(self):
        self.promise_no_wrong_sum("""
            import ctypes
            def stall():  # A call through PyDLL keeps the GIL.
                time.sleep(0.05), ctypes.PyDLL(None).usleep(1_100_000), time.sleep(0.05)"""
                                  + self.beside_a_slow_callback("stall()"))

    def test_nor_if_it_starts_just_as_the_later_one_looks_for_it(self):
        self.promise_no_wrong_sum("""
            from latecomer.torch._futures import _Name
            has_started = threading.Event()
            first = add(lambda: has_started.set() or rank and (time.sleep(0.1), total(1)))
            thread = threading.Thread(target=first[0].set_result, args=[None])
            def start_and_look(name, look=_Name.passes_another):
                has_started.is_set() or (thread.start(), has_started.wait())
                return look(name)
            _Name.passes_another = start_and_look
            rank or (thread.start(), thread.join())
            cause, future = add(lambda: total([1, 10][rank]))
            cause.set_result(None), show(future.wait), thread.join()""")

    def test_a_callback_that_fails_after_a_wait_is_noticed(self):
        self.promise_no_wrong_sum("""
            later = torch.futures.Future()
            rank and dist.recv(torch.ones(1), 0)  # Within its line, the callback would wait for ever.
            first = start()
            if rank == 0:
                first.then(lambda _: (later.wait()[0].wait(), 1 / 0, total(1)))
                dist.send(torch.ones(1), 1)
            later.set_result([start()])
            show(lambda: total([10, 1][rank]))""")

    def after_a_wait(self, then):
        """The messages see to it that no rank's callback can run within its line."""
        return f"""
            if rank == 1:
                dist.recv(torch.ones(1), 0)
            start().then(lambda _: rank or dist.recv(torch.ones(1), 1))
            later = torch.futures.Future()
            start().then(lambda _: (later.wait()[0].wait(), {then}))
            later.set_result([second := start()])
            dist.send(torch.ones(1), 1 - rank)"""

    def test_a_logger_that_all_have_added_may_fail_after_a_wait(self):
        self.promise_success(self.after_a_wait("1 / rank") + """
            show(lambda: total(1))""")

    def test_such_a_failure_does_not_hide_that_of_a_callback_which_only_one_rank_has(self):
        self.promise_no_wrong_sum(self.after_a_wait("1 / 0") + """
            if rank == 0:
                second.then(lambda _: 1 / 0 and total(1))
            show(lambda: total([10, 1][rank]))""")

    def test_a_callback_may_wait_for_one_of_another_group_that_uses_its_own(self):
        self.promise_success("""
            def late(group, callback):  # So that rank 0's callback cannot run within its line.
                time.sleep(0.3 * rank)
                return start(group).then(callback)
            one, other = impatient_groups(2)
            show(late(one, lambda _: late(other, lambda _: total(1, one)).wait()).wait)""")

    def test_each_callback_may_add_the_next_for_long(self):
        self.promise_success("""
            causes = []
            def add_step():
                cause, future = add(lambda: (total(1), add_step()))
                causes.append((cause, future))
            def play():
                add_step()
                for step in range(1100):
                    causes[step][0].set_result(None), causes[step][1].wait()
            show(play)""")

    def test_decorated_functions_are_told_apart(self):
        self.promise_success("""
            @torch.no_grad()
            def save(_):
                pass
            @torch.no_grad()
            def reduce(_):
                return total(1)
            finished, cause = torch.futures.Future(), torch.futures.Future()
            finished.then(save)
            future = cause.then(reduce)
            cause.set_result(None), finished.set_result(None), show(future.wait)""")

    def test_a_late_rank_in_another_back_ends_group_causes_no_mismatch(self):
        output = self.output_of(run_job(3, 1, *with_model(HELPERS + """
            slow, quick = dist.new_group([0, 1, 2], backend="gloo"), dist.new_group([0, 1], backend="gloo")
            seconds = dist.new_group([0, 1]), dist.new_group([0, 1])
            def two_levels(first, second):
                return start(first).then(lambda _: total(1, second))
            if rank == 2:
                time.sleep(1), start(slow).wait()
            else:
                futures = two_levels(slow, seconds[0]), two_levels(quick, seconds[1])
                show(lambda: [future.wait() for future in futures])
            dist.barrier()""")))
        self.assertEqual(output.count("sum [2, 2]"), 2, output)


class OpenCallbacks(CallbacksTest):
    @expected_to_fail
    def test_the_program_may_drop_its_own_futures_or_end_them_in_another_order(self):
        self.promise_success("""
            _, (cause, future) = add(lambda: total(10)), add(lambda: total(1))
            cause.set_result(None), show(future.wait)""")

    @expected_to_fail
    def test_one_rank_may_use_a_function_for_one_more_callback_that_issues_nothing(self):
        self.promise_success("""
            for action in [int, lambda: total(1)][rank:]:
                cause, future = add(action)
                cause.set_result(None)
            show(future.wait)""")

    @expected_to_fail
    def test_a_logger_that_only_one_rank_has_added_may_fail(self):
        self.promise_success("""
            first = start()
            if rank == 0:
                first.then(lambda _: 1 / 0)
            show(lambda: total(1))""")

    @expected_to_fail
    def test_callbacks_of_three_groups_may_wait_in_a_circle(self):
        self.promise_success("""
            def late(group, callback):  # So that rank 0's callback cannot run within its line.
                time.sleep(0.3 * rank)
                return start(group).then(callback).wait()
            one, other, third = impatient_groups(3)
            show(lambda: late(one, lambda _: late(other, lambda _: late(third, lambda _: total(1, one)))))""")

    @expected_to_fail
    def test_a_callback_that_uses_another_group_does_not_wait_for_a_logger_of_a_third(self):
        self.promise_success("""
            one, other, third = impatient_groups(3)
            if rank == 0:
                start(third).then(lambda _: None)
            show(start(one).then(lambda _: total(1, other)).wait)
            if rank == 1:
                show(start(third).wait)""")

    @expected_to_fail
    def test_ranks_do_not_wait_for_each_other_in_two_groups_after_a_callback_has_failed(self):
        output = self.outcome("""
            one, other = impatient_groups(2)
            future = start(one).then(lambda _: 1 / rank and total(1, one))
            show(lambda: (rank and future.wait(), total(1, other)))""")
        promise("in vain" not in output, "only the timeout ended the wait")


if __name__ == "__main__":
    unittest.main()
