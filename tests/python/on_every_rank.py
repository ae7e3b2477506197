"""Tests that all ranks of a job run together. jobs_test.py starts them."""

import contextlib
import gc
import itertools
import math
import os
import re
import sys
import threading
import time
import typing
import unittest
import weakref
from pathlib import Path
from unittest import mock

import numpy as np
from numpy.testing import assert_array_equal

import latecomer

comm = latecomer.init()
RANKS = range(comm.size)
RANK_SUM = sum(RANKS)


def wide(rank, shape=(6 * comm.size, 500)):
    random = np.random.default_rng(rank)
    return random.normal(size=shape) * 10.0 ** random.integers(-12, 12, size=shape)


EXACT = np.apply_along_axis(math.fsum, 0, [wide(rank) for rank in RANKS])


class Collectives(unittest.TestCase):
    def test_a_sum_is_exact_in_a_new_array_in_out_and_in_place(self):
        own, out = wide(comm.rank), np.empty(EXACT.size)
        assert_array_equal(comm.allreduce(own), EXACT, strict=True)
        assert_array_equal(own, wide(comm.rank))
        self.assertIs(comm.allreduce(own, out=out), out)
        assert_array_equal(out, EXACT.ravel())
        assert_array_equal(comm.allreduce(own, out=own), EXACT)

    def test_a_sum_of_terms_does_not_depend_on_who_has_them(self):
        terms = wide(0, (3, 1000))
        own = terms[:, comm.rank**2:1000 if comm.rank + 1 == comm.size else (comm.rank + 1)**2].copy()
        assert_array_equal(comm.sum_terms(own), [math.fsum(row) for row in terms], strict=True)
        self.assertEqual(comm.isum_terms(own[0]).wait(), math.fsum(terms[0]))
        self.assertIs(type(comm.sum_terms(np.ones(comm.rank, "f4"))), np.float32)
        self.assertEqual(comm.sum_terms([1e100, 1.0, -1e100] * comm.rank), RANK_SUM)
        self.assertRaisesRegex(latecomer.ArgumentError, "float64 or float32", comm.sum_terms, [1])

    def test_a_checkpoint_comes_back_and_a_lost_one_is_an_error(self):
        self.assertIsNone(comm.restore())
        for part in b"", b"with zeros\0\0" * comm.rank, wide(comm.rank):
            comm.save(part)
            self.assertEqual(comm.restore(), {comm.rank: bytes(part)})
        self.assertRaisesRegex(latecomer.ArgumentError, "Python objects", comm.save, {})
        with comm.split(comm.rank) as alone:
            if comm.size > 2:
                with self.assertRaises(latecomer.Error) as caught:
                    alone.restore()
                self.assertEqual(caught.exception.status, "checkpoint_lost")
                for later_calls in 0, 100:
                    alone.irestore()
                    for _ in range(later_calls):
                        alone.ibarrier()
                    self.assertRaisesRegex(latecomer.Error, "no rank here has a copy", alone.agree)
                    alone.agree()
            alone.barrier()

    def test_alltoalls_gathers_and_scatters(self):
        me, root = comm.rank, comm.size - 1
        for dtype in "f8", "c8":
            for rows in (lambda a, b: 2), (lambda a, b: (a + 2 * b) % 3):
                blocks = [[np.full((rows(a, b), 3), 10 * a + b, dtype) for b in RANKS] for a in RANKS]
                sent, received = np.concatenate(blocks[me]), np.concatenate([row[me] for row in blocks])
                counts, out_counts = [rows(me, b) for b in RANKS], [rows(a, me) for a in RANKS]
                out = np.empty_like(blocks[root][me])
                if rows(0, 0):
                    assert_array_equal(comm.alltoall(sent), received, strict=True)
                    assert_array_equal(comm.gather(blocks[me][root], root), received.reshape(-1, 2, 3) if me == root else None)
                    assert_array_equal(comm.scatter(sent if me == root else None, root, out=out), blocks[root][me])
                assert_array_equal(comm.alltoallv(sent, counts, out_counts), received, strict=True)
                assert_array_equal(comm.gatherv(blocks[me][root], out_counts, root), received if me == root else None)
                assert_array_equal(comm.scatterv(sent, counts, root, out=out * 0), blocks[root][me])
        assert_array_equal(comm.gather(me), RANKS if me == 0 else None)
        self.assertRaisesRegex(latecomer.ArgumentError, "add up to", comm.alltoallv, [1], [2] * comm.size, RANKS)

    def test_allgatherv_joins_unequal_blocks(self):
        for dtype in "f8", "c8":
            blocks = [np.full((rank, 3), rank, dtype) for rank in RANKS]
            assert_array_equal(comm.allgatherv(blocks[comm.rank], RANKS), np.concatenate(blocks), strict=True)
        self.assertRaisesRegex(latecomer.ArgumentError, "its count is 2", comm.allgatherv, [1], [2] * comm.size)

    def test_every_type_and_operation_agrees_with_numpy(self):
        arithmetic = {"sum": np.add, "min": np.minimum, "max": np.maximum}
        bitwise = {f"{kind}_{name}": getattr(np, f"{numpy_kind}_{name}")
                   for kind, numpy_kind in (("bit", "bitwise"), ("logical", "logical"))
                   for name in ("and", "or", "xor")}
        numbers = np.random.default_rng(1).integers(-3, 4, size=(comm.size, 50))
        for dtype in map(np.dtype, ("f8", "f4", "f2", "?", "i4", "u4", "i8", "u8", "i2", "u2", "i1", "u1")):
            inputs = numbers.astype(dtype)
            for op, function in {**arithmetic, **({} if dtype.kind == "f" else bitwise)}.items():
                assert_array_equal(comm.allreduce(inputs[comm.rank], op),
                                   function.reduce(inputs).astype(dtype), f"{op} {dtype}", strict=True)

    def test_complex_numbers_and_averages(self):
        own = wide(comm.rank).view(complex)
        assert_array_equal(comm.allreduce(own), EXACT.view(complex), strict=True)
        assert_array_equal(comm.reduce_scatter(own), np.split(EXACT.view(complex), comm.size)[comm.rank])
        self.assertEqual(comm.allreduce(complex(1, comm.rank), "avg"), complex(1, RANK_SUM / comm.size))
        self.assertEqual(comm.allreduce(np.float16(60_000), "avg"), 60_000)  # The sum overflows.
        self.assertIs(comm.allreduce(comm.rank == 0, "logical_and"), np.bool_(comm.size == 1))

    def test_minloc_and_maxloc(self):
        for dtype in "f8", "f4", "i4", "i8":
            own = np.array([(-comm.rank, comm.rank)] * 2, latecomer.indexed(dtype))
            self.assertEqual(comm.allreduce(own, "minloc").tolist(), [(1 - comm.size, comm.size - 1)] * 2)
            self.assertEqual(comm.allreduce(own, "maxloc").tolist(), [(0, 0)] * 2)

    def test_among_equal_values_the_lowest_index_wins_whatever_the_padding_holds(self):
        for dtype in "f8", "f4", "i4", "i8":
            own = np.zeros(1, latecomer.indexed(dtype))
            own.view("u1")[:] = 60 - comm.rank
            own["value"], own["index"] = 1, comm.rank - 2
            for op in "minloc", "maxloc":
                self.assertEqual(comm.allreduce(own, op).tolist(), [(1, -2)])

    def test_numbers_and_empty_arrays(self):
        self.assertIsInstance(comm.allreduce(0.5), float)
        self.assertEqual(comm.allreduce(comm.rank), RANK_SUM)
        self.assertEqual(comm.broadcast(comm.rank + 0.5), 0.5)
        assert_array_equal(comm.allgather(comm.rank), RANKS)
        for collective in comm.allreduce, comm.allreduce_shared, comm.broadcast:
            self.assertEqual(collective(comm.empty((0, 3))).shape, (0, 3))

    def test_reduce_and_reduce_scatter(self):
        root = comm.size - 1
        assert_array_equal(comm.reduce(wide(comm.rank), root=root), EXACT if comm.rank == root else None)
        assert_array_equal(comm.reduce_scatter(wide(comm.rank)), np.split(EXACT, comm.size)[comm.rank])

    def test_broadcast_allgather_and_halo_move_any_dtype(self):
        def of(rank):
            return wide(rank, (3, 7)) * 1j

        own = of(comm.rank)
        assert_array_equal(comm.allgather(own), [of(rank) for rank in RANKS])
        left, right = (comm.rank - 1) % comm.size, (comm.rank + 1) % comm.size
        ghosts = np.empty((2, 3, 7), complex)
        comm.halo([(right, own), (left, -own)], zip((left, right), ghosts))
        assert_array_equal(ghosts, [of(left), -of(right)])
        ghosts[:] = 0
        comm.halo([(left, -own, 0), (right, own, 1), (None, own)],
                  [(left, ghosts[0], 1), (right, ghosts[1], 0), (None, ghosts[0])])
        assert_array_equal(ghosts, [of(left), -of(right)])
        self.assertIs(comm.broadcast(own, root=comm.size - 1), own)
        assert_array_equal(own, of(comm.size - 1))

    def test_a_bounded_halo_gives_blocks_of_any_length_up_to_their_room(self):
        random = np.random.default_rng(5)  # Every rank draws all blocks.
        for turn, dtype in enumerate(["f8", "i2", "c16", ">i4"] * 5):
            blocks = [(*map(int, random.integers(comm.size, size=2)), int(random.integers(2)),
                       random.integers(100, size=random.choice([0, 1, 50, 9000])).astype(dtype)) for _ in range(9)]
            mine = [(source, tag, data) for source, to, tag, data in blocks if to == comm.rank]
            rooms = [np.full(data.size + turn % 3 * 7, -1, dtype) for *_, data in mine]
            sends = [(to, data, tag) for source, to, tag, data in blocks if source == comm.rank]
            receives = [(None, None), *((source, room, tag) for (source, tag, _), room in zip(mine, rooms))]
            sizes = comm.halo_bounded(sends, receives) if turn % 2 else comm.ihalo_bounded(sends, receives).wait_local()
            self.assertEqual(sizes, [0, *(data.size for *_, data in mine)])
            for (*_, data), room in zip(mine, rooms):
                assert_array_equal(room, [*data, *[-1] * (room.size - data.size)])

    def test_a_bounded_halo_spares_other_fields_and_fails_on_too_much_or_another_dtype(self):
        atoms, given = np.full(3, 7, "i4,f8"), np.zeros(1, "i4,f8")
        self.assertEqual(comm.halo_bounded([(comm.rank, given[["f1"]])], [(comm.rank, atoms[["f1"]])]), [1])
        self.assertEqual(atoms.tolist(), [(7, 0), (7, 7), (7, 7)])
        for block in np.ones(3), np.ones(1, "i8"):
            with comm.dup() as doomed, self.assertRaises(latecomer.Error) as caught:
                doomed.halo_bounded([(0, block)] * (comm.rank == comm.size - 1),
                                    [(comm.size - 1, np.zeros(2))] * (comm.rank == 0))
            self.assertEqual(caught.exception.cause, "mismatch")

    def test_split_dup_and_placement(self):
        part = comm.split(-1 if comm.rank == 0 else 7, key=-comm.rank)
        self.assertEqual(part is None, comm.rank == 0)
        if part:
            with part, part.dup() as copy:
                assert_array_equal(copy.allgather(comm.rank), RANKS[:0:-1])
            self.assertRaisesRegex(latecomer.Error, "freed", part.barrier)
        assert_array_equal(comm.allgather(comm.node(comm.rank)), [comm.node(rank) for rank in RANKS])
        assert_array_equal([comm.job_rank(rank) for rank in RANKS], RANKS)
        self.assertEqual(comm.host(0), os.uname().nodename)
        self.assertRaises(ValueError, comm.host, comm.size)


class Fields(unittest.TestCase):
    """A view of some fields has the others as its padding."""

    PAIR = latecomer.indexed("f8")
    WHOLE = np.dtype([("value", "f8"), ("index", "i4"), ("other", "i4")])

    def test_the_others_are_left_alone(self):
        own = np.zeros(comm.size, self.PAIR)
        own["value"] = own["index"] = 5
        for make, call in itertools.product(
                (np.empty, comm.empty, lambda count, dtype: np.frombuffer(bytearray(16 * count), dtype)),
                (lambda out: comm.broadcast(out) if comm.rank else np.copyto(out, comm.broadcast(own)),
                 lambda out: comm.allgather(own[:1], out=out),
                 lambda out: comm.allreduce(own, "minloc", out=out),
                 lambda out: [comm.reduce(own, "minloc", root=root, out=out) for root in RANKS],
                 lambda out: comm.reduce_scatter(np.repeat(own, comm.size), "maxloc", out=out),
                 lambda out: comm.halo([((comm.rank + 1) % comm.size, own)],
                                       [((comm.rank - 1) % comm.size, out), (-1, out)]))):
            whole = make(comm.size, self.WHOLE)
            whole[:] = 1, 2, 3
            call(whole[["value", "index"]])
            self.assertEqual(whole.tolist(), [(5, 5, 3)] * comm.size)

    def test_a_bounded_halo_writes_only_what_has_come(self):
        whole = np.full(8, 5 * (comm.rank == comm.size - 1), self.WHOLE)
        with self.rank_0_first():
            requests = [comm.ibroadcast(whole, comm.size - 1),
                        comm.ihalo_bounded([(comm.rank, np.full(2, 9, self.WHOLE)[["value"]])],
                                           [(comm.rank, whole.reshape(2, 4)[["value"]])])]
        self.assertEqual(latecomer.wait_all(requests)[1], [2])
        self.assertEqual(whole.tolist(), [(9, 5, 5)] * 2 + [(5, 5, 5)] * 6)

    def test_rooms_of_a_halo_may_overlap_only_in_different_fields(self):
        def exchange(halo, *rooms):
            halo([(comm.rank, np.ones_like(room)) for room in rooms], [(comm.rank, room) for room in rooms])

        for halo in comm.halo, comm.halo_bounded:
            whole = np.zeros(4, self.WHOLE)
            for other in whole[["value"]][2:], whole[2:], whole.view("u1")[-16:-15]:
                self.assertRaisesRegex(latecomer.ArgumentError, "overlap", exchange, halo, whole[["value"]], other)
            exchange(halo, whole[["value"]], whole[["index"]], whole.view("i4")[3:4])
            self.assertEqual(whole.tolist(), [(1, 1, 1)] + [(1, 1, 0)] * 3)

    def test_an_input_may_overlap_the_output_as_a_plain_one_may(self):
        def outcome(call, array):
            try:
                return call(array)[["value", "index"]].tolist()
            except latecomer.ArgumentError as error:
                return "not in place" in str(error)

        size, own = comm.size, 2 * comm.rank
        for shift in 0, 1:
            for call in (lambda x: comm.allreduce(x[:2], "minloc", out=x[shift:][:2]),
                         lambda x: comm.allgather(x[own + shift:][:2], out=x[:2 * size]),
                         lambda x: comm.allgatherv(x[own + shift:][:2], [2] * size, out=x[:2 * size]),
                         lambda x: comm.reduce_scatter(x[:2 * size], "minloc", out=x[own + shift:][:2]),
                         lambda x: comm.reduce_scatter(x[:2 * size], "minloc", out=x[shift:][:2])):
                plain, fields = np.ones(2 * size + 1, self.PAIR), np.ones(2 * size + 1, self.WHOLE)[["value", "index"]]
                self.assertEqual(outcome(call, fields), outcome(call, plain))

    def test_a_library_buffer_has_the_axes_of_its_dtype(self):
        self.assertEqual(comm.empty(2, "(2,)f8").shape, (2, 2))

    def test_they_are_written_in_the_order_of_the_calls(self):
        whole = np.zeros(comm.size, self.WHOLE)
        comm.iallgather(np.ones(1, self.PAIR), out=whole[["value", "index"]])
        self.assertRaisesRegex(latecomer.ArgumentError, "open request", comm.allgather, whole)
        comm.barrier()
        self.assertEqual(comm.allgather(whole)[0].tolist(), [(1, 1, 0)] * comm.size)

    def test_they_are_written_once_a_later_request_is_ready(self):
        whole, own = np.zeros(100, self.WHOLE), np.zeros(100, self.PAIR)
        own["value"] = 7
        halo = comm.ihalo([(comm.rank, own)], [(comm.rank, whole[["value", "index"]])])
        with mock.patch.object(halo, "_settle"):  # As when it is ready, but not yet agreed.
            comm.ibarrier().wait_local()
        assert_array_equal(whole["value"], 7)
        halo.wait()

    def test_they_do_not_overwrite_the_input_of_another_communicator(self):
        whole = comm.empty(10_000, self.WHOLE)
        whole[:] = 0
        with self.rank_0_first() as is_early:
            total = comm.iallreduce(whole.view("i8"))
            if is_early:
                self.assertRaisesRegex(latecomer.ArgumentError, "another communicator", self.alone.allreduce,
                                       np.ones(10_000, self.PAIR), "minloc", out=whole[["value", "index"]])
        assert_array_equal(total.wait(), 0)

    def test_a_request_that_has_failed_lets_go_of_them(self):
        whole = np.zeros(comm.size, self.WHOLE)
        with comm.dup() as doomed:
            doomed.abort()
            self.assertRaises(latecomer.Error, doomed.barrier)
            doomed.iallgather(np.ones(1, self.PAIR), out=whole[["value", "index"]])
            comm.allgather(np.ones(1, self.PAIR), out=whole[["value", "index"]])
        self.assertEqual(whole.tolist(), [(1, 1, 0)] * comm.size)

    def test_a_broadcast_returns_the_view_that_it_was_given(self):
        view = np.ones(3, self.WHOLE)[["value", "index"]]
        self.assertIs(comm.broadcast(view), view)

    def test_the_others_may_change_while_they_are_sent(self):
        whole = np.ones(600_000, self.WHOLE)
        with self.rank_0_first():
            least = comm.iallreduce(whole[["value", "index"]], "minloc")
            whole["other"] += 1
        assert_array_equal(least.wait()["value"], 1)

    def test_in_a_halo_too_behind_a_request_that_writes_another_block(self):
        whole, written, rooms = np.ones(1000, self.WHOLE), np.ones(1000), (np.zeros(1000, self.PAIR), np.zeros(1000))
        with self.rank_0_first():
            comm.iallreduce(written, out=written)
            halo = comm.ihalo([(comm.rank, whole[["value", "index"]]), (comm.rank, written)],
                              [(comm.rank, room) for room in rooms])
            whole["other"] += 1
        halo.wait()
        self.assertEqual((rooms[0][-1].tolist(), rooms[1][-1]), ((1, 1), comm.size))

    def test_a_whole_library_buffer_has_none_in_its_padding(self):
        pairs = comm.empty(3, self.PAIR)
        pairs[:] = comm.rank
        with self.rank_0_first():
            requests = [comm.iallreduce(pairs, op, out=pairs) for op in ("maxloc", "minloc")]
        assert_array_equal(latecomer.wait_all(requests)[1]["value"], comm.size - 1)

    @contextlib.contextmanager
    def rank_0_first(self):
        """Yields whether this rank's requests cannot end within the block."""
        with comm.dup() as gate, comm.split(comm.rank) as self.alone:
            comm.rank == 0 or gate.barrier()
            yield comm.rank == 0 and comm.size > 1
            comm.rank == 0 and gate.barrier()


@unittest.skipIf(comm.size == 1, "takes two")
class Types(unittest.TestCase):
    ALIKE_IN_SIZE = [("f8", "i8"), ("i4", "u4"), ("<f8", ">f8"), ("i2", "u2"), ("?", "u1"), ("c8", "f8"),
                     ("M8[s]", "M8[ms]"), ("S4", "U1"), ("f4,i4", "i4,f4"), ("<i2,u1", ">i2,u1"),
                     ([("x", "f4"), ("y", "f4")], [("y", "f4"), ("x", "f4")]),
                     ([("f322717", "f4")], [("f582092", "f4")])]  # Their hashes begin with the same three tags.

    def assert_mismatch(self, call, own):
        with comm.dup() as doomed, self.assertRaises(latecomer.Error, msg=own.dtype) as caught:
            call(doomed, own)
        self.assertEqual((caught.exception.cause, caught.exception.sequence), ("mismatch", 1))

    def test_that_differ_are_a_mismatch_on_every_rank(self):
        def shift(doomed, own):
            doomed.halo([((comm.rank + 1) % comm.size, own)], [((comm.rank - 1) % comm.size, own.copy())])

        for dtypes in self.ALIKE_IN_SIZE:
            for call in latecomer.Communicator.broadcast, latecomer.Communicator.allgather, shift:
                self.assert_mismatch(call, np.zeros(3, dtypes[comm.rank == comm.size - 1]))
        for arrays in (np.ones(2), np.ones(1, complex)), (np.ones(2, "u1"), np.ones(2, bool)):
            op = "sum" if arrays[0].dtype == float else "max"
            self.assert_mismatch(lambda doomed, own: doomed.allreduce(own, op), arrays[comm.rank == 0])

    def test_those_that_other_packages_add_have_names_of_their_own(self):
        added = [mock.Mock(num=256 + index, subdtype=None, names=None, kind="V", str="<V1") for index in range(2)]
        added[0].name, added[1].name = "float8_e4m3fn", "float8_e4m3fnuz"  # As ml_dtypes has them.
        self.assertEqual(len(set(map(latecomer._arrays.name_of, [*added, np.dtype("V1")]))), 3)

    def test_rows_that_differ_are_a_mismatch_though_the_elements_add_up(self):
        own = np.zeros((2 * comm.size, 3) if comm.rank else (3 * comm.size, 2))
        counts = [len(own) // comm.size] * comm.size
        self.assert_mismatch(lambda doomed, own: doomed.alltoallv(own, counts, counts), own)
        for root in 0, 1:
            self.assert_mismatch(lambda doomed, own: doomed.gatherv(own, [len(own)] * comm.size, root), own)

    def test_but_a_rank_without_rows_needs_no_shape(self):
        counts = [int(rank != 1) for rank in RANKS]
        rows = comm.gatherv(np.array([[comm.rank, 0.5]] * counts[comm.rank]), counts)
        self.assertEqual(comm.rank or rows.tolist(), comm.rank or [[rank, 0.5] for rank in RANKS if rank != 1])

    def test_the_two_forms_of_halo_match_with_empty_blocks_too(self):
        right, left = (comm.rank + 1) % comm.size, (comm.rank - 1) % comm.size
        for count in 2, 0:
            (comm.halo_bounded if comm.rank % 2 else comm.halo)(
                [(right, np.ones(count, "f4"))], [(left, room := np.zeros(count, "f4"))])
            self.assertEqual(room.tolist(), [1] * count)

    def test_that_are_equal_match_however_they_were_spelled(self):
        spelled_out = {"names": ["f0", "f1"], "formats": ["f8", "u1"], "offsets": [0, 8], "itemsize": 16}
        for dtypes in ("l", "q"), (np.dtype("f8,u1", align=True), spelled_out), (">i2", ">h"):
            own = np.ones(3, dtypes[comm.rank == 0])
            assert_array_equal(comm.allgather(own), [own] * comm.size)

    def test_are_compared_in_a_halo_list_too_long_for_the_programs_own_tags(self):
        own, theirs = np.full(1, comm.rank, "i4"), np.empty(1, "i4")
        skipped = [(-1, own)] * (2**17 if comm.rank == 0 else 0)
        comm.halo([((comm.rank + 1) % comm.size, own), *skipped], [((comm.rank - 1) % comm.size, theirs)])
        self.assertEqual(theirs, (comm.rank - 1) % comm.size)

    def test_comparing_them_counts_as_no_collective(self):
        with comm.dup() as doomed, self.assertRaises(latecomer.Error) as caught:
            doomed.allreduce(True)
            doomed.dup().free()
            doomed.allgather(np.ones(1, ">i2"))
            requests = [doomed.iallgather(np.ones(1 + (comm.rank == 0) * extra, ">i2")) for extra in (1, 0)]
            requests[-1].wait()
        self.assertEqual(caught.exception.sequence, 4)


class UsualCalls(unittest.TestCase):
    """Those of python/quick.cpp. With ctypes out of order, a call that leaves them fails."""

    def setUp(self):
        if not hasattr(latecomer._usual, "_quick"):
            self.skipTest("it was built without Python's headers")
        self.earlier = set(comm._handle._requests)
        self.enterContext(mock.patch.object(latecomer._communicator, "lib", None))

    def test_are_right_also_if_a_rank_comes_after_the_first_turn(self):
        left, right = (comm.rank - 1) % comm.size, (comm.rank + 1) % comm.size
        for late_s in 0, 0.15:
            def late(array, late_s=late_s):
                time.sleep(late_s * (comm.rank == 0))
                return array

            assert_array_equal(comm.allreduce(late(np.full((2, 3), comm.rank, "i2"))), np.full((2, 3), RANK_SUM))
            total = comm.allreduce(late(comm.rank + 0.5), "max")
            self.assertEqual((type(total), total), (np.float64, comm.size - 0.5))
            data = np.full(5, comm.rank, "f4")
            self.assertIs(comm.broadcast(late(data), comm.size - 1), data)
            assert_array_equal(data, comm.size - 1)
            ghosts, sums = np.zeros((2, 4)), np.zeros(4)
            comm.halo([(right, late(np.full(4, comm.rank + 1.0))), (None, None)], [(left, ghosts[0], 0)])
            requests = [comm.ihalo([(right, late(ghosts[0]), 3)], [(left, ghosts[1], 3)]),
                        comm.iallreduce(ghosts[0], out=sums)]
            self.assertIs(requests[1].wait(), sums)
            self.assertIsNone(requests[0].wait())
            assert_array_equal(ghosts.T, [[left + 1, (left - 1) % comm.size + 1]] * 4)
            assert_array_equal(sums, RANK_SUM + comm.size)
            comm.barrier()
            self.assertFalse(comm._handle._users or set(comm._handle._requests) - self.earlier)

    def test_keep_no_array(self):
        arrays = np.ones(3), np.ones(3)
        before = list(map(sys.getrefcount, arrays))
        comm.allreduce(arrays[0], out=arrays[1])
        comm.iallreduce(arrays[0], out=arrays[1]).wait()
        comm.halo([(comm.rank, arrays[0])], [(comm.rank, arrays[1])])
        self.assertEqual(list(map(sys.getrefcount, arrays)), before)


class Requests(unittest.TestCase):
    def test_keep_their_temporary_inputs_alive(self):
        requests = [comm.iallreduce(np.full(600_000, i + comm.rank, float)) for i in range(6)]
        while not requests[0].test():
            time.sleep(0.001)
        for i, total in enumerate(latecomer.wait_all(requests)):
            assert_array_equal(total, i * comm.size + RANK_SUM)
        self.assertIs(requests[0].wait(), requests[0].wait())

    def test_that_are_dropped_do_not_pile_up(self):
        first = np.ones(10)
        comm.iallreduce(first)
        first = weakref.ref(first)
        self.assertIsNotNone(first())
        comm.barrier()
        for _ in range(100):
            comm.ibarrier()
        self.assertIsNone(first())

    def test_are_not_disturbed_by_another_thread_that_agrees(self):
        def agree_and_start(*arguments, start=latecomer._native.lib.lc_iallreduce):
            other = threading.Thread(target=comm.agree)
            other.start()
            other.join()
            return start(*arguments)

        with mock.patch.object(latecomer._native.lib, "lc_iallreduce", agree_and_start):
            self.assertEqual(comm.allreduce(1), comm.size)

    def test_keep_their_outcome_whenever_a_signal_handler_raises_or_waits(self):
        """A handler may run wherever a profiler would, so one plays it at each such place in turn."""
        def interrupt():
            raise KeyboardInterrupt

        def play(handler, place):
            request, places = comm.iallreduce_shared(np.full(9, place)), itertools.count()
            comm.barrier()
            try:
                sys.setprofile(lambda _, event, __: event in ("call", "c_return") and next(places) == place
                               and handler())
                request.wait()
            except KeyboardInterrupt:
                pass
            sys.setprofile(None)
            return request.wait()

        for handler in interrupt, comm.agree:
            for place, total in enumerate([play(handler, place) for place in range(50)]):
                assert_array_equal(total, place * comm.size)

    def test_raise_their_failure_at_every_wait(self):
        with comm.dup() as doomed:
            doomed.barrier()
            comm.barrier()
            if comm.rank == 0:
                doomed.abort()
            request = doomed.iallreduce(np.ones(3))
            for _ in range(2):
                with self.assertRaises(latecomer.Error) as caught:
                    request.wait()
                self.assertEqual((caught.exception.cause, caught.exception.sequence), ("aborted", 2))

    def test_other_threads_run_while_one_waits(self):
        """The barrier on `side` ends only after rank 0's main thread has made ten more calls."""
        with comm.dup() as side:
            waiter = threading.Thread(target=side.barrier)
            if comm.rank == 0:
                waiter.start()
            for _ in range(10):
                time.sleep(0.005)
                comm.barrier()
            if comm.rank != 0:
                waiter.start()
            waiter.join()


class LibraryMemory(unittest.TestCase):
    def test_a_shared_result_is_exact_and_read_only(self):
        own = comm.empty(EXACT.shape)
        own[:] = wide(comm.rank)
        total = comm.allreduce_shared(own)
        assert_array_equal(total, EXACT, strict=True)
        self.assertRaises(ValueError, total.fill, 0)
        self.assertRaises(ValueError, total.setflags, write=True)

    def test_memory_goes_back_with_its_last_view(self):
        def shared():
            total = comm.allreduce_shared(np.ones(100_000))
            comm.barrier()
            return total

        for make in shared, lambda: comm.empty(100_000):
            kept = [make()[1:] for _ in range(20)]
            self.assertEqual(len({view.ctypes.data for view in kept}), 20)
            del kept
            self.assertLess(len({make().ctypes.data for _ in range(200)}), 100)

    def test_arrays_outlive_their_communicator_even_if_only_one_rank_keeps_them(self):
        with comm.dup() as brief:
            own = brief.empty(100_000)
            own[:] = comm.rank
            total = brief.allreduce_shared(own)
            if comm.rank != 0:
                del total
        gc.collect()
        assert_array_equal(comm.allreduce(own), RANK_SUM)
        if comm.rank == 0:
            assert_array_equal(total, RANK_SUM)

    def test_a_communicator_is_really_freed_otherwise(self):
        own = comm.empty(100_000)
        before = len(os.listdir("/proc/self/fd"))
        for _ in range(40):
            with comm.dup() as brief:
                brief.allreduce_shared(own)
        self.assertLess(len(os.listdir("/proc/self/fd")), before + 30)


class LocalCompletion(unittest.TestCase):
    def test_a_ready_result_is_the_one_that_is_confirmed(self):
        own = np.full(100_000, comm.rank + 1.0)
        for start in comm.iallreduce, comm.iallreduce_shared:
            request = start(own)
            total = request.wait_local()
            self.assertTrue((total == comm.size * (comm.size + 1) / 2).all())
            self.assertTrue(request.test_local())
            comm.agree()
            self.assertIs(request.wait(), total)
            self.assertIs(request.wait_local(), total)

    @unittest.skipIf(comm.size == 1, "takes two")
    def test_a_ready_request_can_still_fail(self):
        with comm.dup() as doomed:
            if comm.rank == 0:
                request, barrier = doomed.ibroadcast(7, root=0), doomed.ibarrier()
                self.assertEqual(request.wait_local(), 7)
                self.assertFalse(barrier.test_local())
            comm.barrier()
            if comm.rank == 0:
                doomed.abort()
                for call in barrier.wait_local, doomed.agree, request.wait:
                    self.assertRaisesRegex(latecomer.Error, "abort", call)
            comm.barrier()
            self.assertRaises(latecomer.Error, doomed.barrier)


class Arguments(unittest.TestCase):
    def test_a_mistake_is_named_and_the_communicator_goes_on(self):
        good = np.ones((4, 4))
        for text, call in [
            ("dtype >i2", lambda: comm.allreduce(good.astype(">i2"))),
            ("complex numbers", lambda: comm.allreduce(good.astype(complex), "max")),
            ("native byte order", lambda: comm.allreduce(good.astype(">f8"))),
            ("C-contiguous", lambda: comm.allreduce(good[:, ::2])),
            ("C-contiguous", lambda: comm.allreduce(good, out=good.copy().T)),
            ("masked", lambda: comm.allreduce(np.ma.array(good))),
            ("Python objects", lambda: comm.allgather({})),
            ("dtype float32, but", lambda: comm.allreduce(good, out=good.astype("f4"))),
            (r"shape \(3,\), but", lambda: comm.allgather(good, out=np.ones(3))),
            ("not list", lambda: comm.allreduce(good, out=[0.0] * 16)),
            ("read-only", lambda: comm.halo([], [(0, np.frombuffer(b"12345678"))])),
            ("one of sum, min", lambda: comm.allreduce(good, "mean")),
            ("equal blocks", lambda: comm.reduce_scatter(1.0)),
            ("not a dict", lambda: comm.allgatherv(np.ones(2), dict.fromkeys(RANKS, 2))),
            ("not a set", lambda: comm.alltoallv(np.ones(RANK_SUM), set(RANKS), [comm.rank] * comm.size)),
            ("out of range", lambda: comm.broadcast(good, root=2**32)),
            ("the root is 99", lambda: comm.reduce(good, root=99)),
            ("not defined on", lambda: comm.allreduce(good, "bit_or")),
        ]:
            self.assertRaisesRegex(latecomer.ArgumentError, text, call)
            self.assertEqual(comm.allreduce(1), comm.size)

    @unittest.skipIf(comm.size == 1, "takes two")
    def test_a_rank_cannot_skip_a_collective_by_getting_it_wrong(self):
        with comm.dup() as doomed:
            if comm.rank == 0:
                self.assertRaises(TypeError, doomed.allreduce, np.ones(1, ">i2"))
            with self.assertRaises(latecomer.Error) as caught:
                doomed.allreduce(1.0)
        self.assertEqual((caught.exception.cause, caught.exception.agreed), ("mismatch", True))

    def test_the_enumerations_are_the_headers(self):
        header = (Path(__file__).parents[2] / "include/latecomer/latecomer.h").read_text()
        native = latecomer._native
        for enum, names in [("status", native.STATUSES), ("cause", ("none", *native.CAUSES[1:])),
                            ("type", native.TYPES), ("op", typing.get_args(latecomer.Op))]:
            body = re.search(rf"enum lc_{enum} {{(.*?)}} lc_{enum};", header, re.S)[1]
            found = re.findall(r"^  LC_(?:ERR_|CAUSE_)?(\w+)", body, re.M)
            self.assertEqual(tuple(name.lower() for name in found), names)


if __name__ == "__main__":
    unittest.main(failfast=True)
