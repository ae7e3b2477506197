"""Today's MPIs as contenders, and a network of namespaces on which all of them can be started.

Open MPI 5, UCC and MPICH 5 come from `scripts/prefix --install openmpi mpich`. They keep the binary
interface of Debian's, so the same bench-openmpi and bench-mpich run on them.
"""

from __future__ import annotations

import os
import shlex
import subprocess
import uuid
from pathlib import Path
from typing import Any

import contenders
import netlab
import shaped_lab
from contenders import Contender, Setting

_PREFIX = Path(__file__).resolve().parents[1] / "scripts/prefix"
# Of contenders.open_mpi's settings, those that have been the best on a fast network.
_OPEN_MPI = [["nonblocking ring", "large eager"], ["nonblocking rabenseifner", "large eager"],
             ["blocking rabenseifner", "large eager"], ["blocking ring", "large eager"],
             ["blocking han, unsegmented", "large eager"], ["blocking"]]
_ALWAYS = ["in place", "malloc keeps memory"]
_UCC = {"OMPI_MCA_coll_ucc_enable": "1", "OMPI_MCA_coll_ucc_priority": "100"}
_RADIX_8 = {"UCC_TL_UCP_TUNE": "allreduce:4k-inf:@sra_knomial", "UCC_TL_UCP_ALLREDUCE_SRA_KN_RADIX": "8"}
_SPLIT_RAIL = {"UCC_CLS": "basic,hier", "OMPI_MCA_coll_ucc_cls": "basic,hier",
               "UCC_CL_HIER_TUNE": "allreduce:4k-inf:@split_rail:inf"}
_UCC_SETTINGS = {"": {}, "radix 8": _RADIX_8, "split rail, radix 8": _SPLIT_RAIL | _RADIX_8}
_FLAT = {"MPIR_CVAR_DEVICE_COLLECTIVES": "none",
         "MPIR_CVAR_ALLREDUCE_INTRA_ALGORITHM": "reduce_scatter_allgather",
         "MPIR_CVAR_IALLREDUCE_INTRA_ALGORITHM": "sched_reduce_scatter_allgather"}
_NETWORK = {**contenders.over_tcp(netlab.INTERFACE), "UCX_TLS": "tcp,sm,self",
            "UCX_TCP_TX_SEG_SIZE": "256k", "UCX_TCP_RX_SEG_SIZE": "256k", "OMPI_MCA_pml": "ob1",
            "MPIR_CVAR_CH4_NETMOD": "ofi", "FI_PROVIDER": "tcp"}


def _prefix(name: str) -> Path | None:
    found = subprocess.run([_PREFIX, name], stdout=subprocess.PIPE, text=True, check=False)
    return None if found.returncode else Path(found.stdout.strip())


def field(blocking: bool) -> list[Contender]:
    """One for each setting of each peer that is installed. With `blocking`, only such calls."""
    known = {setting.name: setting
             for axis in contenders.open_mpi(networked=True).axes for setting in axis}

    def peer(name: str, mpi: str, choices: list[list[str]], extra: Setting,
             launcher: Path | None = None) -> list[Contender]:
        return [Contender(name, (f"bench-{mpi}", "--finalize-ms", "150"),
                          [*([known[each]] for each in (*names, *_ALWAYS)), [extra]], mpi,
                          launcher=launcher)
                for names in choices if not blocking or names[0].startswith("blocking")]

    orders = [["blocking"], ["nonblocking"]]
    peers = peer("Open MPI 4", "openmpi", _OPEN_MPI, contenders.DEFAULT)
    if prefix := _prefix("openmpi"):
        env = {"LD_LIBRARY_PATH": f"{prefix}/lib", "OMPI_MCA_btl": "self,sm,tcp"}
        mpirun = prefix / "bin/mpirun"
        peers += peer("Open MPI 5", "openmpi", _OPEN_MPI, Setting("", env=env), mpirun)
        for name, tuning in _UCC_SETTINGS.items():
            peers += peer("UCC", "openmpi", orders, Setting(name, env={**env, **_UCC, **tuning}), mpirun)
    if prefix := _prefix("mpich"):
        env = {"LD_PRELOAD": f"{prefix}/lib/libmpi.so.12"}
        peers += peer("MPICH 5", "mpich", orders, Setting("", env=env))
        peers += peer("MPICH 5", "mpich", orders, Setting("flat", env={**env, **_FLAT}))
    return peers


class Hosts(shaped_lab.ShapedLab):
    """Nodes on links without a limit. Each has a name and a boot id of its own, or a library would
    take a short cut through shared memory."""

    def __init__(self, node_count: int, scratch: Path) -> None:
        super().__init__(node_count, mbit=None)
        branches = []
        for node in self.workers:
            boot_id = scratch / f"boot-id-{node.address}"
            boot_id.write_text(f"{uuid.uuid4()}\n")
            setup = f"hostname {node.address}; mount --bind {boot_id} /proc/sys/kernel/random/boot_id"
            inside = shlex.join(node.command("unshare", "--uts", "--mount", "sh", "-c"))
            branches.append(f'{node.address}) shift; exec {inside} "{setup}; $*";;')
        # It is called as mpirun calls ssh: options, a host, and a command for that host's shell.
        self._enter = scratch / "enter"
        self._enter.write_text("\n".join([
            "#!/bin/sh", 'while [ "${1#-}" != "$1" ]; do shift; done',
            "case $1 in", *branches, "esac", ""]))
        self._enter.chmod(0o755)

    def command_on(self, node: netlab.Node, *argv: object) -> list[str]:
        return [str(self._enter), node.address, "exec", shlex.join(map(str, argv))]

    def launch(self, ranks_per_node: int, contender: Contender, program: list[str], latecomer: Path,
               env: dict[str, str], **options: Any) -> int:
        """`env` is for the ranks, so that a library that it chooses is not a launcher's too."""
        ranks = ["env", *(f"{name}={value}" for name, value in {**_NETWORK, **env}.items()), *program]
        if not contender.launcher:
            return int(self.run_job(ranks_per_node, ranks, latecomer, **options))
        cores = " ".join(map(str, sorted(os.sched_getaffinity(0))))
        bind = (f"core=$(set -- {cores}; shift $((OMPI_COMM_WORLD_RANK % $#)); echo $1); "
                'exec taskset -c $core "$@"')
        command = self.outsider.command(
            contender.launcher, "--allow-run-as-root", "--bind-to", "none",
            "--prtemca", "plm_ssh_agent", self._enter, "--prtemca", "plm_ssh_no_tree_spawn", 1,
            "--host", ",".join(f"{node.address}:{ranks_per_node}" for node in self.workers),
            "sh", "-c", bind, "-", *ranks)
        return int(shaped_lab.run_together([command], **options))
