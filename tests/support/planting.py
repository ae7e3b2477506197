"""Plants a bug in a copy of a source file, to show that a test can fail."""

import json
import re
import shlex
import subprocess
import sys
from pathlib import Path

SOURCES = Path(__file__).resolve().parents[2] / "src"


def compile_planted(build, file, old, new, folder):
    """Compiles `file` as `build` does, but with `new` for the text `old`, which may be spaced in any way.

    Returns the compiler and its flags, and the object file, which should be linked ahead of the original.
    """
    source = (SOURCES / file).resolve()
    text, count = re.subn(r"\s+".join(map(re.escape, old.split())), lambda _: new, source.read_text())
    if count != 1:
        sys.exit(f"'{old}' matches {file} {count} times: bring the planted bug up to date")
    commands = json.loads((build / "compile_commands.json").read_text())
    words = next(shlex.split(each["command"]) for each in commands if Path(each["file"]).resolve() == source)
    compiler = [*words[:words.index("-o")], "-fno-lto"]
    copy, compiled = Path(folder, "planted.cpp"), Path(folder, "planted.o")
    copy.write_text(text)
    subprocess.run([*compiler, "-w", "-g0", "-O1", "-c", copy, "-o", compiled], check=True)
    return compiler, compiled


def link_planted(build, target, change, folder):
    """Returns a copy of the program or library `target` with that change, whose parts are as in compile_planted."""
    _, planted = compile_planted(build, *change, folder)
    commands = subprocess.check_output(["ninja", "-C", build, "-t", "commands", target], text=True)
    link = shlex.split(next(part for part in commands.splitlines()[-1].split("&&") if " -o " in part))
    linked = Path(folder, "planted")
    output = link.index("-o")
    link[output + 1:output + 2] = linked, planted, "-Wl,--allow-multiple-definition"
    subprocess.run(link, cwd=build, check=True)
    return linked
