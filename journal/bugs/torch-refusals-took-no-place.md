# A call that PyTorch refused took no place in the order

**The fault.** One rank caught the error of `all_reduce(None)`, of a maximum of complex numbers or of a call under `vmap`, and went on. Its next sum was paired with the others' present one: 101 for steps of 1 and 100.
So it was after a call with fake tensors, and after a functional collective of meta tensors. None of these reaches a back end.

**The fix.** A guard round each way in: the functions of `torch.distributed`, its functional and differentiable collectives, the methods of groups and back ends, and the operators.
If a call raises, and the thread's count of calls that reached us has not moved, the guard makes a call that we refuse. The count makes nested guards take one place between them.

| Way to see the error | Outcome |
|---|---|
| Replace `dist.all_reduce` by a wrapper | Not built. It misses an earlier `from torch.distributed import all_reduce`, and Dynamo knows these functions by identity. |
| Hook the logger that PyTorch calls with each such exception | Not built. It is free, but cannot tell whether the call had reached us, and functional collectives have no logger. |
| `sys.monitoring` | Not built. It needs Python 3.12, and would hear of every exception in the process. |
| **Swap the function's code in place** | Identity and signature stay. Dynamo traces through to the old code. |

The methods' guard is a built-in function, because pybind11 takes a method in Python for an override, and a group written in Python would call itself for ever.

**Fake tensors are a trade-off.** A dry run on one rank and a step that one rank made with fake tensors by mistake are the same calls. We chose the error over the wrong sum, as for meta tensors.
Only under a tracer do they take no place. Two tests had one rank use a bare `FakeTensorMode`, and now use `make_fx`, `export` and `compile`. A tracer is known by the stack, since it has set its modes aside when a kernel runs.
One that we do not know gives a mismatch if one rank uses it alone.

**What went wrong.**
- A kernel written in Python cannot be wrapped by `get_kernel` and an override: it is looked up by operator and key, so ours called itself.
- Between two graphs, Dynamo compiled the guard's own frames, and failed in them. They are marked to be skipped.

**What is left.** A rank that never makes the call cannot be seen. [A function that fails to compile](torch-rejected-function.md) was mended later.
