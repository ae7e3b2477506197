#!/usr/bin/env python3
"""Times real MPI programs with the shim and without, in turn, on nodes emulated on this machine.

    apt-get install lammps lammps-examples gromacs cp2k quantum-espresso quantum-espresso-data
    benchmarks/programs.py --ranks 16 --nodes 1 4

The programs are Debian's, on Open MPI, with inputs made from those in their packages. What is not
installed is skipped. Nodes talk by TCP over loopback. Times are the program's own, in seconds: the
median run, and the range. The change is the median over the pairs of runs. Every run must end
with the same energy as the first plain one, as far as rounding allows. Use a quiet machine with a
core for each rank.
"""

import argparse
import gzip
import json
import math
import os
import re
import shutil
import statistics
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path
from typing import Callable

import contenders

LAMMPS = Path("/usr/share/lammps/examples")
CP2K_WATER = Path("/usr/share/doc/cp2k/examples/H2O-32_ewald.inp.gz")
GROMACS_WATER = Path("/usr/share/gromacs/top/spc216.gro")
SILICON = Path("/usr/share/espresso/pseudo/Si.pz-vbc.UPF")
# For --tuned: the algorithms that Open MPI may choose from, and what all runs get.
ALGORITHMS = ("blocking", "blocking rabenseifner", "blocking ring", "blocking han, unsegmented")
TRANSPORT = ("malloc keeps memory", "large eager")


@dataclass
class Program:
    name: str
    command: tuple  # Reads the file `input`.
    source: Path  # What the input is made from.
    make_input: Callable[[Path], str]
    seconds: str  # A pattern for the output. Its last match counts.
    energy: str  # The same. An early energy, where rounding sends trajectories apart.
    prepare: str = "true"  # A shell command that makes further files from `input`.
    tolerance: float = 1e-6  # Of the energy.


def lammps(name, example, steps, edits, first_steps=50):
    """The example up to its first run, with `edits` applied."""
    def make_input(source):
        text = source.read_text().split("\nrun")[0].replace("data.", f"{source.parent}/data.")
        for pattern, replacement in edits.items():
            text = re.sub(pattern, replacement, text)
        return f'{text}\nrun {first_steps}\nprint "energy $(etotal)"\nrun {steps}\n'

    return Program(name, ("lmp", "-log", "none", "-in", "input"), LAMMPS / example, make_input,
                   r"Loop time of (\S+)", r"(?m)^energy (\S+)")


def water(source):
    text = gzip.decompress(source.read_bytes()).decode()
    return text.replace("STEPS 10", "STEPS 200")


def silicon(source):
    """Eight cubic cells of the diamond lattice, in eighths of the box."""
    sites = [(x, y, z) for x in range(8) for y in range(8) for z in range(8)
             if x % 2 == y % 2 == z % 2 and (x + y + z) % 4 == 3 * (x % 2)]
    atoms = "".join(f"Si {x / 8} {y / 8} {z / 8}\n" for x, y, z in sites)
    return (f"&control pseudo_dir='{source.parent}', disk_io='none' /\n"
            f"&system ibrav=1, celldm(1)=20.4, nat={len(sites)}, ntyp=1, ecutwfc=12 /\n&electrons /\n"
            f"ATOMIC_SPECIES\nSi 28.086 {source.name}\nATOMIC_POSITIONS alat\n{atoms}K_POINTS gamma\n")


def gromacs(name: str, box_nm: float, steps: int) -> Program:
    """Water with PME. It sums the energies in every step, and balances no load, so that all runs do
    the same work."""
    settings = (f"nsteps = {steps}\ndt = 0.002\ncoulombtype = PME\nnstcalcenergy = 1\n"
                "gen-vel = yes\ngen-seed = 1\n")
    topology = ('#include "oplsaa.ff/forcefield.itp"\n#include "oplsaa.ff/spce.itp"\n'
                "[ system ]\nwater\n[ molecules ]")
    command = "gmx_mpi mdrun -ntomp 1 -pin off -npme 0 -dlb no -notunepme -noconfout -nobackup"
    return Program(name, tuple(command.split()), GROMACS_WATER, lambda _: settings,
                   r"Time: +\S+ +(\S+)", r"(?s)\A.*?Potential +Kinetic En\.\s+(?:\S+ +){3}(\S+)",
                   f"echo '{topology}' >topol.top && gmx_mpi solvate -cs -box {box_nm} -o conf -p && "
                   "cp input grompp.mdp && gmx_mpi grompp", tolerance=1e-5)  # It prints 6 digits.


PROGRAMS = [
    lammps("lammps-rigid", "rigid/in.rigid.tnr", 4000, {}),
    lammps("lammps-rigid-3x3x3", "rigid/in.rigid.tnr", 250, {"(read_data.*)": r"\1\nreplicate 3 3 3"}),
    lammps("lammps-rigid-2mb", "rigid/in.rigid.tnr", 150, {"(read_data.*)": r"\1\nreplicate 3 3 6"}),
    lammps("lammps-ewald", "peptide/in.peptide", 400, {"pppm": "ewald"}),
    gromacs("gromacs-water", 6.0, 600),
    Program("cp2k-water", ("cp2k.psmp", "-i", "input"), CP2K_WATER, water,
            r"(?m)^ CP2K +1 .* (\S+)$", r"INI\| Potential energy \S+ +(\S+)"),
    Program("espresso-silicon", ("pw.x", "-in", "input"), SILICON, silicon,
            r"electrons +:.* (\S+)s WALL", r"! +total energy += +(\S+)"),
]


def run(options, program, folder, nodes, shimmed, settings):
    """Returns the seconds and the energy."""
    preload = ["env", f"LD_PRELOAD={options.build}/lib/liblatecomer-openmpi.so"] if shimmed else []
    command = [options.build / "bin/latecomer", "run", "-n", options.ranks, "--emulate-nodes", nodes,
               "--", *preload, *program.command]
    env = {**os.environ, **contenders.over_tcp("lo"), "OMP_NUM_THREADS": "1"}
    for axis in contenders.open_mpi(networked=True).axes:
        env.update(pair for each in axis if each.name in settings for pair in each.env.items())
    done = subprocess.run(list(map(str, command)), cwd=folder, env=env, text=True,
                          stdin=subprocess.DEVNULL, capture_output=True)
    output = done.stdout + "".join(log.read_text() for log in Path(folder).glob("*.log"))
    found = [re.findall(pattern, output) for pattern in (program.seconds, program.energy)]
    if done.returncode != 0 or not all(found):
        sys.exit(f"{done.stdout[-2000:]}{done.stderr[-2000:]}\n{program.name} failed")
    return [float(matches[-1]) for matches in found]


def compare(options, program, folder, nodes):
    """A row of the table."""
    common = TRANSPORT if options.tuned else ()
    seconds = {name: [] for name in (*(ALGORITHMS if options.tuned else ["defaults"]), "shim")}
    energies = []
    for name in list(seconds) * options.repeats:
        time, energy = run(options, program, folder, nodes, name == "shim", (name, *common))
        seconds[name].append(time)
        energies.append(energy)
        if not math.isclose(energy, energies[0], rel_tol=program.tolerance):
            sys.exit(f"{program.name} gave different energies: {energies}")
    shim = seconds.pop("shim")
    best = min(seconds, key=lambda name: statistics.median(seconds[name]))
    cells = [f"{statistics.median(times):.2f} ({min(times):.2f} - {max(times):.2f})"
             for times in (seconds[best], shim)]
    change = statistics.median(shimmed / plain for plain, shimmed in zip(seconds[best], shim)) - 1
    with open(options.out, "a") as out:
        print(json.dumps({"program": program.name, "ranks": options.ranks, "nodes": nodes,
                          "settings": ", ".join((best, *common)), "plain_s": seconds[best],
                          "shim_s": shim}), file=out)
    return f"| {program.name} | {nodes} | {' | '.join(cells)} | {change:+.0%} |"


def main():
    names = [program.name for program in PROGRAMS]
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--build", type=lambda text: Path(text).resolve(),
                        default=Path(__file__).resolve().parents[1] / "build")
    parser.add_argument("--ranks", type=int, default=16)
    parser.add_argument("--nodes", type=int, nargs="+", default=[1, 4])
    parser.add_argument("--repeats", type=int, default=7)
    parser.add_argument("--only", nargs="+", choices=names, default=names)
    parser.add_argument("--tuned", action="store_true",
                        help="compare with the best of four algorithms of Open MPI, not its defaults")
    parser.add_argument("--out", type=Path, default=os.devnull, help="appends every time, as JSON")
    options = parser.parse_args()
    if not (options.build / "lib/liblatecomer-openmpi.so").exists():
        sys.exit(f"{options.build} has no shim for Open MPI")

    print("| program | nodes | plain | with the shim | time |\n|---|--:|--:|--:|--:|")
    for program in (each for each in PROGRAMS if each.name in options.only):
        if not (shutil.which(program.command[0]) and program.source.exists()):
            print(f"skipped {program.name}: it needs {program.command[0]} and {program.source}",
                  file=sys.stderr)
            continue
        with tempfile.TemporaryDirectory() as folder:
            Path(folder, "input").write_text(program.make_input(program.source))
            subprocess.run(program.prepare, shell=True, cwd=folder, capture_output=True, check=True)
            for nodes in options.nodes:
                print(compare(options, program, folder, nodes), flush=True)


if __name__ == "__main__":
    main()
