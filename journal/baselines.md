# The fixed baselines

**Decision.** We compare with the textbook's fixed schedules, run on our own transport and pipelined, so that they are stronger than the textbook's. Tests check their message counts against closed forms.

**Later:** they [moved from the library to the tools](what-pays.md#the-baselines-left-the-library).

Every claim of ours is a comparison with these, so a weak one would flatter us. The counts below
are closed forms, and `tests/protocol/baselines_test.cpp` checks ours on the messages really sent.
w is the time that one vector takes on a link, P the number of nodes.

## One schedule, three itineraries
Seen from one piece on one node, all three algorithms are a list of partners to take from, give to
or swap with. Rabenseifner's reduce-scatter is a binomial tree for each piece, with the roots spread.
So there is one `FixedSchedule`, and each algorithm is a function of a dozen lines. It also makes
them stronger than the textbook's: pieces never wait for a round to end, and results flow down while
contributions flow up.

| time on the links | in rounds, as in textbooks | here, busiest link |
|---|---|---|
| binomial | 2 ceil(log2 P) w, one direction at a time | ceil(log2 P) w |
| doubling, P a power of two | log2 P w | the same, with the sums overlapped |
| doubling, other P | (floor(log2 P) + 2) w | at most floor(log2 P) w, from 4 nodes |
| halving, P a power of two | 2 (1 - 1/P) w | the same, given P pieces |
| halving, other P | nearly 4 w | under 2 w, given enough pieces |

## Node counts that are no power of two
The usual cure folds each extra node into a partner first, and sends it the result last. Pipelined,
that still puts 3 w on the partner's link, which at 1,000 nodes would have handed us a third for
nothing. Since pieces are independent, the two can instead take turns, by the piece's lowest bit.

## Fewer pieces than nodes
A message here is one piece, so halving 4 MiB all the way over 1,024 nodes would mean 2,046 messages
of 4 KiB from each. Instead halving stops at one piece, and the remaining rounds are recursive
doubling: with 32 pieces, 67 messages and 2.09 w. Continuing as a tree would cost the same on the
busiest link and five more hops. A vector of one piece is then plain recursive doubling, which is
what MPI libraries choose there too. The piece size is the knob to tune before a comparison.

## Order and urgency
These were reasoned, not measured. A butterfly node prepares first the pieces with the most hops to
go, so that its last send is one hop from home. Sums that are under way overtake fresh ones, and
results for leaves go last. Swaps are first come, first served: if later rounds overtook, the last
piece would make its log2 P hops alone on an idle link.

## Not reused: `PieceSums`
The grid's accumulator adds in order of arrival, which is harmless for exact sums. With plain ones
it gives different bits from run to run, and it cannot stop between rounds to send, as a swap must.

## Leaving before the sends have drained
A fixed schedule used to return only when its last payload had left the node. That made it weak exactly where a rank is always late: that rank's
node owes its row a whole vector of results, and its next step began only after them. MPI libraries buffer such sends, so now ours do too.

Pending sends point into the operation's result, its partials and its staged input. Copying them would have charged the baseline for a pass that it
does not need. Instead the ledger names the oldest operation that is still being sent, and the pools lend none of its blocks again. One case must
still wait: a node's only rank, whose input is read in place, when its first step is a swap. The result then proves nothing about that send.

## The agreed grid
`grid-agreed` is the fixed grid with exact sums and our commit, and with no early sums, stand-ins, delegates or search. Its distance from the fixed grid
is the price of the promises, and its distance from the library is what following arrivals is worth.
