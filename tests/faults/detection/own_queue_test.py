"""A queue in a node's own kernel."""

import socket
import unittest

import netlab
from wired_job import Job

_SO_SNDBUFFORCE = 32
_DISCARD_PORT = 9


class OwnQueue(unittest.TestCase):
    def test_heartbeats_overtake_a_sudden_queue_of_3_s_in_their_own_kernel(self):
        def flood():
            with socket.socket(type=socket.SOCK_DGRAM) as sender:
                sender.setsockopt(socket.SOL_SOCKET, _SO_SNDBUFFORCE, 8 << 20)
                for _ in range(520):
                    sender.sendto(bytes(1400), (job.network.nodes[0].address, _DISCARD_PORT))

        with Job([1] * 3) as job:
            job.warm_up()
            try:
                job.network.nodes[2].run("tc", "-batch", "-", script=(
                    f"qdisc add dev {netlab.INTERFACE} root handle 1: tbf rate 2mbit burst 20k limit 1m\n"
                    f"qdisc add dev {netlab.INTERFACE} parent 1:1 pfifo_fast\n"))
            except OSError as error:
                self.skipTest(f"needs tc ({error})")
            job.spawn(2, flood)
            job.promise_no_error(4)
            job.promise_progress()


if __name__ == "__main__":
    unittest.main()
