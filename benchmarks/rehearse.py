#!/usr/bin/env python3
"""Runs a command for many machines on this one, each in a network namespace. Needs root.

    benchmarks/rehearse.py 8 -- benchmarks/machines.py PLAN --builds DIR --out FILE

The command is given --machine, --machines, --host and --interface. In its own words, {} stands for
the machine's number. Machine 0 is 10.0.0.1, and so on.
"""

import argparse
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "scripts"))

import netlab  # noqa: E402


def start(lab, command):
    """One process for each node of the lab."""
    return [subprocess.Popen(node.command(
        *(str(word).replace("{}", str(index)) for word in command), "--machine", index,
        "--machines", len(lab.nodes), "--host", lab.nodes[0].address,
        "--interface", netlab.INTERFACE)) for index, node in enumerate(lab.nodes)]


def main():
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("machines", type=int)
    parser.add_argument("command", nargs="+")
    parser.add_argument("--path-setup-ms", type=int,
                        help="idle paths take this long to open, as in a large virtual network")
    options = parser.parse_args()
    with netlab.Lab(options.machines, mtu=9000) as lab:
        if options.path_setup_ms:
            lab.open_paths_slowly(options.path_setup_ms)
        sys.exit(any([process.wait() for process in start(lab, options.command)]))


if __name__ == "__main__":
    main()
