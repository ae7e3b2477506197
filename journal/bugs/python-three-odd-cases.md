# A dtype with a shape, a sparse scalar, and a handler in inference mode

**Found by.** An independent tester (a model) of the clients.

| Showed | Cause | Fix |
|---|---|---|
| `comm.empty(2, "(2,)f8")` had the shape (2,). | The dtype's axes were broadcast into the shape. | They follow it, as in NumPy. |
| A sparse tensor of no dimensions was refused. | `unique` takes no empty indices. | All its entries are the same one. |
| A signal's handler ran in inference mode during a sparse sum. | That sum waits within the mode in which calls are planned. | Its waits leave the mode. |

**Test.** `Fields` in `python.Jobs`, and `Results` in `torch.Surroundings`.

**Cost.** None is known. Nothing was timed.
