"""A job on a WiredNetwork, and the promises that the tests hold it to.

A test ends in one of three ways if not in success:
- with a BrokenPromise, which only `promise` raises, and which the mark of an open bug excuses;
- with a SpoiledSetUp, which the mark excuses too, if the job lost a rank before its fault;
- as failed, for a wrong result, a crash, a job that never starts, or a fault that has no effect.
"""

import contextlib
import json
import mmap
import os
import signal
import tempfile
import traceback
from time import monotonic, sleep
from types import SimpleNamespace

from open_bugs import SpoiledSetUp, promise
from rank import LC_ERR_FAILED, LC_ERR_STARTUP, Rank, libc
from wired_network import WiredNetwork

PROMISED_S = 2
_LOG_DELAY_S = 1  # An event is judged by its own time, but may be written later.
SET_UP_S = 400
_STEPS_IN_FLIGHT = 5
_PR_SET_PDEATHSIG = 1


def wait_until(condition, limit):
    """Returns the condition's last value."""
    while not (value := condition()) and monotonic() < limit:
        sleep(0.02)
    return value


def may_be_a_false_alarm(error):
    """lc_init ends with a collective, whose failure it reports under another status."""
    return error.status == LC_ERR_FAILED or (error.status == LC_ERR_STARTUP and "collective #" in error.text)


class Job(contextlib.ExitStack):
    """`shape` is each node's number of ranks. Each calls `prepare`, lc_init and `program`, and then idles.

    `settings` are LATECOMER_ variables. The job starts with `start` or `warm_up`.
    """

    def __init__(self, shape, program=Rank.sums, prepare=lambda me: None, mtu=1500, **settings):
        super().__init__()
        self.network = self.enter_context(WiredNetwork(len(shape), mtu))
        self._node_of = [node for node, ranks in enumerate(shape) for _ in range(ranks)]
        self._program, self._prepare = program, prepare
        self._environment = {f"LATECOMER_{name}": str(value) for name, value in settings.items()} | {
            "WORLD_SIZE": str(sum(shape)), "MASTER_ADDR": self.network.nodes[0].address,
            "MASTER_PORT": "29500", "LATECOMER_JOB": "wired", "LATECOMER_SECRET": os.urandom(16).hex()}
        log = self.enter_context(tempfile.TemporaryFile())
        self._log = self.enter_context(open(f"/proc/self/fd/{log.fileno()}", "ab"))
        self._reader, self._unread, self._events = log, b"", []
        self._go = mmap.mmap(-1, 1)
        self.pids, self._children = [], set()
        self.callback(self._finish)

    def spawn(self, node, function):
        """Calls `function` in a process on that node, which ends with the job or with the test."""
        parent = os.getpid()
        if pid := os.fork():
            self._children.add(pid)
            return pid
        try:
            libc.prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
            os.setpgid(0, 0)  # A group with a stopped member is hung up when it is orphaned.
            self.network.nodes[node].enter()
            if os.getppid() == parent:
                function()
                signal.pause()
        except BaseException:
            traceback.print_exc()
        os._exit(1)

    def start(self):
        self.pids = [self.spawn(node, lambda: self._play(rank)) for rank, node in enumerate(self._node_of)]

    def _play(self, rank):
        os.environ.update(self._environment, RANK=str(rank))
        me = Rank(rank, self._log.fileno(), self._go)
        self._prepare(me)
        if me.init():
            self._program(me)

    def _finish(self):
        ends = [os.waitid(os.P_PID, pid, os.WEXITED | os.WNOHANG | os.WNOWAIT) for pid in self._children]
        self._end(list(self._children))
        assert not any(end and end.si_status != 0 for end in ends), f"a process has crashed: {ends}"
        assert self.network.works(), "the wire has ended"
        assert not self.events("wrong"), f"wrong results: {self.events('wrong')}"

    def _end(self, pids):
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        at = monotonic()
        for pid in pids:
            os.waitpid(pid, 0)
            self._children.remove(pid)
        return at

    def ranks(self, but=(), but_nodes=()):
        return [rank for rank, node in enumerate(self._node_of) if rank not in but and node not in but_nodes]

    def events(self, what, since=0):
        *lines, self._unread = (self._unread + self._reader.read()).split(b"\n")
        self._events += [SimpleNamespace(**json.loads(line)) for line in lines]
        return [event for event in self._events if event.what == what and event.at >= since]

    def first_events(self, what, ranks, since=0):
        return {event.rank: event for event in reversed(self.events(what, since)) if event.rank in ranks}

    def all_have(self, what, ranks, since=0):
        return len(self.first_events(what, ranks, since)) == len(ranks)

    # The set-up.

    def await_set_up(self, condition):
        wait_until(lambda: condition() or self.events("error"), monotonic() + SET_UP_S)
        self.stay_healthy(0)
        assert condition(), "the job did not get as far as its fault"

    def stay_healthy(self, seconds):
        errors = wait_until(lambda: self.events("error"), monotonic() + seconds)
        if any(map(may_be_a_false_alarm, errors)):
            raise SpoiledSetUp(f"the job failed before its fault: {errors[0].text}")
        assert not errors, errors[0].text

    def warm_up(self, seconds=1):
        self.start()
        self.await_set_up(lambda: self.all_have("step", self.ranks()))
        self.stay_healthy(seconds)

    def is_stopped(self, rank):
        return os.waitid(os.P_PID, self.pids[rank], os.WSTOPPED | os.WNOHANG | os.WNOWAIT) is not None

    # Faults, each of which returns its time.

    def go(self):
        """Ends the ranks' `await_go`."""
        self._go[0] = 1
        return monotonic()

    def kill(self, ranks):
        """Several die by one system call, as a group. Or the last might live to answer the roll call for the first."""
        first, *others = (self.pids[rank] for rank in ranks)
        for pid in others:
            os.setpgid(pid, first)
        if others:
            os.killpg(first, signal.SIGKILL)
        return self._end([first, *others])

    def stop(self, ranks):
        return self._signal(ranks, signal.SIGSTOP)

    def resume(self, ranks):
        return self._signal(ranks, signal.SIGCONT)

    def _signal(self, ranks, number):
        for rank in ranks:
            os.kill(self.pids[rank], number)
        return monotonic()

    # Promises.

    def promise_errors(self, ranks, fault_at, within_s=PROMISED_S):
        """Returns those ranks' errors."""
        due_at = fault_at + within_s
        wait_until(lambda: self.all_have("error", ranks), due_at + _LOG_DELAY_S)
        errors = self.first_events("error", ranks)
        steps = [step for step in self.events("step", due_at) if step.rank == ranks[0]]
        assert self.events("error") or len(steps) <= _STEPS_IN_FLIGHT, "the fault has not held up the job"
        waiting = [rank for rank in ranks if rank not in errors]
        promise(not waiting, f"ranks {waiting} have no error after {monotonic() - fault_at:.1f} s")
        last = max(errors.values(), key=lambda error: error.at)
        promise(last.at <= due_at, f"rank {last.rank} had its error after {last.at - fault_at:.2f} s: {last.text}")
        return list(errors.values())

    def promise_errors_or_progress(self, ranks, fault_at):
        """For a fault that data may get round. Returns the errors, if it does not."""
        moved_at = fault_at
        while moved_at < fault_at + 2 * PROMISED_S:
            wait_until(lambda: self.all_have("step", ranks, moved_at) or self.all_have("error", ranks),
                       moved_at + PROMISED_S + _LOG_DELAY_S)
            if self.events("error"):
                return self.promise_errors(ranks, fault_at)
            promise(self.all_have("step", ranks, moved_at),
                    f"neither a result nor an error for {monotonic() - moved_at:.1f} s")
            step_at = max(step.at for step in self.first_events("step", ranks, moved_at).values())
            promise(step_at - moved_at <= PROMISED_S, f"the job stalled for {step_at - moved_at:.2f} s")
            moved_at = step_at + 1e-6
        return []

    def promise_no_error(self, seconds):
        for error in wait_until(lambda: self.events("error"), monotonic() + seconds):
            promise(False, f"rank {error.rank} had an error: {error.text}")

    def promise_progress(self, within_s=30):
        """Every rank completes another step, and none has an error."""
        since = monotonic()
        wait_until(lambda: self.all_have("step", self.ranks(), since) or self.events("error"), since + within_s)
        self.promise_no_error(0)
        promise(self.all_have("step", self.ranks(), since), f"neither a result nor an error for {within_s} s")


def promise_blame(errors, culprits):
    """Each error carries a verdict, which names none but those ranks."""
    for error in errors:
        promise(error.agreed, f"rank {error.rank} has no verdict: {error.text}")
        promise(set(error.blamed) <= set(culprits), f"a healthy rank is blamed: {error.text}")
