"""Sums are exact whatever flags a site builds with."""

import math
import os
import sys
import unittest
from pathlib import Path

from programs import ProgramTest, run

HERE = Path(__file__).parent


class FlagsTest(ProgramTest):
    def build(self, build_type, flags, target):
        self.output_of(run("cmake", "-S", HERE / "flags", "-B", self.scratch, "-G", "Ninja",
                           f"-DCMAKE_BUILD_TYPE={build_type}", "-DCMAKE_CXX_FLAGS_DEBUG=",
                           f"-DCMAKE_CXX_FLAGS={flags}"))
        jobs = min(4, len(os.sched_getaffinity(0)))
        self.output_of(run("cmake", "--build", self.scratch, "-j", jobs, "--target", target, timeout_s=1100))

    def assert_exact(self, build_type, flags):
        self.build(build_type, flags, "checked_sum")
        printed = self.output_of(run(self.scratch / "bin/checked_sum")).split()
        self.assertEqual([float.fromhex(word) for word in printed],
                         [1, sys.float_info.min / 2, 0.6, 0.6, 0.1, 0.1, math.inf, math.inf])


class Debug(FlagsTest):
    def test_sums_exactly(self):
        self.assert_exact("Debug", "")


class FastMath(FlagsTest):
    def test_sums_exactly_and_leaves_the_programs_modes_alone(self):
        self.assert_exact("None", "-Ofast -ffast-math -funsafe-math-optimizations")


class SapphireRapids(FlagsTest):
    def test_the_kernels_compile(self):
        self.build("Debug", "-march=sapphirerapids", "sum/CMakeFiles/lc_sum.dir/kernels.cpp.o")


if __name__ == "__main__":
    unittest.main()
