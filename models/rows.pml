/* The rows of scripted agreements (src/script/player.cpp), beside the ledger, its freeze and recovery.

   Node 0 is a witness with PLAYERS players, which share BOARDS boards for OPS operations. Its script
   has four rows: report, take, vote and commit. Any player may claim any row that it has found ready,
   and may be paused between any two steps, also while later operations take over the board. A rank
   enters an operation only once the one BOARDS before it has committed.

   The rest of the job is one peer, which is also a witness. Its messages may be used at any time after
   they have left, by several players at once, and a copy may be damaged. Either node may freeze at any
   time, after which a rank of node 0 may overwrite its input.

   Checked: a row of an operation is made once, from outcomes of that operation; the ledger moves by
   one; nothing that was summed from an overwritten input leaves; a vote's result is in the ledger;
   no success stands beside a certain error; and unless a node freezes, all operations commit.
   commit.pml has the window's results, and ballot.pml the verdict. Each BUG_ must make a check fail. */

#ifndef PLAYERS
#define PLAYERS 2
#endif
#ifndef OPS
#define OPS 3
#endif
#ifndef BOARDS
#define BOARDS 2
#endif

#define REPORT 0
#define TAKE 1
#define VOTE 2
#define COMMIT 3
#define line_of(k, r) ((k) % BOARDS * 4 + (r))
#define line(r) line_of(op, r)
#define FREE (4 * op)
#define CLAIMED (4 * op + 1)
#define DONE (4 * op + 2)
#define is_done(k, r) (stamp[line_of(k, r)] >= 4 * (k) + 2)
#define has(set, k) ((set) >> (k) & 1)
#define SPOILT 255

byte stamp[4 * BOARDS];
byte outcome[4 * BOARDS];   /* The operation that it is of, or SPOILT. */
byte acked, voted, committed, recorded;
bool frozen, overwritten;
byte reports_sent, votes_sent;   /* A bit for each operation. */
byte peer_acked, peer_voted;
bool peer_frozen;
byte last_success, first_failure = OPS + 1;

inline succeed(upto) {
  assert(upto < first_failure);
  last_success = (upto > last_success -> upto : last_success)
}

inline fail_after(last) {
  assert(last >= last_success);
  first_failure = (last + 1 < first_failure -> last + 1 : first_failure)
}

#define is_free(k, r) (stamp[line_of(k, r)] <= 4 * (k))
#ifdef BUG_LATE_PLAYER_CLAIMS
#define may_claim (stamp[line(row)] != CLAIMED && stamp[line(row)] != DONE)
#else
#define may_claim is_free(op, row)
#endif
#ifdef BUG_VOTES_OVERTAKE
#define vote_is_next(k) true
#else
#define vote_is_next(k) (voted + 1 == (k))
#endif
#ifdef BUG_COMMIT_ON_OWN_VOTE
#define peer_has_voted(k) true
#else
#define peer_has_voted(k) (peer_voted >= (k))
#endif
#ifdef BUG_BOARD_SERVES_TOO_SOON
#define is_entered(k) ((k) <= OPS && (k) <= voted + BOARDS)
#else
#define is_entered(k) ((k) <= OPS && (k) <= committed + BOARDS)
#endif
/* The peer's vote is a message too. Its row is left out, since it is like the take. */
#define look(k, r, ready) :: d_step { is_entered(k) && is_free(k, r) && ready -> op = k; row = r }
#define look_at(k) \
  look(k, REPORT, acked + 1 == k) \
  look(k, TAKE, peer_acked >= k) \
  look(k, VOTE, is_done(k, REPORT) && is_done(k, TAKE) && vote_is_next(k)) \
  look(k, COMMIT, is_done(k, VOTE) && peer_has_voted(k) && committed + 1 == k)

inline publish() {
  outcome[line(row)] = made;
  d_step { assert(stamp[line(row)] == CLAIMED); stamp[line(row)] = DONE }
}

active [PLAYERS] proctype player() {
  byte op, row, made;
end:
  if
  look_at(1)
  look_at(2)
  look_at(3)
  fi;
#ifdef BUG_CLAIM_IN_TWO_STEPS
  stamp[line(row)] = CLAIMED;
#else
  if
  :: d_step { may_claim -> stamp[line(row)] = CLAIMED }
  :: !may_claim -> goto idle
  fi;
#endif
  if
  :: row == REPORT ->
     made = (overwritten -> SPOILT : op);
#ifdef BUG_SEND_BEFORE_THE_LEDGER
     d_step { assert(made == op); reports_sent = reports_sent | 1 << op };
#endif
     if
#ifdef BUG_FROZEN_NODE_ACKNOWLEDGES
     :: d_step { assert(acked + 1 == op); acked = op }
#else
     :: d_step { !frozen -> assert(acked + 1 == op); acked = op }
#endif
     :: frozen -> goto idle
     fi;
     publish();
     d_step { assert(made == op); reports_sent = reports_sent | 1 << op }
  :: row == TAKE ->
     if
     :: made = op; publish()
     :: outcome[line(row)] = SPOILT;
#ifdef BUG_DAMAGE_KEEPS_THE_CLAIM
        skip
#else
        stamp[line(row)] = FREE
#endif
     fi
  :: row == VOTE ->
     d_step { assert(outcome[line(REPORT)] == op && outcome[line(TAKE)] == op); made = op };
#ifndef BUG_VOTE_BEFORE_THE_RECORD
     recorded = op;
#endif
     if
     :: d_step { !frozen -> assert(voted + 1 == op && acked >= op); voted = op }
     :: frozen ->
#ifndef BUG_REFUSED_VOTE_IS_SENT
        goto idle
#else
        skip
#endif
     fi;
#ifdef BUG_VOTE_BEFORE_THE_RECORD
     recorded = op;
#endif
     publish();
     votes_sent = votes_sent | 1 << op
  :: row == COMMIT ->
     d_step { made = outcome[line(VOTE)]; assert(made == op) };
#ifdef BUG_LEDGER_BEFORE_THE_STAMP
     d_step { committed = op; succeed(op) };
     publish()
#else
     publish();
     d_step { assert(committed + 1 == op); committed = op; succeed(op) }
#endif
  fi;
idle:
  atomic { op = 0; row = 0; made = 0; goto end }
}

active proctype peer() {
end:
  do
  :: d_step { !peer_frozen && peer_acked < OPS -> peer_acked++ }
  :: d_step { !peer_frozen && peer_voted < peer_acked && has(reports_sent, peer_voted + 1) ->
              peer_voted++ }
  :: d_step { last_success < peer_voted && has(votes_sent, last_success + 1) ->
              succeed(last_success + 1) }
  od
}

/* A frozen ledger's acknowledgement is a ceiling, and either node's frozen vote may be the verdict. */
active proctype faults() {
  bool decided;
  if
  :: true -> timeout; assert(committed == OPS)
  :: true ->
end:
     do
     :: d_step { !frozen -> frozen = true; fail_after(acked) }
     :: d_step { !peer_frozen -> peer_frozen = true; fail_after(peer_acked) }
     :: d_step { frozen && !overwritten -> overwritten = true }
     :: d_step { frozen && !decided ->
                 decided = true; assert(recorded >= voted); succeed(voted); fail_after(voted) }
     :: d_step { peer_frozen && !decided ->
                 decided = true; succeed(peer_voted); fail_after(peer_voted) }
     od
  fi
}
