# A functional collective missed an open call's result, or read its input late

**Found by** a review (by a model) of [what an earlier fix had left](torch-input-behind-a-callback.md).

**Showed.** A functional `all_reduce` of the tensor of an open `all_reduce` summed whatever was there. Called from C++, as by TorchScript, a functional `all_gather` gathered what the program wrote after the call. Gloo does both.

**Cause.** PyTorch copies such an input before a back end sees it. And only our wrapper in Python knew that a call was functional.

**Fix.** Each functional operator has a kernel of ours in front, which every caller passes (`native/functional.cpp`). It first waits for any open collective, of any group, that is to write the input.
The two functions that rearrange their input in Python wait likewise.

**Tests.** `Inputs` in `torch.Memory`.

**Cost.** Each functional call looks at the open collectives of every group.
