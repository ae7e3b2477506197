"""What the MPIs' Fortran libraries do with the shim's requests and statuses."""

import unittest

from current_mpis_test import HERE, LIB, launch, mpicc, preload
from prefixes import prefix
from programs import ProgramTest, run


class FortranRequests(ProgramTest):
    def jobs(self, compiler, preloaded, *options):
        """With these settings, the C library aborts if a block of the heap was overrun."""
        for binding in "USE_HEADER", "USE_MODULE", "USE_F08":
            program = self.scratch / binding
            self.output_of(run(*compiler, f"-D{binding}", "-w", "-fallow-argument-mismatch", HERE / "requests.F90",
                               "-o", program, *options))
            yield f"{preloaded} libc_malloc_debug.so.0", "MALLOC_CHECK_=3", "LATECOMER_MPI_CALLS=all", program

    def test_the_heap_stays_whole_under_debians_mpis(self):
        for kind in "openmpi", "mpich":
            for job in self.jobs([f"mpif90.{kind}"], preload(kind)):
                with self.subTest(kind, binding=job[-1].name):
                    self.output_of(run(HERE / "launch", kind, 2, 1, *job))

    def play_under_current(self, kind, profiler=""):
        lib = prefix(kind) / "lib"
        compiler = "env", "OMPI_FC=gfortran", f"MPICH_FC={prefix('gfortran')}/bin/gfortran", lib / "../bin/mpif90"
        for job in self.jobs(compiler, f"LD_PRELOAD={profiler} {LIB}/liblatecomer-{kind}.so {lib}/libmpi.so",
                             "-DPERSISTENT", f"-Wl,-rpath,{lib},--allow-shlib-undefined"):
            with self.subTest(kind, binding=job[-1].name):
                self.output_of(launch(kind, 2, 1, *job))

    def test_the_heap_stays_whole_under_current_mpis(self):
        for kind in "openmpi", "mpich":
            self.play_under_current(kind)

    def test_the_heap_stays_whole_behind_a_profiler(self):
        profiler = self.scratch / "profiler.so"
        self.output_of(mpicc("openmpi", "-shared", "-fPIC", HERE / "timing_profiler.c", "-o", profiler))
        self.play_under_current("openmpi", profiler)


if __name__ == "__main__":
    unittest.main()
