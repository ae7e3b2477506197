"""Two ranks run this. A call that is not made is harmless on both, and a mismatch on one."""

import contextlib
import unittest
from datetime import timedelta

import torch
import torch.distributed as dist
import torch.distributed._functional_collectives as functional
import torch.distributed.nn.functional as differentiable
from torch._subclasses import FakeTensorMode
from torch.distributed import all_reduce as early_all_reduce
from torch.distributed._functional_collectives import reduce_scatter_single

# isort: split
import latecomer.torch

dist.init_process_group("latecomer", timeout=timedelta(seconds=120))
RANK = dist.get_rank()
SUM, MAX = dist.ReduceOp.SUM, dist.ReduceOp.MAX


def good():
    return torch.ones(2, 2)


def with_fakes(call):
    with FakeTensorMode():
        call(good())


def coalesce_two_kinds(group):
    with dist._coalescing_manager(group):
        dist.all_reduce(good(), group=group)
        dist.all_gather_single(torch.ones(4, 2), good(), group=group)


WITH_NONE = {1: "all_reduce all_reduce_coalesced broadcast reduce gather gather_single scatter broadcast_object_list "
                "scatter_object_list",
             2: "all_gather all_gather_single all_gather_into_tensor all_gather_coalesced all_to_all all_to_all_single "
                "reduce_scatter reduce_scatter_single reduce_scatter_tensor _reduce_scatter_base"}
REFUSED = {
    **{name: lambda group, name=name, count=count: getattr(dist, name)(*[None] * count, group=group)
       for count, names in WITH_NONE.items() for name in names.split()},
    "imported early": lambda group: early_all_reduce(None, SUM, group),
    "complex maximum": lambda group: dist.all_reduce(good().cfloat(), MAX, group),
    "vmap": lambda group: torch.vmap(lambda row: dist.all_reduce(row, group=group))(good()),
    "no tensor": lambda group: dist.all_reduce(group=group),
    "barrier": lambda group: dist.barrier(group, timeout="soon"),
    "no pickle": lambda group: dist.all_gather_object([None] * 2, lambda: 0, group),
    "by the back end": lambda group: dist.all_reduce(good().to(torch.float8_e5m2), group=group),
    "by PyTorch in the back end": lambda group: dist.all_to_all_single(good(), good(), [5, 5], [5, 5], group),
    "method": lambda group: group.allreduce("x"),
    "back end's method": lambda group: group._get_backend(torch.device("cpu")).broadcast("x"),
    "functional": lambda group: functional.all_reduce(good(), "most", group),
    "functional, imported early": lambda group: reduce_scatter_single(torch.ones(3), "sum", 0, group),
    "differentiable": lambda group: differentiable.all_reduce(None, group=group),
    "operator": lambda group: torch.ops._c10d_functional.all_reduce("x", "sum", group.group_name),
    "overload": lambda group: torch.ops._c10d_functional.all_reduce.default(good(), "most", group.group_name),
    "between graphs": lambda group: torch.compile(lambda x: dist.reduce([x + 1], 0, group=group),
                                                  backend="eager")(good()),
    "in a graph": lambda group: torch.compile(lambda x: dist.all_reduce([x + 1], group=group), backend="eager")(good()),
    "coalesced": coalesce_two_kinds,
}
SKIPPED = {
    "fake": lambda group: dist.all_reduce(FakeTensorMode().from_tensor(good()), group=group),
    "fake mode": lambda group: with_fakes(lambda x: dist.all_reduce(x, group=group)),
    "functional, fake mode": lambda group: with_fakes(lambda x: functional.all_reduce(x, "sum", group)),
    "functional, meta": lambda group: functional.all_reduce(good().to("meta"), "sum", group),
}


def new_group():
    return dist.new_group(pg_options={"point_to_point": False})


class Refusals(unittest.TestCase):
    def attempt(self, name, group):
        with self.assertRaises(Exception) if name in REFUSED else contextlib.nullcontext():
            (REFUSED | SKIPPED)[name](group)

    def assert_goes_on(self, group):
        dist.all_reduce(total := good() + RANK, group=group)
        self.assertEqual(total.tolist(), [[3, 3]] * 2)

    def test_on_one_rank_it_is_an_error_for_both(self):
        for name in REFUSED | SKIPPED:
            with self.subTest(name):
                group = new_group()
                if RANK == 0:
                    self.attempt(name, group)
                self.assertRaises(latecomer.Error, dist.all_reduce, good(), group=group)

    def test_each_takes_one_place_so_that_a_group_goes_on_if_both_ranks_have_any(self):
        for name in REFUSED | SKIPPED:
            with self.subTest(name):
                group = new_group()
                for others in name, "by the back end":
                    self.attempt(others if RANK else name, group)
                    self.assert_goes_on(group)

    def test_an_error_after_the_last_step_takes_no_place(self):
        with contextlib.nullcontext() if RANK else self.assertRaises(IndexError):
            dist.all_gather_object([None] * (1 + RANK), RANK)
        self.assert_goes_on(None)

    def test_other_groups_and_transfers_are_left_alone(self):
        gloo, of_the_other = dist.new_group(backend="gloo"), dist.new_group([1])
        if RANK == 0:
            for group in gloo, of_the_other:
                self.assertRaisesRegex(TypeError, "torch.Tensor", dist.all_reduce, None, SUM, group)
            self.assertRaises(TypeError, dist.send, None, 1)
        self.assert_goes_on(None)
        self.assert_goes_on(gloo)

    def test_a_group_in_python_may_inherit_a_method(self):
        class Own(dist.ProcessGroup):
            pass

        self.assertRaisesRegex(RuntimeError, "backend", Own(0, 1).allreduce, [good()])

    def test_with_no_known_group_it_counts_in_all(self):  # The last, since it fails the default group.
        group = new_group()
        for keywords in {"group": [group]}, {"grup": group}:
            self.assertRaises((TypeError, ValueError), dist.all_reduce, good(), **keywords)
            self.assert_goes_on(group)
        if RANK == 0:
            self.assertRaises(TypeError, dist.all_reduce, good(), grup=group)
        self.assertRaises(latecomer.Error, dist.all_reduce, good(), group=group)


if __name__ == "__main__":
    unittest.main(warnings="ignore")
