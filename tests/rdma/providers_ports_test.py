"""What a stranger can do at the ports that libfabric's providers open for themselves."""

import contextlib
import random
import re
import socket
import struct
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from open_bugs import expected_to_fail, promise
from fabric_jobs import FabricTest
from programs import BIN, run

GARBAGE_CALLS = 200


def send_garbage(address):
    """Returns how many connections have taken theirs."""
    garbage = random.Random(1)
    for call in range(GARBAGE_CALLS):
        size = garbage.choice([8, 40, 100, 1400])
        try:
            with socket.create_connection(address, timeout=3) as stranger:
                stranger.sendall(garbage.choice([garbage.randbytes(size), bytes(size)]))
        except TimeoutError:
            return call
    return GARBAGE_CALLS


def resident_mib(pid):
    return int(re.search(r"VmRSS:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) >> 10


class ProvidersPorts(FabricTest):
    timeout_s = 20

    def addresses(self, job, rank, kind):
        owner = f"pid={job.pid(rank)},"
        lines = self.output_of(run("ss", f"-l{kind}npH")).splitlines()
        found = [line.split()[3].split(":") for line in lines if owner in line]
        self.assertTrue(found, job)
        return [(host, int(port)) for host, port in found]


class Strangers(ProvidersPorts):
    def test_garbage_causes_no_error(self):
        sums_s = 10
        job = self.job(3, 3, "sums", 1, 100 * sums_s, 10)
        due = time.monotonic() + sums_s + 9
        with ThreadPoolExecutor() as threads:
            counts = sorted(threads.map(send_garbage, self.addresses(job, 0, "t")))
        # Nobody can call the port that the rank sends from. The others are the provider's and our own.
        self.assertEqual(counts, [0, GARBAGE_CALLS, GARBAGE_CALLS])
        self.assertEqual(job.lines("END"), [])
        job.promise_ends("ok", 3, seconds=due - time.monotonic())

    def test_one_who_shares_a_ranks_machine_is_sent_no_data(self):
        job = self.job(2, 2, "sums", 32768, 1000000, 10)
        strangers = []
        for address in self.addresses(job, 0, "t"):
            for _, port_of_peer in self.addresses(job, 1, "t"):
                with contextlib.suppress(TimeoutError):
                    strangers.append(self.enterContext(socket.create_connection(address, timeout=0.3)))
                    # The net provider's request for a connection, from that port and another process.
                    strangers[-1].sendall(struct.pack(">BxH28x2xHI", 3, 8, port_of_peer, 1))
        self.assertTrue(strangers)
        time.sleep(1)
        for stranger in strangers:
            with contextlib.suppress(OSError):
                read = stranger.recv(1 << 20, socket.MSG_DONTWAIT)
                promise(len(read) < 1000, f"a stranger was sent {len(read)} bytes")


class Floods(ProvidersPorts):
    @expected_to_fail
    def test_a_flood_uses_up_no_memory(self):
        self.provider, packets = "net;ofi_rxm", 20_000
        job = self.job(2, 2, "sums", 1, 1000000, 10)
        before = resident_mib(job.pid(0))
        ports = [port for _, port in self.addresses(job, 0, "t")]
        self.output_of(run(BIN.parent / "tests/flood", self.provider, packets, *ports))
        grown = resident_mib(job.pid(0)) - before
        promise(grown < 20, f"{packets} packets of a stranger have taken {grown} MiB")


if __name__ == "__main__":
    unittest.main()
