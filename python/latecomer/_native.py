"""latecomer.h, for ctypes, which releases the GIL during every call."""

import os
from ctypes import (CDLL, CFUNCTYPE, POINTER, Structure, c_char_p, c_double, c_int, c_size_t, c_uint64,
                    c_void_p)
from pathlib import Path

# The enumerations, in the header's order.
STATUSES = ("ok", "argument", "failed", "startup", "resource", "no_quorum", "ready", "pending", "checkpoint_lost")
CAUSES = (None, "lost", "mismatch", "deadline", "aborted")
TYPES = ("float64", "float32", "int32", "uint32", "int64", "uint64", "byte",
         "float64_index", "float32_index", "int32_index", "int64_index",
         "float64_pair", "float32_pair", "float16", "bfloat16", "int8", "int16", "uint16")

Allgather = CFUNCTYPE(c_int, c_void_p, c_void_p, c_size_t, c_void_p)  # mine, all, bytes, context
Notify = CFUNCTYPE(None, c_int, c_char_p, c_void_p)  # cause, text, context


class Config(Structure):
    _fields_ = [("struct_bytes", c_size_t), ("allgather", Allgather), ("allgather_context", c_void_p),
                ("rank", c_int), ("size", c_int), ("interface", c_char_p), ("ports", c_char_p),
                ("timeout_s", c_double), ("deadline_s", c_double), ("idle", c_void_p),
                ("idle_context", c_void_p), ("wait_for_stopped", c_int), ("allgather_is_public", c_size_t)]


class Failure(Structure):
    _fields_ = [("cause", c_int), ("sequence", c_uint64), ("in_doubt", c_int), ("agreed", c_int),
                ("ranks", POINTER(c_int)), ("rank_count", c_size_t)]


class Suspicion(Structure):
    _fields_ = [("cause", c_int), ("ranks", POINTER(c_int)), ("rank_count", c_size_t)]


class TaggedBlock(Structure):
    _fields_ = [("rank", c_int), ("tag", c_int), ("data", c_void_p), ("bytes", c_uint64)]


class BoundedBlock(Structure):
    _fields_ = [("rank", c_int), ("tag", c_int), ("data", c_void_p), ("capacity", c_uint64), ("bytes", c_void_p)]


class Part(Structure):
    _fields_ = [("rank", c_int), ("data", c_void_p), ("bytes", c_uint64)]


class Checkpoint(Structure):
    _fields_ = [("ranks", c_int), ("parts", POINTER(Part)), ("part_count", c_size_t)]


def _open() -> CDLL:
    """A process has one copy. The compiled modules find that by its name, so one that is loaded already comes first."""
    version = Path(__file__).with_name("version.txt").read_text().strip()
    try:
        library = CDLL(f"liblatecomer.so.{version.partition('.')[0]}", os.RTLD_NOLOAD)
    except OSError:
        library = CDLL(str(Path(__file__).with_name("liblatecomer.so")))
    library.lc_version.restype = c_char_p
    if (loaded := library.lc_version().decode()) != version:
        raise ImportError(f"the package latecomer is of version {version}, but the process has loaded liblatecomer "
                          f"{loaded}: install both of one version")
    return library


def _load() -> CDLL:
    library = _open()
    pointer = c_void_p
    reduction = [pointer, pointer, pointer, c_uint64, c_int, c_int]  # comm, in, out, count, type, op
    signatures: "dict[str, list]" = {
        "init": [pointer, pointer],
        "comm_free": [pointer],
        "comm_free_in_background": [pointer],
        "comms_free_at_exit": [pointer, c_size_t],
        "is_recording_cut": [pointer],
        "comm_rank": [pointer],
        "comm_size": [pointer],
        "comm_id": [pointer],
        "comm_job_rank": [pointer, c_int],
        "comm_node": [pointer, c_int],
        "comm_host": [pointer, c_int],
        "comm_split": [pointer, c_int, c_int, pointer],
        "comm_create": [pointer, pointer, c_size_t, Allgather, pointer, pointer],
        "comm_failure": [pointer, pointer],
        "comm_suspicion": [pointer, pointer],
        "comm_on_failure": [pointer, pointer, pointer],
        "find_survivors": [pointer, pointer],
        "comm_abort": [pointer],
        "comm_await_verdict": [pointer],
        "comm_shrink": [pointer, pointer],
        "comm_rejoin": [pointer, c_double, pointer],
        "comm_missing": [pointer, pointer, pointer],
        "comm_dump": [pointer, c_int],
        "wait_for": [pointer, c_double, pointer],
        "test": [pointer, pointer],
        "wait_local_for": [pointer, c_double],
        "test_local": [pointer],
        "comm_agree": [pointer],
        "iallreduce": [*reduction, pointer],
        "iallreduce_shared": [*reduction, pointer],
        "isum_terms": [pointer, pointer, c_uint64, pointer, c_uint64, c_int, pointer],
        "ireduce": [*reduction, c_int, pointer],
        "ireduce_scatter": [*reduction, pointer],
        "ibroadcast": [pointer, pointer, c_uint64, c_int, c_int, pointer],
        "iallgather": [pointer, pointer, pointer, c_uint64, c_int, pointer],
        "iallgatherv": [pointer, pointer, pointer, pointer, c_int, pointer],
        "ialltoallv_tagged": [pointer, pointer, pointer, pointer, pointer, c_int, c_int, pointer],
        "igatherv_tagged": [pointer, pointer, c_uint64, pointer, pointer, c_int, c_int, c_int, pointer],
        "iscatterv": [pointer, pointer, pointer, pointer, c_uint64, c_int, c_int, pointer],
        "ibarrier": [pointer, pointer],
        "ihalo_tagged": [pointer, pointer, c_size_t, pointer, c_size_t, pointer],
        "ihalo_bounded": [pointer, pointer, c_size_t, pointer, c_size_t, pointer],
        "isave": [pointer, pointer, c_uint64, pointer],
        "irestore": [pointer, pointer],
        "restored": [pointer, pointer],
        "alloc": [pointer, c_uint64, pointer],
        "free": [pointer, pointer],
        "keep_buffers": [pointer],
        "comm_withdraw": [pointer],
        "buffer_uses": [pointer, pointer, c_uint64, pointer, pointer],
        "release": [pointer, pointer],
    }
    for name, arguments in signatures.items():
        getattr(library, "lc_" + name).argtypes = arguments
    for function in library.lc_comm_host, library.lc_last_error:
        function.restype = c_char_p
    library.lc_comm_id.restype = c_uint64
    return library


lib = _load()
