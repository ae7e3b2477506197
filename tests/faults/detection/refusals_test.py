"""A passing refusal or reset is no death."""

import contextlib
import ctypes
import os
import re
import socket
import struct
import unittest
from time import sleep

from open_bugs import SpoiledSetUp
from rank import libc
from wired_job import Job, promise_blame

BACKLOG = 128  # The kernel's default before Linux 5.4.


def reset(node, connections):
    with contextlib.suppress(OSError):
        if node.run("ss", "--kill", "--no-header", "--tcp", "state", "established", connections):
            return
    raise SpoiledSetUp("no connection could be reset")


def reject(job, at, seconds):
    """That node's firewall answers TCP with resets, and UDP with "port unreachable"."""
    nodes = job.network.nodes
    peers = ", ".join(f"{node.address} timeout {int(seconds * 1000)}ms" for node in nodes if node is not nodes[at])
    nodes[at].run("nft", "-f", "-", script=f"""
        table ip firewall {{
          set peers {{ type ipv4_addr; flags timeout; elements = {{ {peers} }}; }}
          chain input {{
            type filter hook input priority 0;
            ip saddr @peers meta l4proto tcp reject with tcp reset
            ip saddr @peers reject
          }}
        }}
        """)


def job_with_a_late_rank(shape, **settings):
    """All but the last rank wait at the rendezvous. That one comes at `go`."""
    job = Job(shape, prepare=lambda me: me.rank == sum(shape) - 1 and me.await_go(), **settings)
    with contextlib.ExitStack() as on_error:
        on_error.push(job)
        job.start()

        def answered():  # Its greeting has 44 bytes, and its answer to a Join makes more.
            sockets = job.network.nodes[0].run("ss", "-Hti", "state", "established", "sport = :29500")
            return sum(int(count) > 50 for count in re.findall(r"bytes_acked:(\d+)", sockets))

        job.await_set_up(lambda: answered() == sum(shape) - 2)
        on_error.pop_all()
    return job


def scan(address):
    for _ in range(BACKLOG + 2):
        with socket.socket() as caller:
            caller.settimeout(0.2)
            if caller.connect_ex(address):
                return


class Refusals(unittest.TestCase):
    def suspend_and_resume_two_nodes(self, job):
        job.stop(job.ranks())
        sleep(2)
        job.resume(job.ranks(but_nodes=[2]))

    def promise_wait_for_the_third(self, job):
        job.promise_no_error(4)
        job.resume(job.ranks())
        job.promise_progress()

    def test_a_firewall_that_rejects_for_a_moment_evicts_nobody(self):
        job = self.enterContext(Job([1] * 3))
        job.warm_up(0.5)
        reject(job, 2, 0.2)
        job.promise_no_error(2)
        job.promise_progress()

    def test_a_reset_at_the_rendezvous_costs_only_time(self):
        job = self.enterContext(Job([1] * 3, prepare=lambda me: me.rank == 2 and me.await_go()))
        job.start()
        caller = job.network.nodes[1]
        job.await_set_up(lambda: caller.run("ss", "--no-header", "--tcp", "state", "established", "dport = :29500"))
        job.stay_healthy(0.5)
        reset(caller, "dport = :29500")
        job.promise_no_error(0.3)
        job.go()
        job.promise_progress()

    def test_resets_of_all_who_wait_for_a_deep_tree_cost_only_time(self):
        with job_with_a_late_rank([1, 18, 1]) as job:
            reset(job.network.nodes[1], "dport = :29500")
            job.go()
            job.promise_progress()

    def test_the_rendezvous_may_end_while_a_firewall_rejects(self):
        for shape in [1, 1, 1], [1, 18, 1]:
            with job_with_a_late_rank(shape) as job:
                reject(job, 1, 0.3)
                job.go()
                job.promise_progress()

    def test_all_children_of_rank_0_may_be_reset_at_once(self):
        def prepare(me):  # Its first call to another port is that of the trial of addresses.
            ctypes.c_int.in_dll(libc, "hook_stop_at_port_other_than").value = 29500 * (me.rank == 1)

        with Job([1, 16], prepare=prepare, WAIT_FOR_STOPPED=1) as job:
            job.start()
            job.await_set_up(lambda: job.is_stopped(1))
            node = job.network.nodes[1]
            spared = re.search(rf":(\d+) +\S+:29500 .*pid={job.pids[1]},", node.run("ss", "-Htnp"))[1]
            job.network.delay([1], [0], 0.08)
            reset(node, f"dport = :29500 and sport != :{spared}")
            job.promise_no_error(2.5)
            job.resume([1])
            job.promise_progress()

    def test_a_crash_that_shows_only_as_resets_is_reported_in_time(self):
        def program(me):
            me.sums(steps=20)
            for descriptor in map(int, os.listdir("/proc/self/fd")):
                no_linger = struct.pack("ii", 1, 0)
                libc.setsockopt(descriptor, socket.SOL_SOCKET, socket.SO_LINGER, no_linger, len(no_linger))
            me.say("ready")
            me.sums()

        with Job([1] * 4, program) as job:
            job.start()
            job.await_set_up(lambda: job.all_have("ready", job.ranks()))
            promise_blame(job.promise_errors([0, 1, 3], job.kill([2])), [2])

    def test_a_reset_while_nodes_resume_evicts_nobody(self):
        job = self.enterContext(Job([2] * 3, WAIT_FOR_STOPPED=1))
        job.warm_up(0.5)
        self.suspend_and_resume_two_nodes(job)
        job.stay_healthy(1.5)
        reset(job.network.nodes[0], f"dst {job.network.nodes[2].address}")
        self.promise_wait_for_the_third(job)

    def test_another_job_at_a_dead_ranks_port_does_not_hide_its_death(self):
        job = self.enterContext(Job([1] * 3, WAIT_FOR_STOPPED=1))
        job.warm_up(0.5)
        node = job.network.nodes[2]
        port = int(re.search(rf":(\d+) .*pid={job.pids[2]},", node.run("ss", "-Hltnp"))[1])
        self.suspend_and_resume_two_nodes(job)
        job.stay_healthy(1.5)

        def greet_all_callers():
            listener, callers = socket.create_server((node.address, port)), []
            while True:
                callers.append(listener.accept()[0])
                with contextlib.suppress(OSError):
                    callers[-1].send(b"a challenge")

        killed_at = job.kill([2])
        job.spawn(2, greet_all_callers)
        job.promise_errors([0, 1], killed_at)

    def test_old_scans_of_a_port_do_not_fail_a_suspended_job(self):
        job = self.enterContext(Job([2] * 3, WAIT_FOR_STOPPED=1))
        node = job.network.nodes[2]
        node.run("sh", "-c", f"echo {BACKLOG} >/proc/sys/net/core/somaxconn")
        job.warm_up(0.5)
        for port in re.findall(rf":(\d+) .*pid={job.pids[5]},", node.run("ss", "-Hltnp")):
            node.call(lambda port=port: scan((node.address, int(port))))
        job.stay_healthy(0.5)
        self.suspend_and_resume_two_nodes(job)
        self.promise_wait_for_the_third(job)


if __name__ == "__main__":
    unittest.main()
