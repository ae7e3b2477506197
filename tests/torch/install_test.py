"""`pip install` beside the user's own PyTorch, which pip hides from the build."""

import shutil
import unittest
from pathlib import Path

from prefixes import prefix
from programs import BIN, ProgramTest, run, run_job

ROOT = Path(__file__).resolve().parents[2]
# PyTorch finds an installed back end by itself.
SUM = """
import sys, torch, torch.distributed as dist
dist.init_process_group("latecomer", f"file://{sys.argv[1]}", rank=0, world_size=1)
dist.all_reduce(total := torch.ones(1))
print(total.item())
"""


class Install(ProgramTest):
    def folder_with_setuptools(self, python):
        """It stands in for the index, from which pip fills the build's own environment."""
        info = next(python.parents[1].glob("lib/python3.*/site-packages/setuptools-*.egg-info"))
        unpacked = self.scratch / "setuptools"
        for name in "setuptools", "_distutils_hack":
            shutil.copytree(info.with_name(name), unpacked / name, ignore=shutil.ignore_patterns("*.pyc"))
        own = shutil.copytree(info, unpacked / f"setuptools-{info.name.split('-')[1]}.dist-info")
        (own / "PKG-INFO").rename(own / "METADATA")
        (own / "WHEEL").write_text("Wheel-Version: 1.0\nRoot-Is-Purelib: true\nTag: py3-none-any\n")
        self.output_of(run(python, "-m", "wheel", "pack", "-d", self.scratch, unpacked))
        return self.scratch

    def test_it_is_compiled_for_that_pytorch_and_refuses_another(self):
        python, source, site = prefix("pytorch") / "bin/python", self.scratch / "source", self.scratch / "site"
        for name in "python", "include":
            shutil.copytree(ROOT / name, source / name)
        for name in "CMakeLists.txt", "pyproject.toml", "setup.py":
            shutil.copy(ROOT / name, source)
        self.output_of(run("env", f"PREBUILT_LIBLATECOMER={BIN.parent / 'lib/liblatecomer.so'}", "CXXFLAGS=-O0",
                           python, "-m", "pip", "install", "--no-index", "--no-deps", "--no-cache-dir",
                           "--find-links", self.folder_with_setuptools(python), "--target", site, source))
        installed = "env", f"PYTHONPATH={site}", "GLOO_SOCKET_IFNAME=lo", "CXX=false", python, "-c"
        self.assertEqual(self.output_of(run_job(1, 1, *installed, SUM, self.scratch / "store")), "1.0\n")

        def error_with(version):
            return run(*installed, f"import torch; torch.__version__ = '{version}'; import latecomer.torch").stderr

        self.assertRegex(error_with("2.99.0"), r"ImportError: .* built for PyTorch 2\.\d+.* but this is PyTorch 2\.99\.0"
                                               r".* -m latecomer\.build_torch")
        self.assertRegex(error_with("1.13.1"), r"ImportError: .* needs PyTorch 2\.14 or later, and this is 1\.13\.1")
        (site / "latecomer/torch/_backend.so").unlink()
        self.assertRegex(error_with("2.99.0"), r"(?s)compiling the PyTorch back end.*ImportError: .* C\+\+20 compiler")


if __name__ == "__main__":
    unittest.main()
