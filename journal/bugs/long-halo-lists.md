# A halo of very many blocks took minutes

**Showed.** 200,000 blocks took over 60 s.

**Cause.** After a stall the receiver asks for every missing block, and the sender searched its whole list for each. With local completion,
a receiver did the same in a local sender's list.

**Fix.** Both lists are sorted, and searched by bisection.

**Test.** `LongHaloLists.TakeSeconds`: 600,000 blocks for each rank take 2 s.

**Cost.** Each exchange sorts its sends. That was not measured.
