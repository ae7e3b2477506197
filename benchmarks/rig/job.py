"""Starts a job on the rig: every rank on this machine, with the stand-in libfabric preloaded."""

import json
import os
import secrets
import socket
import subprocess
import tempfile
import time
from dataclasses import dataclass, field
from pathlib import Path

DEFAULT_BUILD = Path(__file__).resolve().parents[2] / "build"


@dataclass
class Rank:
    node: int
    cores: list[int]
    variables: dict = field(default_factory=dict)  # See setup.hpp.
    prefix: list[str] = field(default_factory=list)  # Such as a profiler's command.


def core_list(text):
    """As taskset takes it: 0-3,8."""
    spans = [[int(end) for end in span.split("-")] for span in text.split(",")]
    return [core for span in spans for core in range(span[0], span[-1] + 1)]


def processor_name():
    fields = dict(map(str.strip, line.split(":", 1))
                  for line in Path("/proc/cpuinfo").read_text().splitlines() if ":" in line)
    return f"{fields['model name']} (family {fields['cpu family']}, model {fields['model']})"


def latecomer(build, *arguments):
    """What the command prints."""
    command = [build / "bin/latecomer", *map(str, arguments)]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def baseline_option(algorithm):
    return [] if algorithm == "latecomer" else ["--baseline", algorithm]


def last_json(output):
    return json.loads(output.splitlines()[-1])


def run(build, ranks, command, variables, timeout_s=300):
    """What the ranks print. Raises, with their errors, if any fails."""
    stand_in = (build / "rig/libfabric.so.1").resolve(strict=True)
    with socket.create_server(("127.0.0.1", 0)) as free:
        port = free.getsockname()[1]
    with (open(os.memfd_create("rig-wire")) as wire,
          tempfile.TemporaryFile("a+") as output, tempfile.TemporaryFile("a+") as errors):
        shared = {**os.environ, **variables, "WORLD_SIZE": len(ranks),
                  "RIG_WIRE": f"/proc/{os.getpid()}/fd/{wire.fileno()}",
                  "MASTER_ADDR": "127.0.0.1", "MASTER_PORT": port, "LATECOMER_INTERFACE": "lo",
                  "LATECOMER_JOB": "rig", "LATECOMER_SECRET": secrets.token_hex(), "LATECOMER_TRANSPORT": "libfabric"}
        processes = []
        try:
            for number, rank in enumerate(ranks):
                own = {**shared, **rank.variables, "RANK": number, "LATECOMER_NODE": rank.node}
                words = ["taskset", "-c", ",".join(map(str, rank.cores)), *rank.prefix,
                         "env", f"LD_PRELOAD={stand_in}", *command]
                processes.append(subprocess.Popen(map(str, words), stdout=output, stderr=errors,
                                                  env={name: str(value) for name, value in own.items()}))
            timed = [number for number, rank in enumerate(ranks) if "RIG_WORK" in rank.variables]
            await_success(processes, [0, *timed], time.monotonic() + timeout_s)
        except (RuntimeError, TimeoutError) as error:
            errors.seek(0)
            raise RuntimeError(f"{error}\n{errors.read()}") from None
        finally:
            for process in processes:
                process.kill()
                process.wait()
        output.seek(0)
        return output.read()


def await_success(processes, awaited, deadline):
    """Only the awaited ranks have something to write. In slow motion, others may take a long time to go."""
    while not any(statuses := [process.poll() for process in processes]):
        if all(statuses[rank] == 0 for rank in awaited):
            break
        if time.monotonic() > deadline:
            raise TimeoutError("the job has not ended")
        time.sleep(0.1)
    if failed := {rank: status for rank, status in enumerate(statuses) if status}:
        raise RuntimeError(f"these ranks ended with these statuses: {failed}")
