"""Ranks that are started together are one MPI job, or fail."""

import re
import shutil
import socket
import sys
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from open_bugs import expected_to_fail, promise
from prefixes import prefix
from programs import BIN, LATECOMER, ProgramTest, run

SOURCE = Path(__file__).with_name("mpi_size.c")
SETTINGS = ("LATECOMER_JOB=split", "LATECOMER_SECRET=ours", "OMPI_MCA_pml=ob1", "OMPI_MCA_btl_tcp_if_include=lo",
            "UCX_TLS=self,sm", "FI_TCP_IFACE=lo", "HYDRA_IFACE=lo")
MPIRUN_OPTIONS = ("--allow-run-as-root", "--oversubscribe", "--bind-to", "none", "-n", 3)
CLEARED = ("env", "-i", "PATH=/usr/bin", *SETTINGS)
ON_RANK_0 = ("sh", "-c", 'ulimit -c 0; [ $RANK != 0 ] || exec "$@"', "sh")

# All that matters of an MPI that speaks only PMIx.
MOCK = """
import ctypes, sys
UNREACHABLE = -25
if ctypes.CDLL("libpmix.so.2").PMIx_Init(ctypes.create_string_buffer(512), None, ctypes.c_size_t(0)) != UNREACHABLE:
    sys.exit("use mpirun")
print("size 1", flush=True)
ctypes.CDLL("libpmix.so.2").PMIx_Finalize(None, ctypes.c_size_t(0))
"""

# As mpi4py does.
LOADS_MPI_LATE = """
import ctypes, sys
ctypes.CDLL(sys.argv[1], ctypes.RTLD_GLOBAL).MPI_Init(None, None)
print("size 1")
"""


def launch(*arguments):
    return run("env", *SETTINGS, LATECOMER, "run", "--bind", "none", *arguments)


def sizes_in(job):
    return [int(size) for size in re.findall(r"size (\d+)", job.stdout)]


class Jobs(ProgramTest):
    def build_with(self, mpi):
        program = self.scratch / "size"
        self.output_of(run("cc", SOURCE, "-o", program, f"-I{mpi}/include", f"-L{mpi}/lib", "-lmpi",
                           f"-Wl,-rpath,{mpi}/lib,--allow-shlib-undefined"))
        return program

    def build_with_open_mpi_4(self):
        if not shutil.which("mpicc.openmpi"):
            self.skipTest("Open MPI is not installed")
        self.output_of(run("mpicc.openmpi", SOURCE, "-o", self.scratch / "size"))
        return self.scratch / "size"

    def assert_refused(self, job):
        self.assertEqual(sizes_in(job), [])
        self.assertNotEqual(job.returncode, 0)
        self.assertIn("mpirun", job.stderr)

    def assert_sizes(self, job, sizes):
        self.assertEqual((sizes_in(job), job.returncode), (sizes, 0), job.stderr)


class MpiForPmix(Jobs):
    def setUp(self):
        self.program = (sys.executable, "-c", MOCK)
        if "libpmix.so.2: cannot open" in run(*self.program).stderr:
            self.skipTest("PMIx is not installed")

    def test_is_refused(self):
        self.assert_refused(launch("-n", 2, *self.program))
        self.assert_refused(launch("-n", 2, "--max-restarts", 1, *self.program))

    def test_is_refused_with_one_rank_on_each_machine(self):
        with socket.socket() as reserved, ThreadPoolExecutor(2) as machines:
            reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            reserved.bind(("127.0.0.1", 0))
            rest = ("--nodes", 2, "--rendezvous", f"127.0.0.1:{reserved.getsockname()[1]}", "-n", 1, *self.program)
            for job in machines.map(lambda node: launch("--node", node, *rest), range(2)):
                self.assert_refused(job)

    def test_may_be_a_job_of_one_rank(self):
        self.assert_sizes(launch("-n", 1, *self.program), [1])
        self.assert_sizes(launch("-n", 2, LATECOMER, "run", "-n", 1, *self.program), [1, 1])


class OpenMpi5(Jobs):
    def setUp(self):
        super().setUp()
        self.mpi = prefix("openmpi")
        self.program = self.build_with(self.mpi)

    def test_is_refused_however_it_is_loaded(self):
        shim = f"LD_PRELOAD={BIN.parent}/lib/liblatecomer-openmpi.so"
        for command in ([self.program], [self.program, "session"], ["sh", "-c", '"$0"; exit', self.program],
                        ["env", shim, self.program], [sys.executable, "-c", LOADS_MPI_LATE, self.mpi / "lib/libmpi.so"]):
            with self.subTest(command):
                self.assert_refused(launch("-n", 2, *command))

    def test_may_be_a_job_of_one_rank(self):
        self.assert_sizes(launch("-n", 1, self.program), [1])
        self.assert_sizes(launch("-n", 2, LATECOMER, "run", "-n", 1, self.program), [1, 1])

    def test_a_rank_may_run_its_mpirun(self):
        self.assert_sizes(launch("-n", 2, *ON_RANK_0, self.mpi / "bin/mpirun", *MPIRUN_OPTIONS, self.program), [3] * 3)


class Mpich5(Jobs):
    def test_is_one_job_under_our_launcher_and_under_its_own_below_that(self):
        mpi = prefix("mpich")
        program = self.build_with(mpi)
        self.assert_sizes(launch("-n", 2, program), [2, 2])
        self.assert_sizes(launch("-n", 2, program, "session"), [2, 2])
        self.assert_sizes(launch("-n", 2, *ON_RANK_0, mpi / "bin/mpiexec", "-n", 3, program), [3] * 3)


class OpenMpi4(Jobs):
    def test_is_refused_if_it_was_built_without_flux(self):
        self.assert_refused(
            launch("-n", 2, "env", "OMPI_MCA_pmix=^flux", "OMPI_MCA_schizo=^flux", self.build_with_open_mpi_4()))

    def test_is_refused_by_the_shim_if_its_environment_was_cleared(self):
        shim = f"LD_PRELOAD={BIN.parent}/lib/liblatecomer-openmpi.so"
        job = launch("-n", 2, *CLEARED, shim, self.build_with_open_mpi_4())
        self.assertEqual(sizes_in(job), [])
        self.assertNotEqual(job.returncode, 0)
        self.assertIn("pass the environment on", job.stderr)


class MpirunInARank(Jobs):
    def test_that_of_open_mpi_4_starts_a_job_of_its_own(self):
        command = ("mpirun.openmpi", *MPIRUN_OPTIONS, "-x", "HOME", self.build_with_open_mpi_4())
        for ranks in 1, 2:
            self.assert_sizes(launch("-n", ranks, *ON_RANK_0, *command), [3] * 3)
        self.assert_sizes(launch("-n", 2, *ON_RANK_0, "env", "-u", "FLUX_JOB_ID", *command), [3] * 3)

    def test_a_sites_choice_of_clients_still_leaves_its_programs_to_us(self):
        program = self.build_with_open_mpi_4()
        for choice in "OMPI_MCA_pmix=^cray", "OMPI_MCA_pmix=", "OMPI_MCA_mca_param_files=none":
            self.assert_sizes(run("env", *SETTINGS, choice, LATECOMER, "run", "-n", 2, program), [2, 2])
            self.assert_sizes(launch("-n", 2, "sh", "-c", f"export {choice}; exec {program}"), [2, 2])

    def test_however_the_script_spells_it(self):
        program = self.build_with_open_mpi_4()
        self.assert_sizes(launch("-n", 2, "sh", "-c", f"export OMPI_MCA_pmix; : ${{OMPI_MCA_pmix:=^cray}}; exec {program}"), [2, 2])
        for choice in '["OMPI_MCA_pmix"] = "^cray"', ".setdefault('OMPI_MCA_mca_param_files', 'none')":
            script = f"import os; os.environ{choice}; os.execl('{program}', 'size')"
            self.assert_sizes(launch("-n", 2, sys.executable, "-c", script), [2, 2])

    def test_a_script_that_only_mentions_such_a_variable_leaves_a_further_script_its_mpirun(self):
        command = ("mpirun.openmpi", *MPIRUN_OPTIONS, self.build_with_open_mpi_4())
        (self.scratch / "further").write_text(" ".join(map(str, command)))
        for mention in "unset OMPI_MCA_pmix", "export OMPI_MCA_pmix_base_verbose=0", '[ "${OMPI_MCA_pmix}" = "" ]':
            self.assert_sizes(launch("-n", 1, "sh", "-c", f"ulimit -c 0; {mention}; sh {self.scratch}/further"), [3] * 3)
        script = f"import os; os.environ.pop('OMPI_MCA_pmix', None); os.execlp('sh', 'sh', '{self.scratch}/further')"
        self.assert_sizes(launch("-n", 1, sys.executable, "-c", script), [3] * 3)

    @expected_to_fail
    def test_so_does_a_choice_in_a_further_script(self):
        (self.scratch / "module").write_text("export OMPI_MCA_pmix=^cray\n")
        job = launch("-n", 2, "sh", "-c", f". {self.scratch}/module; exec {self.build_with_open_mpi_4()}")
        promise(job.returncode == 0, "MPI_Init has failed")

    def test_that_of_open_mpi_5_can_share_memory(self):
        mpi = prefix("openmpi")
        job = launch("-n", 1, mpi / "bin/mpirun", *MPIRUN_OPTIONS, self.build_with(mpi))
        self.assert_sizes(job, [3] * 3)
        self.assertNotIn("shmem: mmap", job.stderr)


if __name__ == "__main__":
    unittest.main()
