"""Who takes part in a comparison, and the settings that each may be tuned over.

An *axis* is a list of settings that exclude each other; its first is the default. A contender runs
with one setting from each of its axes. Latecomer has no axes: it is meant to need no tuning.
"""

from dataclasses import dataclass, field
from pathlib import Path


@dataclass
class Setting:
    name: str
    arguments: tuple = ()
    env: dict = field(default_factory=dict)
    preload: str = None  # A library in build/lib, for the ranks and not for their launcher.


@dataclass
class Contender:
    name: str
    program: tuple  # Its first word is a file in build/bin.
    axes: list = field(default_factory=list)
    mpi: str = None  # Which MPI has to launch it.
    preloaded: bool = False  # Whether that MPI's collectives go to Latecomer.
    launcher: Path | None = None  # Its own mpirun, if `latecomer run` cannot start it.


DEFAULT = Setting("")
# While tuning, a setting must be this much faster to displace another: less is noise.
TUNING_MARGIN = 0.97
_BLOCKING = ("--order", "blocking")
_IN_PLACE = [DEFAULT, Setting("in place", ("--in-place",))]
# Both MPIs allocate scratch space in every call, which costs page faults unless malloc keeps it.
_MALLOC = [DEFAULT, Setting("malloc keeps memory", env={"MALLOC_MMAP_THRESHOLD_": str(1 << 25),
                                                        "MALLOC_TRIM_THRESHOLD_": str(1 << 30)})]


def _mca(**parameters):
    return {f"OMPI_MCA_{name}": str(value) for name, value in parameters.items()}


def _cvars(**parameters):
    return {f"MPIR_CVAR_{name.upper()}": str(value) for name, value in parameters.items()}


def latecomer(buffers):
    return Contender(f"Latecomer, {buffers}", ("latecomer", "bench", "--buffers", buffers))


def latecomer_with(*arguments):
    return Contender(f"Latecomer, {' '.join(arguments)}", ("latecomer", "bench", *arguments))


def other_build(folder, *arguments):
    return Contender(f"Latecomer in {folder}",
                     (folder.resolve() / "bin/latecomer", "bench", *arguments))


def fixed_schedule():
    schedules = [Setting(name, ("--baseline", name))
                 for name in ("grid", "halving", "doubling", "binomial")]
    return Contender("fixed schedule", ("latecomer", "bench"), [schedules, *_fixed_axes()])


def grid_agreed():
    """The fixed grid with exact sums and the commit: it shows what following arrivals is worth."""
    return Contender("fixed grid, agreed", ("latecomer", "bench", "--baseline", "grid-agreed"),
                     _fixed_axes())


def _fixed_axes():
    pacings = [DEFAULT, Setting("unpaced", ("--pacing", "off"))]
    pieces = [DEFAULT, *(Setting(f"{kib}K pieces", env={"LATECOMER_PIECE_BYTES": str(kib << 10)})
                         for kib in (16, 128, 512))]
    rows = [DEFAULT, *(Setting(f"rows of {nodes}", env={"LATECOMER_ROW_NODES": str(nodes)})
                       for nodes in (4, 8, 16, 32))]
    return [pacings, pieces, rows]


def _han():
    """Open MPI's hierarchical allreduce, which only blocks: a pipeline, or one level at a time."""
    def han(name, **parameters):
        return Setting(f"blocking han{name}", _BLOCKING, _mca(coll_han_priority=100, **parameters))

    return [han(""), han(", 512K segments", coll_han_allreduce_segsize=1 << 19),
            han(", unsegmented", coll_han_use_simple_allreduce=1),
            han(" over rabenseifner", coll_han_use_simple_allreduce=1,
                coll_tuned_use_dynamic_rules=1, coll_tuned_allreduce_algorithm="rabenseifner")]


def open_mpi(networked):
    algorithms = [Setting("blocking", _BLOCKING), Setting("nonblocking")]
    for name in ("ring", "segmented_ring", "rabenseifner", "recursive_doubling"):
        forced = _mca(coll_tuned_use_dynamic_rules=1, coll_tuned_allreduce_algorithm=name)
        algorithms.append(Setting(f"blocking {name}", _BLOCKING, forced))
    for name in ("ring", "rabenseifner", "recursive_doubling"):
        algorithms.append(
            Setting(f"nonblocking {name}", env=_mca(coll_libnbc_iallreduce_algorithm=name)))
    if networked:
        algorithms += _han()
        eager = [Setting(f"{name} eager", env=_mca(btl_tcp_eager_limit=size,
                                                   btl_tcp_max_send_size=size))
                 for name, size in (("512K", 1 << 19), ("large", 1 << 22))]
        sockets = Setting("4M sockets", env=_mca(btl_tcp_sndbuf=1 << 22, btl_tcp_rcvbuf=1 << 22))
        transports = [[DEFAULT, *eager], [DEFAULT, sockets]]
    else:
        algorithms.append(Setting("blocking sm", _BLOCKING, _mca(coll_sm_priority=100)))
        transports = [[DEFAULT, Setting("no CMA", env=_mca(btl_vader_single_copy_mechanism="none"))]]
    yielding = [DEFAULT, Setting("yielding", env=_mca(mpi_yield_when_idle=1))]
    if networked:
        yielding.append(Setting("sleeping", env=yielding[1].env, preload="libsleeping-yield.so"))
    axes = [algorithms, _IN_PLACE, _MALLOC, *transports, yielding]
    return Contender("Open MPI", ("bench-openmpi",), axes, mpi="openmpi")


def lammps(shimmed):
    """Tuned over Open MPI's settings, but for those that only our own benchmark can follow."""
    algorithms, _, *others = open_mpi(networked=True).axes
    blocking = [Setting(each.name, env=each.env) for each in algorithms if each.arguments]
    shim = Setting("", preload="liblatecomer-openmpi.so")
    return Contender("LAMMPS", (), [[shim] if shimmed else blocking, *others], "openmpi", shimmed)


def mpich(networked):
    algorithms = [Setting("blocking", _BLOCKING), Setting("nonblocking")]
    for name in ("reduce_scatter_allgather", "recursive_doubling", "smp"):
        forced = _cvars(allreduce_device_collective=0, allreduce_intra_algorithm=name)
        algorithms.append(Setting(f"blocking {name}", _BLOCKING, forced))
    for name in ("tsp_ring", "sched_reduce_scatter_allgather", "sched_smp",
                 "tsp_recexch_reduce_scatter_recexch_allgatherv"):
        forced = _cvars(iallreduce_device_collective=0, iallreduce_intra_algorithm=name)
        algorithms.append(Setting(f"nonblocking {name}", env=forced))
    if networked:
        def segments(name, size, rendezvous):
            return Setting(name, env={"UCX_TCP_TX_SEG_SIZE": size, "UCX_TCP_RX_SEG_SIZE": size,
                                      "UCX_RNDV_THRESH": rendezvous})

        sockets = Setting("4M sockets", env={"UCX_TCP_SNDBUF": "4m", "UCX_TCP_RCVBUF": "4m"})
        transports = [[segments("large segments", "256k", "inf"), segments("1M segments", "1m", "inf"),
                       segments("large segments and rendezvous", "256k", "256k"),
                       Setting("small segments")], [DEFAULT, sockets]]
    else:
        algorithms.append(Setting("blocking release_gather", _BLOCKING,
                                  _cvars(allreduce_posix_intra_algorithm="release_gather")))
        transports = [[DEFAULT, Setting("UCX within the node", env=_cvars(nolocal=1))]]
    axes = [algorithms, _IN_PLACE, _MALLOC, *transports]
    return Contender("MPICH", ("bench-mpich",), axes, mpi="mpich")


def under_shim(peer, build):
    """The same binary with the shim preloaded, and nothing tuned."""
    preload = Setting("", env={"LD_PRELOAD": str(build / f"lib/liblatecomer-{peer.mpi}.so")})
    return Contender(f"{peer.name} with the shim", peer.program, [[preload]], peer.mpi, True)


def gloo(interface):
    algorithms = [Setting(name, ("--algorithm", name))
                  for name in ("halving-doubling", "ring-chunked", "ring", "bcube")]
    return Contender("Gloo", ("bench-gloo", "--interface", interface), [algorithms, _MALLOC])


def over_tcp(interface):
    """The environment that keeps both MPIs to TCP on one interface."""
    return {"UCX_TLS": "tcp,self", "UCX_NET_DEVICES": interface,
            "OMPI_MCA_btl_tcp_if_include": interface, "FI_TCP_IFACE": interface}


def step_arguments(completion, compute):
    """For any contender. Either may be None, which older builds need."""
    chosen = {"--completion": completion, "--compute": compute}
    return [word for flag, value in chosen.items() if value for word in (flag, value)]


def describe(settings):
    return ", ".join(setting.name for setting in settings if setting.name) or "defaults"
