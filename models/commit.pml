/* Whatever recovery concludes agrees with the fast path (src/protocol/core/ledger.hpp, agreement.hpp and
   recovery/recovery_state.hpp). ballot.pml shows that at most one proposal becomes the verdict, so here
   any proposal that could be made is taken for it.

   NODES nodes, of which the first WITNESSES vote, run OPS operations, each of them small or bulk.
   A small result may be long, and a window holds one such at most.
   There are no messages: a fact that is true may be acted on by anyone, at any later time or never,
   which covers loss, delay, pauses, crashes and every partition. Nodes freeze without cause.

   Checked: no success beside a certain error, and every node that succeeds has the result, from its
   ledger, from the pieces it holds, or from the window of small results that recovery carries.
   Each BUG_ switch breaks one rule, and must make a check fail. */

#ifndef NODES
#define NODES 3
#endif
#ifndef WITNESSES
#define WITNESSES 2
#endif
#ifndef OPS
#define OPS 3
#endif
#ifndef WINDOW
#define WINDOW 2
#endif

#define is_bulk(k) ((bulk >> (k) - 1) & 1)
#define longs(after, upto) (lengthy >> (after) & (1 << (upto) - (after)) - 1)
#define one_long_at_most(after, upto) ((longs(after, upto) & longs(after, upto) - 1) == 0)
#define reach(a, n, k) (a[0] >= k && (n < 2 || a[1] >= k) && (n < 3 || a[2] >= k) && \
                        (n < 4 || a[3] >= k))

byte bulk, lengthy;   /* A bit for each operation. */
byte pieces[4];    /* The node holds the results of the bulk operations up to here. */
byte acked[4], voted[4], committed[4];
bool frozen[4], left[4];
byte last_success, first_failure = OPS + 1;   /* Over all that any rank could have returned. */
hidden byte i, k, carried;

inline succeed(upto) {
  assert(upto < first_failure);
  last_success = (upto > last_success -> upto : last_success)
}

inline fail_after(last) {
  assert(last >= last_success);
  first_failure = (last + 1 < first_failure -> last + 1 : first_failure)
}

/* Any rank may be given an outcome that succeeds up to `upto`. The results that come with it end at
   the highest vote or commit that its knowledge has met, at worst the highest there is. */
inline succeed_by_outcome(upto) {
  succeed(upto);
  carried = 0;
  for (i : 0 .. NODES - 1) {
    carried = (voted[i] > carried -> voted[i] : carried)
  }
  for (i : 0 .. NODES - 1) {
    for (k : committed[i] + 1 .. upto) {
      assert((is_bulk(k) -> pieces[i] >= k :
              k + WINDOW > carried && one_long_at_most(k - 1, carried)))
    }
  }
}

#ifdef BUG_ACK_WITHOUT_RESULT
#define holds_next true
#else
#define holds_next (!is_bulk(acked[me] + 1) || pieces[me] > acked[me])
#endif
#ifdef BUG_NO_WINDOW
#define window_open true
#else
#define window_open (acked[me] < committed[me] + WINDOW && result_fits)
#endif
#ifdef BUG_TWO_LONG_RESULTS_IN_A_WINDOW
#define result_fits true
#else
#define result_fits one_long_at_most(committed[me], acked[me] + 1)
#endif
#ifdef BUG_COMMIT_ON_ONE_VOTE
#define VOTES 1
#else
#define VOTES WITNESSES
#endif
#define may_ack (!frozen[me] && !left[me] && acked[me] < OPS && holds_next && window_open)
#define may_vote (me < WITNESSES && !frozen[me] && reach(acked, NODES, voted[me] + 1))

proctype engine(byte me) {
end:
  do
  :: d_step { acked[me] < OPS && is_bulk(acked[me] + 1) && pieces[me] <= acked[me] ->
              pieces[me] = acked[me] + 1 }
#ifdef BUG_ACK_IN_TWO_STEPS
  :: may_ack -> acked[me]++
#else
  :: d_step { may_ack -> acked[me]++ }
#endif
#ifdef BUG_VOTE_IN_TWO_STEPS
  :: may_vote -> voted[me]++
#else
  :: d_step { may_vote -> voted[me]++ }
#endif
  /* Frozen or not. */
  :: d_step { reach(voted, VOTES, committed[me] + 1) -> committed[me]++; succeed(committed[me]) }
  od
}

#ifdef BUG_VOTE_OF_UNFROZEN_WITNESS
#define vote_is_final true
#else
#define vote_is_final frozen[me]
#endif
#ifdef BUG_GOODBYE_WITH_CALLS_IN_FLIGHT
#define is_idle true
#else
#define is_idle (acked[me] == committed[me])
#endif
#ifdef BUG_CEILING_AS_VERDICT
#define ceiling_is_committed true
#else
#define ceiling_is_committed (committed[0] == acked[me] || committed[1] == acked[me] || \
                              committed[NODES - 1] == acked[me])
#endif

bool decided;

proctype control(byte me) {
end:
  do
  :: d_step { !frozen[me] -> frozen[me] = true }
  /* Without a quorum: a commit and a ceiling settle what they can, and the rest is in doubt. */
  :: d_step { frozen[me] -> succeed_by_outcome(committed[me]); fail_after(acked[me]) }
  /* The two ways in which the facts give a last success. */
  :: d_step { !decided && me < WITNESSES && vote_is_final ->
              decided = true; succeed_by_outcome(voted[me]); fail_after(voted[me]) }
  :: d_step { !decided && frozen[me] && ceiling_is_committed ->
              decided = true; succeed_by_outcome(acked[me]); fail_after(acked[me]) }
  /* A rank leaves, and its goodbye says that nothing follows the last commit. */
  :: d_step { !left[me] && is_idle ->
              left[me] = true; succeed_by_outcome(committed[me]); fail_after(committed[me]) }
  od
}

init {
  byte node;
  atomic {
    do
    :: bulk < (1 << OPS) - 1 -> bulk++
    :: break
    od;
    do
    :: lengthy < (1 << OPS) - 1 -> lengthy++
    :: break
    od;
    lengthy = lengthy & ~bulk;
    for (node : 0 .. NODES - 1) { run engine(node); run control(node) }
  }
}
