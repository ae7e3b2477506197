"""The library over RDMA verbs. Runs under scripts/rdma-guest, whose card is Soft-RoCE."""

import os
import re
import sys
import unittest
from pathlib import Path
from unittest import mock

from programs import BIN, LATECOMER, ProgramTest, run, run_job
from soft_roce import SoftRoceLab

TESTS = Path(__file__).resolve().parents[1]
PROGRAMS = BIN.parent / "tests"
NOTICE = "over TCP, although this one has the RDMA card rxe0"


class GuestTest(ProgramTest):
    def setUp(self):
        super().setUp()
        # The emulated processor is slow, and only the fault tests judge deadlines.
        self.set(LATECOMER_TRANSPORT="libfabric:verbs", LATECOMER_INTERFACE="rdma0", LATECOMER_TIMEOUT="20")

    def set(self, **variables):
        self.enterContext(mock.patch.dict(os.environ, variables))

    def passing(self, finished):
        """Returns all that some GoogleTest programs printed."""
        self.assertRegex(self.output_of(finished), r"PASSED  \] [1-9]")
        return finished.stdout + finished.stderr

    def api(self, pattern, ranks=3, nodes=2):
        return self.passing(run_job(ranks, nodes, PROGRAMS / "runtime_test", "--gtest_brief=1", f"--gtest_filter={pattern}"))

    def faults(self, *scenarios, seed=1):
        del os.environ["LATECOMER_INTERFACE"]
        output = self.output_of(run(sys.executable, "-B", TESTS / "faults/drive.py", "--build", BIN.parent,
                                    "--parallel", 1, "--seed", seed, "--only", *scenarios, timeout_s=800))
        print(output)
        self.assertEqual(output.count("ok     verbs_"), len(scenarios))


class Transport(GuestTest):
    def test_frames(self):
        self.passing(run(PROGRAMS / "net_test", "--gtest_brief=1", "--gtest_filter=All/Push*verbs:All/Provider*:All/Frames*:-*Four*:*Million*", timeout_s=800))

    def test_locked_memory(self):
        self.passing(run(PROGRAMS / "net_test", "--gtest_brief=1", "--gtest_filter=LockedMemory.*", timeout_s=300))
        refused = run("sh", "-c", 'ulimit -l 8192; exec setpriv --bounding-set=-ipc_lock "$@"', "sh",
                      LATECOMER, "run", "-n", 2, "--emulate-nodes", 2, "--", BIN / "example-allreduce")
        self.assertNotEqual(refused.returncode, 0)
        self.assertIn("(ulimit -l) is 8 MiB", refused.stdout + refused.stderr)

    def test_an_endpoint_that_cannot_start_is_an_error(self):
        self.set(FI_UNIVERSE_SIZE="1024")  # Soft-RoCE has no completion queue so long.
        refused = run_job(2, 2, BIN / "example-allreduce")
        self.assertEqual(refused.returncode, 1, refused.stderr)
        self.assertIn("libfabric cannot enable the endpoint", refused.stdout + refused.stderr)


class Registrations(GuestTest):
    def test_are_never_stale_and_leave_the_programs_libfabric_alone(self):
        for order in "Before", "After":
            with self.subTest(order):
                self.passing(run_job(2, 2, PROGRAMS / "registrations_test", f"--gtest_filter=*.{order}*"))

    def test_no_packet_needs_a_remote_read_whatever_is_set_for_the_programs_mpi(self):
        self.set(FI_OFI_RXM_SAR_LIMIT="1024", FI_OFI_RXM_BUFFER_SIZE="256")
        self.passing(run_job(2, 2, PROGRAMS / "registrations_test", "--gtest_filter=*.Before*"))


class LateWrites(GuestTest):
    def test_spoil_no_answer(self):
        self.set(LATECOMER_PIECE_BYTES="32768", LATECOMER_ENGINES="1")
        self.passing(run_job(4, 4, PROGRAMS / "late_write_test", "--gtest_brief=1", "--gtest_filter=All/*"))


class Failures(GuestTest):
    def test_a_hundred_use_up_no_locked_memory(self):
        output = self.output_of(run("prlimit", f"--memlock={256 << 20}", "setpriv", "--bounding-set=-ipc_lock",
                                    LATECOMER, "run", "-n", 2, "--emulate-nodes", 2, "--bind", "none", "--",
                                    PROGRAMS / "fabric_client", "abandon-many", 100, timeout_s=600))
        self.assertRegex(output, r"(?s)END . ok.*END . ok")
        kib = [int(figure) for figure in re.findall(r"VmPin:\s*(\d+)", output)]
        self.assertEqual(len(kib), 100)
        self.assertLess(kib[-1] - kib[0], 32 << 10, kib)


class Collectives(GuestTest):
    def test_api(self):
        self.api("Collectives.*")


class Errors(GuestTest):
    def test_api(self):
        self.api("Errors.*")


class LocalCompletion(GuestTest):
    def test_api(self):
        self.api("LocalCompletion.*")


class Benchmark(GuestTest):
    def test_every_sum_is_exact(self):
        for data, options in [("forces", ["--buffers", "shared"]),
                              ("cancelling", ["--buffers", "private", "--completion", "local"])]:
            workload = self.workload("few-late", "--ranks", 4, "--ranks-per-node", 1, "--steps", 12,
                                     "--vector-bytes", 1 << 19, "--data", data)
            summary = self.summary_of(run_job(4, 3, LATECOMER, "bench", workload, "--json", "--check", "all", *options))
            self.assertEqual([summary[key] for key in ("wrong", "inexact", "checked_share")], [0, 0, 1])


class Stripes(GuestTest):
    def test_every_sum_is_exact(self):
        self.set(LATECOMER_ENGINES="3", LATECOMER_PIECE_BYTES="16384")
        workload = self.workload("few-late", "--ranks", 5, "--ranks-per-node", 1, "--steps", 8,
                                 "--vector-bytes", 1 << 19, "--data", "cancelling")
        summary = self.summary_of(run_job(5, 2, LATECOMER, "bench", workload, "--json", "--check", "all"))
        self.assertEqual([summary[key] for key in ("wrong", "inexact", "checked_share")], [0, 0, 1])


class Shim(GuestTest):
    def test_chooses_verbs_and_says_so(self):
        if not (PROGRAMS / "openmpi_test").exists():
            self.skipTest("needs Open MPI")
        output = self.passing(run(TESTS / "mpi/launch", "openmpi", 3, 2, "LATECOMER_TRANSPORT=auto", "LATECOMER_INTERFACE=rdma0",
                                  "LATECOMER_MPI_CALLS=all", "LATECOMER_MPI_SUMMARY=1", PROGRAMS / "openmpi_test",
                                  "--gtest_brief=1", "--gtest_filter=Collectives.*Exact*:Requests.*"))
        self.assertIn("transport between nodes: libfabric:verbs, because", output)

    def test_mpis_own_messages_over_the_card_are_fresh(self):
        if not (PROGRAMS / "openmpi_test").exists():
            self.skipTest("needs Open MPI")
        self.set(LATECOMER_TRANSPORT="tcp", OMPI_MCA_pml="cm", OMPI_MCA_mtl="ofi",
                 OMPI_MCA_mtl_ofi_provider_include="verbs;ofi_rxm")
        self.passing(run(TESTS / "mpi/launch", "openmpi", 2, 1, PROGRAMS / "openmpi_test", "--gtest_brief=1",
                         "--gtest_filter=Memory.Messages*"))


class Auto(GuestTest):
    def job(self, *prefix, nodes=2):
        self.set(LATECOMER_SUMMARY="1")
        return self.passing(run_job(3, nodes, *prefix, PROGRAMS / "runtime_test", "--gtest_filter=CppApi.Dropping*"))

    def info(self):
        return self.output_of(run(LATECOMER, "info"))

    def test_chooses_verbs(self):
        self.set(LATECOMER_TRANSPORT="auto")
        self.assertRegex(self.info(), "transport +libfabric:verbs, because a trial exchange")
        output = self.job()
        self.assertIn("libfabric:verbs, because every node has it, and a trial exchange succeeded", output)
        self.assertNotIn(NOTICE, output)

    def test_chooses_tcp_if_the_cards_cannot_reach_each_other(self):
        self.set(LATECOMER_TRANSPORT="auto", LATECOMER_TIMEOUT="3")
        with SoftRoceLab(2) as lab:
            lab.cut([0], [1], only_tcp=True)
            output = self.job("sh", "-c", 'LATECOMER_INTERFACE=node$((RANK / 2)) exec "$@"', "sh")
        self.assertRegex(output, "transport between nodes: tcp, because RDMA failed on rank . in a trial exchange")
        self.assertEqual(output.count(NOTICE), 1)

    def test_chooses_tcp_if_one_rank_may_not_lock_memory(self):
        self.set(LATECOMER_TRANSPORT="auto")
        output = self.job("sh", "-c", 'test $RANK != 1 || set -- prlimit --memlock=8388608 '
                          'setpriv --bounding-set=-ipc_lock "$@"; exec "$@"', "sh")
        self.assertRegex(output, r"tcp, because RDMA failed on rank 1: .*ulimit -l")

    def test_the_default_is_tcp_with_one_notice(self):
        del os.environ["LATECOMER_TRANSPORT"]
        self.assertIn(NOTICE, self.info())
        output = self.job()
        self.assertEqual(output.count(f"{NOTICE}. To try that, set LATECOMER_TRANSPORT=auto"), 1)
        self.assertIn("transport between nodes: tcp, because", output)
        self.assertNotIn(NOTICE, self.job(nodes=1))


class Kills(GuestTest):
    def test_promises(self):
        self.faults("verbs_kill", "verbs_passing_faults")


class Pauses(GuestTest):
    def test_promises(self):
        self.faults("verbs_pause")


class Cuts(GuestTest):
    def test_promises(self):
        # With this seed, lone ranks free their library buffers and allocate them again. The card once went on
        # sending from the old pages.
        self.faults("verbs_cut", "verbs_cut_of_rdma_alone", seed=2)


class Deadlines(GuestTest):
    def test_errors_come_within_2_s(self):
        self.faults("verbs_timed_kill", "verbs_timed_cut")


class Rejoins(GuestTest):
    def test_promises(self):
        self.faults("verbs_rejoin_after_a_kill", "verbs_rejoin_after_a_pause")


if __name__ == "__main__":
    unittest.main()
