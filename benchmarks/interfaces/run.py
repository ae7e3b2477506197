#!/usr/bin/env python3
"""Times one blocking sum through each interface and its peer, on nodes emulated on this machine.

With --step, a halo of 4,000 bytes and the sum of a scalar are in flight beside it.
Every call has new data in private buffers, and every rank checks its whole result. Ranks arrive
spread over --spread-us, in a new order each time. A cell is the median time in us from the last
arrival to the last return, for each run. Open MPI has its default algorithms. Use a quiet machine
with a core for each rank. PyTorch takes part after `scripts/prefix --install pytorch`.
"""

import argparse
import os
import statistics
import subprocess
import tempfile
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
# Doubles, calls, and a pause in us that is long enough to check one result and make the next input.
SIZES = ((3, 300, 100), (173, 300, 100), (5003, 150, 300), (91009, 60, 2000), (1300021, 15, 25000))
ENVIRONMENT = {"MALLOC_MMAP_THRESHOLD_": str(1 << 25), "MALLOC_TRIM_THRESHOLD_": str(1 << 30),
               "OMPI_MCA_btl_tcp_if_include": "lo", "GLOO_SOCKET_IFNAME": "lo", "OMP_NUM_THREADS": "1"}


def programs(build: Path, folder: str) -> dict[str, list[str]]:
    def compiled(name: str, *words: object) -> list[str]:
        subprocess.run([*map(str, words), "-O3", "-o", name], cwd=folder, check=True)
        return [f"{folder}/{name}"]

    library = f"-I{ROOT}/include", f"-L{build}/lib", f"-Wl,-rpath,{build}/lib", "-llatecomer"
    mpi = compiled("mpi", "mpicc.openmpi", "-DWITH_MPI", HERE / "sums.c")
    found = {"C": compiled("c", "cc", HERE / "sums.c", *library),
             "C++": compiled("cpp", "c++", "-std=c++20", "-x", "c++", HERE / "sums.c", *library),
             "Fortran": compiled("fortran", "gfortran", ROOT / "include/latecomer/latecomer.f90",
                                 HERE / "sums.f90", *library),
             "shim": ["env", f"LD_PRELOAD={build}/lib/liblatecomer-openmpi.so", *mpi],
             "Open MPI": mpi,
             "Python": ["/usr/bin/python3", f"{HERE}/sums.py", "latecomer"],
             "mpi4py": ["/usr/bin/python3", f"{HERE}/sums.py", "mpi4py"]}
    prefix = subprocess.run([ROOT / "scripts/prefix", "pytorch"], stdout=subprocess.PIPE, text=True, check=False)
    if prefix.returncode == 0:
        for name in "torch:latecomer", "torch:gloo":
            found[name] = [f"{prefix.stdout.strip()}/bin/python", f"{HERE}/sums.py", name]
    return found


def medians_us(options: argparse.Namespace, program: list[str], nodes: int, seed: int) -> list[float]:
    """One for each size. The first third of the calls warm up."""
    command = [options.build / "bin/latecomer", "run", "-n", options.ranks, "--emulate-nodes", nodes, "--",
               *program, *(word for size in options.sizes for word in (*size, options.spread_us, seed))]
    output = subprocess.run(list(map(str, command)), stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, text=True,
                            env={**os.environ, **ENVIRONMENT, "PYTHONPATH": f"{options.build}/python"}, check=True)
    rows = [line.split() for line in output.stdout.splitlines()]
    return [statistics.median([float(us) for size, us in rows if int(size) == count][calls // 3:])
            for count, calls, _ in options.sizes]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--build", type=lambda text: Path(text).resolve(), default=ROOT / "build")
    parser.add_argument("--ranks", type=int, default=16)
    parser.add_argument("--nodes", type=int, nargs="+", default=[1, 4])
    parser.add_argument("--spread-us", type=int, default=401)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1000, 2000, 3000], help="one for each run")
    parser.add_argument("--step", action="store_true")
    parser.add_argument("--only", nargs="+", help="these interfaces, as the table names them")
    parser.add_argument("--most-bytes", type=int, default=1 << 30)
    options = parser.parse_args()
    options.sizes = [size for size in SIZES if 8 * size[0] <= options.most_bytes]
    ENVIRONMENT.update({"WHOLE_STEP": "1"} if options.step else {})
    with tempfile.TemporaryDirectory() as folder:
        field = {name: program for name, program in programs(options.build, folder).items()
                 if name in (options.only or [name])}
        print("| nodes | |", *(f"{8 * size[0]:,} B |" for size in options.sizes))
        print("|--:|---|" + "--:|" * len(options.sizes))
        for nodes in options.nodes:
            rounds = [[medians_us(options, program, nodes, seed) for program in field.values()]
                      for seed in options.seeds]
            for name, runs in zip(field, zip(*rounds)):
                cells = ("; ".join(f"{us:.{int(us < 10)}f}" for us in size) for size in zip(*runs))
                print(f"| {nodes} | {name} | {' | '.join(cells)} |", flush=True)


if __name__ == "__main__":
    main()
