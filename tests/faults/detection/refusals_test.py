"""A passing refusal or reset is no death."""

import contextlib
import re
import socket
import unittest
from time import sleep

from open_bugs import SpoiledSetUp, expected_to_fail
from wired_job import Job

BACKLOG = 128  # The kernel's default before Linux 5.4.


def reset(node, connections):
    with contextlib.suppress(OSError):
        if node.run("ss", "--kill", "--no-header", "--tcp", "state", "established", connections):
            return
    raise SpoiledSetUp("no connection could be reset")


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

    @expected_to_fail
    def test_a_firewall_that_rejects_for_a_moment_evicts_nobody(self):
        job = self.enterContext(Job([1] * 3))
        job.warm_up(0.5)
        peers = ", ".join(f"{node.address} timeout 200ms" for node in job.network.nodes[:2])
        job.network.nodes[2].run("nft", "-f", "-", script=f"""
            table ip firewall {{
              set peers {{ type ipv4_addr; flags timeout; elements = {{ {peers} }}; }}
              chain input {{
                type filter hook input priority 0;
                ip saddr @peers meta l4proto tcp reject with tcp reset
                ip saddr @peers reject
              }}
            }}
            """)
        job.promise_no_error(2)
        job.promise_progress()

    @expected_to_fail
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

    @expected_to_fail
    def test_a_reset_while_nodes_resume_evicts_nobody(self):
        job = self.enterContext(Job([2] * 3, WAIT_FOR_STOPPED=1))
        job.warm_up(0.5)
        self.suspend_and_resume_two_nodes(job)
        job.stay_healthy(1.5)
        reset(job.network.nodes[0], f"dst {job.network.nodes[2].address}")
        self.promise_wait_for_the_third(job)

    @expected_to_fail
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
