/* Stepping out (src/script/stepping_out.hpp), for one piece of two rows of SIZE nodes.

   Node 0 is the root, and node SIZE owns the piece in the other row. The node after each is its stand-in.
   A sum is the set of nodes that it counts. Any node may lag, and steps out if it is allowed to. The
   other pieces appear only as the addends that show who is in. A message may be taken at any time after
   it has left, and a second copy finds its row done. rows.pml has the claims.

   That delay also stands for a player that is paused before it sends. A node that has ended takes nothing more.

   Checked: a row has at most one node that is out; no sum counts a node twice; every result counts all;
   no message is being taken when its node ends; and all nodes end. Each BUG_ must make a check fail. */

#ifndef SIZE
#define SIZE 2
#endif
#define NODES (2 * SIZE)
#define ALL ((1 << NODES) - 1)
#define NOBODY 255
#define bit(n) (1 << (n))
#define first_of(s) ((s) & 1 -> 0 : ((s) & 2 -> 1 : ((s) & 4 -> 2 : ((s) & 8 -> 3 : ((s) & 16 -> 4 : 5)))))
#define count_of(s) (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1) + ((s) >> 4 & 1) + ((s) >> 5 & 1))
#define row(n) ((n) / SIZE)
#define owner(r) ((r) * SIZE)
#define members(r) (((1 << SIZE) - 1) << owner(r))

/* What node n knows: its own decision, and for each row the node of its notice. */
byte stays, left;
byte notice[2 * NODES] = NOBODY;
#define knows_out(n, x) ((n) == (x) -> (left & bit(x)) != 0 : notice[2 * (n) + row(x)] == (x))
#define acts_for(n, r) (knows_out(n, owner(r)) -> owner(r) + 1 : owner(r))
#define has_duty(n) (acts_for(n, row(n)) == (n) && (stays & bit(n)))

/* By receiver: the senders whose message has left, and those whose row is done. */
byte sent[NODES], taken[NODES], late_sent[NODES], late_taken[NODES];
byte folded, result_sent, has_result, ended;
byte sum[NODES];      /* Of its row. */
byte ahead[NODES];    /* A root's, of both rows but the nodes that are out. */
byte taking[NODES];   /* The sender of a message whose row is claimed, as a bit. */

#define of_row(n) (taken[n] & members(row(n)))
#define from_afar(n) (taken[n] & members(1))
#define known_out_in(n, r) (notice[2 * (n) + (r)] == NOBODY -> 0 : bit(notice[2 * (n) + (r)]))
#define has_row(n) ((folded & bit(n)) && (of_row(n) | bit(n) | known_out_in(n, row(n))) == members(row(n)))
#ifdef BUG_PARENT_NEEDS_NO_NOTICE
#define has_child(n) (from_afar(n) != 0)
#else
#define has_child(n) (taken[n] & bit(acts_for(n, 1)))
#endif
#define of_child(n) (from_afar(n) != 0 -> sum[acts_or_sent(n)] : 0)
#define acts_or_sent(n) (taken[n] & bit(SIZE) -> SIZE : SIZE + 1)

inline send_fold(n) {
  if
  :: left & bit(n) -> late_sent[acts_for(n, 0)] = late_sent[acts_for(n, 0)] | bit(n)
  :: else
  fi;
  if
#ifdef BUG_FOLD_BEFORE_DECIDING
  :: !(left & bit(n)) && acts_for(n, row(n)) != n ->
#else
  :: (stays & bit(n)) && acts_for(n, row(n)) != n ->
#endif
    sent[acts_for(n, row(n))] = sent[acts_for(n, row(n))] | bit(n)
  :: else
  fi
}

inline fold(n) {
  folded = folded | bit(n);
  send_fold(n)
}

inline send_sum(n) {
  if
  :: row(n) == 1 -> sent[acts_for(n, 0)] = sent[acts_for(n, 0)] | bit(n)
  :: else
  fi
}

/* A node that is in needs the message, so only for another is the pause within a take of interest. */
inline take(n, r) {
  if
  :: stays & bit(n) -> taken[n] = taken[n] | bit(first_of(sent[n] & ~taken[n] & members(r)))
  :: else -> taking[n] = bit(first_of(sent[n] & ~taken[n] & members(r)))
  fi
}

inline send_result(n) {
  if
  :: has_duty(n) ->
    result_sent = result_sent | members(row(n)) | (row(n) == 0 -> bit(acts_for(n, 1)) : 0)
  :: else
  fi
}

inline learn(n, r) {
  notice[2 * n + r] = first_of(left & members(r));
#ifndef BUG_NOTHING_IS_SENT_AGAIN
  if :: folded & bit(n) -> send_fold(n) :: else fi;
  if :: sum[n] -> send_sum(n) :: else fi
#endif
}

#define me _pid
active [NODES] proctype node() {
  do
  /* Rules 1 and 3 */
  :: d_step { !((stays | left) & bit(me)) -> stays = stays | bit(me); fold(me) }
#ifdef BUG_STEPS_OUT_UNHEARD
  :: d_step { !((stays | left) & bit(me)) ->
#else
  :: d_step { !((stays | left) & bit(me)) && ((stays | bit(me)) & members(row(me))) == members(row(me)) ->
#endif
       assert(!(left & members(row(me))));
       left = left | bit(me); fold(me) }

  /* Rule 2 */
  :: d_step { !(ended & bit(me)) && notice[2 * me] == NOBODY && (left & members(0) & ~bit(me)) -> learn(me, 0) }
  :: d_step { !(ended & bit(me)) && notice[2 * me + 1] == NOBODY && (left & members(1) & ~bit(me)) -> learn(me, 1) }

#ifdef BUG_FOLD_BEFORE_DECIDING
  :: d_step { !(folded & bit(me)) -> fold(me) }
#endif

  /* Rule 4 */
  :: d_step { has_duty(me) && !sum[me] && has_row(me) -> sum[me] = of_row(me) | bit(me); send_sum(me) }

  /* Addends, even those that a node which is out was sent before its notice. */
  :: d_step { !(ended & bit(me)) && !taking[me] && !(left & bit(me)) && (sent[me] & ~taken[me] & members(0)) ->
       take(me, 0) }
  :: d_step { !(ended & bit(me)) && !taking[me] && !(left & bit(me)) && (sent[me] & ~taken[me] & members(1)) ->
       take(me, 1) }
  :: d_step { taking[me] -> taken[me] = taken[me] | taking[me]; taking[me] = 0 }
  :: d_step { !(left & bit(me)) && (late_sent[me] & ~late_taken[me] & members(0)) ->
       late_taken[me] = late_taken[me] | late_sent[me] & members(0) }
  :: d_step { !(left & bit(me)) && (late_sent[me] & ~late_taken[me] & members(1)) ->
       late_taken[me] = late_taken[me] | late_sent[me] & members(1) }

  /* A root sums all but the late addends ahead. */
#ifdef BUG_ROOT_SUMS_AHEAD_TOO_SOON
  :: d_step { row(me) == 0 && sum[me] && !ahead[me] ->
#else
  :: d_step { row(me) == 0 && sum[me] && !ahead[me] && has_child(me) ->
#endif
       assert(!(sum[me] & of_child(me)));
       ahead[me] = sum[me] | of_child(me) }

  /* Rule 5. A root that does not count relies on the notices that it has. */
  :: d_step { ahead[me] && !(has_result & bit(me)) &&
#ifdef BUG_ROOT_DOES_NOT_COUNT
       !((known_out_in(me, 0) | known_out_in(me, 1)) & ~late_taken[me]) ->
#else
       count_of(ahead[me]) + count_of(late_taken[me]) == NODES ->
#endif
       assert((ahead[me] | late_taken[me]) == ALL && !(ahead[me] & late_taken[me]));
       has_result = has_result | bit(me); send_result(me) }
  :: d_step { result_sent & ~has_result & bit(me) -> has_result = has_result | bit(me); send_result(me) }

#ifdef BUG_END_CLOSES_NOTHING
  :: d_step { has_result & ~ended & bit(me) -> assert(!taking[me]); ended = ended | bit(me) }
#else
  :: d_step { (has_result & ~ended & bit(me)) && !taking[me] -> ended = ended | bit(me) }
#endif
  :: timeout -> assert(ended == ALL); break
  od
}
