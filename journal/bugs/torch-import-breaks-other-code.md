# The import broke two things on other back ends

**Found by.** An independent tester (a model) of the PyTorch back end and the Python package.

**Showed.** `_new_process_group_helper(group_name=)`, and `_coalescing_manager` under `fullgraph=True`.

**Cause.** One wrapper had renamed the parameters, and the other made a plain function of a generator.

**Fix.** Both keep the form of what they wrap. A second world of ours is also no longer taken for a part of the first.

**Test.** `OtherBackEnds` in `torch.Surroundings`.

**Cost.** None is known. Nothing was timed.
