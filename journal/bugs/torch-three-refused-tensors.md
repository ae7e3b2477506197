# Three kinds of tensor failed badly in PyTorch

**Found by** independent testers (models) of the PyTorch back end.

| How it showed | Cause | Fix |
|---|---|---|
| A broadcast into an expanded tensor succeeded on the root, and raised elsewhere. | Only the copy after the collective noticed. | It is refused at the call, which is a mismatch for the others. |
| `send`, and every collective that copies, refused `int4` and its like. | PyTorch cannot copy those types. | They are copied as bytes. |
| On a rank without a shard, `ShardedTensor.device` and `to` asked for CUDA. | PyTorch takes every back end but Gloo for one of GPUs. | A group that has only ours gives that package Gloo's name. |

**Test.** `Results` and `Kinds` in `torch.Surroundings`.

**Cost.** None known.
