# Three things that only Gloo forgave

**Found by.** An independent tester (a model) of the clients.

| Showed | Cause | Fix |
|---|---|---|
| A functional `reduce_scatter` summed what the program had written after the call, from the ninth beside a late rank or beyond 8 MiB. | The library reads a queued call's input later. Gloo copies this one in the call. | An asynchronous `reduce_scatter` copies its input in its turn, which is within the call unless a callback holds it back. The functional form always does so in the call. |
| After `x.data = y`, an open sum of `x` wrote into freed memory, and an `irecv` into `y`. | We held the tensor, and not its memory. | We hold the storage, and take the view for a later copy in the call. |
| An `irecv`'s tensor was empty after the wait for a later one. | A message is unpacked in its own wait. | A wait also unpacks the earlier receives from that rank with that tag, which must have arrived. Any other still needs its wait, as PyTorch says. |

**Cost.** A copy for each asynchronous `reduce_scatter`.

**Test.** `Results` in `torch.Surroundings`.

**Later.** [No callback delays that copy any more](torch-input-behind-a-callback.md).
