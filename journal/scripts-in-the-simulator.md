# Scripts in the simulator

`latecomer sim --scripts short,long` plays the library's own `Player` and builders. All figures are modelled, and the costs of rows are a prototype's.

## A queue that nobody plays

Each rank has a queue of folds, and played the others' only once its own had run out. But the poster plays no rows, and the first rank has the halos. Every sum needs a fold
from such a queue on some node, so no sum could start before the folds had ended. At 8,192 ranks, two steps of seed 7101, in us:

| | `calm` | `one-late` |
|---|--:|--:|
| own queue first | 1,434 | 1,696 |
| and the poster plays rows too | 1,427 | 1,696 |
| all folds in one queue | 1,360 | 1,613 |
| **a queue that is two rounds behind is anybody's** | **1,358** | **1,614** |
| one round; none | 1,358; 1,359 | 1,616; 1,612 |

One queue has all players contend for one line, which the model does not charge. The chosen rule reads one more line for each fold, and leaves ranks that keep pace their own pieces.
It was not timed on real cores.
