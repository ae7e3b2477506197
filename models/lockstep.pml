/* The inquiry of a large communicator (src/protocol/recovery/lockstep.hpp).

   The nodes form a line, so that its ends are NODES - 1 hops apart. Each learns its neighbours' steps
   at any time, or never, and may freeze at any time. Node 0 begins an inquiry at any time.
   Any rank may take its node's step, and be held up between seeing that it is due and counting it.

   Checked: if that ends, no node was frozen when it began. resume.pml needs no more of an inquiry.
   Each BUG_ switch breaks one rule, and must make the check fail. */

#ifndef NODES
#define NODES 3
#endif
#define HOPS (NODES - 1)

#ifdef BUG_ONE_STEP_FEWER
#define NEEDED (2 * HOPS)
#else
#define NEEDED (2 * HOPS + 1)
#endif
#define GOAL (NEEDED + 2)

byte steps[NODES];
bool frozen[NODES];
bool any_frozen;

#ifdef BUG_A_FROZEN_NODE_STEPS
#define may_step true
#else
#define may_step (!frozen[_pid])
#endif

active [NODES] proctype node() {
  byte left, right;   /* As last heard. */
  bool is_due;        /* As some rank has seen, of the present step. */
end:
  do
  :: d_step { _pid > 0 -> left = steps[_pid - 1] }
  :: d_step { _pid < HOPS -> right = steps[_pid + 1] }
  :: d_step { may_step && steps[_pid] < GOAL && (_pid == 0 || left >= steps[_pid]) &&
              (_pid == HOPS || right >= steps[_pid]) -> is_due = true }
  :: d_step { is_due -> steps[_pid]++; is_due = false }
  :: d_step { frozen[_pid] = true; any_frozen = true }
  od
}

active proctype inquiry() {
  byte clear_at_step;
  bool was_frozen;
  d_step { clear_at_step = steps[0] + NEEDED; was_frozen = any_frozen };
end:
  steps[0] >= clear_at_step;
  assert(!was_frozen)
}
