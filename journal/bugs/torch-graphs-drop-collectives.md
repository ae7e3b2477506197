# On PyTorch 2, `wait_tensor` did not wait, and tracers dropped the collective

**Showed.** On 2.14, a rank got its own input, 6, where the sum is 16, with no error: after `wait_tensor` on an asynchronous `all_reduce` under
`allow_inflight_collective_as_graph_input_ctx`, and from a module that `make_fx` or `torch.jit.trace` had traced. Only 1.13 had been tested.

**Cause.** A `ProcessGroup` in Python goes round PyTorch's dispatcher, which is all that tracers see, and round the native methods that enter a work
in the registry that `wait_tensor` searches.

**Fix.** These are stopgaps. A native back end would need none of them.

- In that mode every output is registered, also `irecv`'s. A handle's own `wait` empties the registry again, or each blocking call would leak its tensor.
  A transfer can thus be waited for twice, which Gloo takes for a wait for a second message, so it remembers that it has ended.
- Under `make_fx`, `export` or fake tensors, four collectives call the functional operator that stands for them. The rest, and all under `jit.trace`, are refused.
  With real tensors a refusal takes the call's place in the order, so a rank that traces alone causes a mismatch. With fake ones it takes none.
- `torch.compile` is kept out of the group's methods. It had raised an internal error for seven of the fourteen calls that the test makes.
- A fake or wrapper tensor gives its offset as its address, which may be mapped. It is refused.

**Options that lost.** Refusing all tracing is shorter, but `make_fx` of `all_reduce` works on Gloo. `torch.compiler.disable` as a decorator
imports the compiler into every program.

**Not a bug.** Two marked tests had ranks issue different collectives of one shape from callbacks. That is wrong on any back end, so it became a rule of use,
and the tests went.

**Test.** `torch.Graphs`, on conda-forge's PyTorch.

**Cost.** Each collective asks PyTorch for its modes. That was not timed.
