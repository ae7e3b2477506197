"""Debian's LAMMPS as a campaign's program: its input, and the figures in its output."""

import re

import programs

# The example, and what is changed in it.
INPUTS = {"rigid": ("rigid/in.rigid.tnr", {}),
          "peptide-pppm": ("peptide/in.peptide", {}),
          "peptide-ewald": ("peptide/in.peptide", {"pppm": "ewald"})}
COMMAND = ("lmp", "-log", "none", "-in")


def _program(name, copies, steps):
    example, edits = INPUTS[name]
    replicated = {"(read_data.*)": rf"\1\nreplicate {copies} {copies} {copies}"}
    return programs.lammps(name, example, steps, {**edits, **replicated}, first_steps=10)


def write_input(path, name, copies, steps):
    """`copies` of the example's box each way."""
    program = _program(name, copies, steps)
    path.write_text(program.make_input(program.source))


def figures_in(output, name, copies, steps):
    """Of the timed run. `parts_s` is LAMMPS's own breakdown, as the mean of the ranks."""
    program = _program(name, copies, steps)
    seconds, energy = (re.findall(pattern, output) for pattern in (program.seconds, program.energy))
    if len(seconds) < 2 or not energy:
        return {}
    parts = re.findall(r"(?m)^(Pair|Kspace|Comm|Output|Modify) +\|[^|]*\| *(\S+)", output)
    return {"steps": steps, "mean_step_us": 1e6 * float(seconds[-1]) / steps,
            "energy": float(energy[-1]), "parts_s": {part: float(time) for part, time in parts}}
