# Local completion: who decides that a rank is ready

**Decision.** A program may take its result before the agreement and confirm it later. Each rank judges its own readiness, which is never called success.

## The problem

Success needs every node to hold the result, so an agreed step ends at the slowest node and then waits for the commit. A fixed schedule lets each
node go on when it has its own. On the modelled Karsvik step that difference was 117 us, more than following arrivals gains. So a program that can
roll back may now take its value first and confirm it later ([the contract](../docs/guarantees.md#local-completion)). What that costs in speed is in
[background-work.md](background-work.md). This page is about being right.

## A number for the node, or a look by each rank

We planned one more number in the ledger, `ready`, which the participant would move as it moves `acked`. It is simple, but it cannot keep the
contract. A halo is ready when *this rank's* blocks have come, and a broadcast's root when the library has its input. A node's number would hold both
back for any late rank on the same node.

It also turned out to be unnecessary. A rank already copies pieces out as their `stored` flags appear, having checked that the slot was opened with
its own call. So each rank looks for itself (`Collector::has_output`): at the flags of the pieces that overlap its output, or at its own halo blocks, which it
finds in a local sender's table without waiting for the rest of the node. The agreement reads nothing new, so its model and its tests still cover every success.

What the ledger did get is the reverse: which operations some rank *awaits* locally. The engine wakes sleepers only for those. A rank marks only what
follows the last commit that it needs anyway, so in the MD step 48 halo blocks wake nobody.

## When is an input the caller's again?

Private inputs and halo blocks are copied at the call, so they always are. Only an allreduce reads a library buffer in place, and its result is the
proof: a piece cannot be complete before this node's input for it has been read. A shared result is the opposite case. The node may still be sending
from it, so a release before the confirmation is only noted.

## The trap: an error gives the input back too

We nearly missed this one. Rank A is given an error, rolls back, and overwrites its library buffer. Its node is still summing that buffer, or a paused
neighbour resumes in the middle of a fold. The sum travels to a node that has not heard of the failure, and a rank there becomes ready with garbage.
The agreed path never had this problem, because a frozen node cannot acknowledge and so nothing commits.

The ledger freezes before any rank of the node has an error. So whatever was read in place counts only if the ledger is *still* not frozen afterwards: the
participant drops sums that it is given once frozen, and a rank looks at the ledger after it has seen its pieces. Checking first and reading later is
wrong, and the model shows it.

A node's only rank has no fold. The transport sends its buffer as it lies, at a time that nobody controls. The options were:

1. **Always copy it.** We had that for half an hour ("runtime: local completion, in which a rank takes its exact output before the commit"). It makes
   programs that never use local completion pay a copy of the vector, 300 us for 4 MiB on the modelled core.
2. **Rely on the frame's checksum,** taken before the freeze. But RDMA cards send without one, and taking one costs as much as the copy.
3. **Mark such pieces,** and carry the mark through every sum to the result. That touches every schedule.
4. **Copy only once local completion is in use** (kept). The commit already tells every node whether the last rank's node waited locally. A window later
   the lone ranks begin to copy, and until then allreduces on such a communicator are ready only with their commit.

## Smaller choices

- `lc_test_local` returns `LC_PENDING`, and neither call ever returns `LC_OK`. So a program that checks for success in the usual way cannot mistake readiness for it.
- A request that was ready and is now known to have failed returns its error from `lc_wait_local` too. The sooner a program rolls back, the better.

## How it is tested, and what the tests missed at first

- `models/ready.pml` has two ranks that overwrite their inputs as soon as they may. It holds in 2.9 million states, and fails with each of six broken rules.
- `fault_sim --local` does the same with the real participant. In 5,000 seeds, 690 runs gave an error for a value that had been ready. We then planted
  the trap above, and 20,000 seeds did not catch it. Pausing the node that is to be fooled was not enough either: on resuming it reads the alarms before the
  data. It has to be paused *and* lose the alarms, like a suspended virtual machine. With that fault added, seed 3024 shows the wrong value.
- `fault_sim --straggler` adds a node that is sent the others' sums ahead, small ones too, and loses it as it becomes ready: 1,053 of 5,000 runs fail a ready value.
  A straggler that rounds one rank too soon is caught by seed 29.
- The real fault tests record each ready value and overwrite every buffer at once. A rank that skipped the last piece's flag was caught in the first job.
  Killing a rank just after it is ready hardly ever failed that call on loopback, since its node had reported by then. So two scenarios narrow the links
  and lose a regular straggler, which alone holds the result for many milliseconds.
- One rule has no test that fails without it: that a released shared result is kept until its confirmation. To break it, a vector of several operations must
  still be leaving the node when the next call's results land there, and we found no way to arrange that through the public interface.
