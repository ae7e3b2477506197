/* At most one proposal becomes the verdict (src/protocol/recovery/recovery.cpp, coordinator.cpp).

   The committee has SEATS nodes. Two ranks act for node 0 at once, through its board, and either may
   be paused between any two steps (UNSHARED makes it one rank, for larger searches).
   Each of the BALLOTS ballots belongs to a rank outside the
   committee, so the job is larger than the committee. A rank may learn of any ballot or proposal at
   any time or never, and what it signs may be lost.

   A promise does not say what its seat has accepted. It travels with the highest proposal that its
   signer knew, and may pick up a higher one from whoever relays it.

   All ranks that go on have the same verdict and the same successes (recovery_state.hpp,
   src/runtime/failure_monitor.cpp). So many PROGRAMS wait in one call, which a commit may have let
   succeed. Each may give up at any step of the ballot, hear that others have or not, and shrink at
   any later step. Its rank goes on signing meanwhile, and forgets nothing.
   Each BUG_ switch breaks one rule, and must make the check fail. */

#ifndef SEATS
#define SEATS 3
#endif
#ifndef BALLOTS
#define BALLOTS 3
#endif
#if defined(BUG_BINDING_DESPITE_DOUBT) || defined(BUG_SHRINK_WHATEVER_WAS_RETURNED) || \
    defined(BUG_EARLY_SUCCESS_IS_FORGOTTEN) || defined(BUG_SHARED_DOUBT_IS_FORGOTTEN) || \
    defined(BUG_OVERTIME_ENDS_AT_A_PROPOSAL)
#define PROGRAMS 3
#define UNSHARED
#elif !defined(PROGRAMS)
#define PROGRAMS 0
#endif

#define count(s) ((s & 1) + (s >> 1 & 1) + (s >> 2 & 1) + (s >> 3 & 1))
#ifdef BUG_ANY_HALF_IS_A_MAJORITY
#define is_majority(s) (2 * count(s) >= SEATS)
#else
#define is_majority(s) (2 * count(s) + (s & 1) > SEATS)
#endif
#define higher(a, b) (a > b -> a : b)
#define lower(a, b) (a < b -> a : b)
#define UNBOUNDED 2

/* By ballot. A proposal's value is the number of the ballot that made it up; 0 is none. */
byte promised[BALLOTS + 1], travels_with[BALLOTS + 1], value[BALLOTS + 1], accepted[BALLOTS + 1];
byte verdict;
byte posted_ballot[2], posted_proposal[2];   /* Node 0's board. */

/* What a value says. Successes are counted from the one call: 0 or 1. */
typedef Verdict { bit last_success, binding, shrink_after }
Verdict says[BALLOTS + 1];
bit committed;            /* On some node, now or later. */
bool gave_up_after[2];    /* Some rank has, with so many commits. */
byte survivors_verdict;   /* Of those that have gone on, */
bit survivors_successes;  /* and what their programs were told. */

inline hear(b) {
  if
  :: d_step { b > ballot -> ballot = b }
  :: d_step { value[b] != 0 && b > proposal -> proposal = b; ballot = higher(ballot, b) }
  fi
}

inline hear_anything() {
  if
  :: hear(1)
  :: hear(2)
#if BALLOTS > 2
  :: hear(3)
#endif
  fi
}

inline sign() {
  d_step {
    if
#ifdef BUG_ACCEPT_AFTER_LATER_PROMISE
    :: proposal != 0 && !(accepted[proposal] >> seat & 1) ->
#else
    :: proposal == ballot ->
#endif
       accepted[proposal] = accepted[proposal] | 1 << seat;
       if
       :: is_majority(accepted[proposal]) ->
          assert(verdict == 0 || verdict == value[proposal]);
          verdict = value[proposal]
       :: else
       fi
    :: else ->
       if
       :: value[ballot] == 0 ->
          promised[ballot] = promised[ballot] | 1 << seat;
          travels_with[ballot] = higher(travels_with[ballot], proposal)
       :: else   /* Too late to matter. */
       fi
    fi
  }
}

inline maybe_sign() {
  if
  :: sign()
  :: skip
  fi
}

proctype lone_rank(byte seat) {
  byte ballot, proposal;
end:
  do
  :: atomic { hear_anything(); maybe_sign() }
  od
}

inline post() {
  d_step { posted_ballot[me] = ballot; posted_proposal[me] = proposal }
}

inline read_board() {
  do
  :: d_step { posted_ballot[1 - me] > ballot || posted_proposal[1 - me] > proposal ->
              ballot = higher(ballot, posted_ballot[1 - me]);
              proposal = higher(proposal, posted_proposal[1 - me]) }
  :: !(posted_ballot[1 - me] > ballot || posted_proposal[1 - me] > proposal) -> break
  od
}

proctype sharing_rank(byte me) {
  byte seat, ballot, proposal;
end:
  do
  :: atomic {
       hear_anything();
       do
       :: hear_anything()
       :: break
       od
     };
#ifdef BUG_READ_BEFORE_POSTING
     read_board();
     post();
#else
     post();
     read_board();
#endif
     maybe_sign()
  od
}

#define may_adopt(p) (p < ballot && p >= travels_with[ballot] && (p == 0 || value[p] != 0))
#ifdef BUG_NO_ADOPTION
#define adopt(p) value[ballot] = ballot
#else
#define adopt(p) value[ballot] = (p == 0 -> ballot : value[p])
#endif

inline hear_of_giving_up() {
  if
  :: gave_up_after[0] -> abandoned_after = 0
  :: gave_up_after[1] -> abandoned_after = 1
  :: abandoned_after = UNBOUNDED
  fi
}

inline make_verdict(made) {
  hear_of_giving_up();
  if
  :: made.last_success = committed
  :: made.last_success = 1   /* A witness has voted for it. */
  fi;
  if
  :: made.shrink_after = made.last_success
  :: made.shrink_after = lower(made.last_success, abandoned_after)   /* It shares the doubt. */
  fi;
#ifdef BUG_BINDING_DESPITE_DOUBT
  made.binding = true
#else
  made.binding = abandoned_after == UNBOUNDED
#endif
}

proctype coordinator(byte ballot) {
  byte abandoned_after;
end:
  atomic {
    if
    :: d_step { is_majority(promised[ballot]) && may_adopt(0) -> adopt(0) }
    :: d_step { is_majority(promised[ballot]) && may_adopt(1) -> adopt(1) }
    :: d_step { is_majority(promised[ballot]) && may_adopt(2) -> adopt(2) }
    fi;
    if
    :: PROGRAMS > 0 && value[ballot] == ballot -> make_verdict(says[ballot])
    :: else
    fi;
    /* Needed no more, and forgetting them keeps the search small. */
    abandoned_after = 0;
    promised[ballot] = 0;
    travels_with[ballot] = 0
  }
}

#ifdef BUG_SHRINK_WHATEVER_WAS_RETURNED
#define continues_from(v) true
#elif defined(BUG_EARLY_SUCCESS_IS_FORGOTTEN)
#define continues_from(v) (says[v].shrink_after == lower(abandoned_after, last_success))
#elif defined(BUG_SHARED_DOUBT_IS_FORGOTTEN)
#define continues_from(v) (says[v].shrink_after == higher(returned, last_success))
#else
#define continues_from(v) \
  (says[v].shrink_after == higher(returned, lower(abandoned_after, last_success)))
#endif

inline go_on(v) {
  assert(survivors_verdict == 0 || survivors_verdict == v && survivors_successes == successes);
  survivors_verdict = v;
  survivors_successes = successes
}

proctype program() {
  bit returned;   /* A success, before the outcome was known. */
  bit last_success, agreed, successes;
  byte abandoned_after;
  atomic {
    if
    :: returned = committed
    :: skip
    fi;
    hear_of_giving_up();
    if
    :: if   /* The error is due. */
       :: last_success = returned
       :: last_success = committed
       fi;
       gave_up_after[last_success] = true;
       abandoned_after = lower(abandoned_after, last_success)
    :: verdict != 0 ->
       last_success = says[verdict].last_success;
       agreed = says[verdict].binding;
       abandoned_after = (agreed -> UNBOUNDED : abandoned_after)
    fi;
    if   /* As in Communicator::conclude. A commit may reach the node after the outcome. */
    :: returned -> successes = 1
    :: !returned && abandoned_after == 0
    :: !returned && abandoned_after > 0 -> successes = last_success
    :: !returned && abandoned_after > 0 && committed -> successes = 1
    fi
  };
end:
  atomic {
    if
    :: agreed -> go_on(verdict)
    :: !agreed && verdict != 0 && continues_from(verdict) -> go_on(verdict)
#ifdef BUG_OVERTIME_ENDS_AT_A_PROPOSAL
    :: !agreed && value[1] != 0 && continues_from(1) -> go_on(1)
#endif
    fi;
    returned = 0; last_success = 0; agreed = 0; successes = 0; abandoned_after = 0
  }
}

init {
  byte n;
  atomic {
#if PROGRAMS > 0
    select (committed : 0 .. 1);
    for (n : 1 .. PROGRAMS) { run program() }
#endif
#ifdef UNSHARED
    run lone_rank(0);
#else
    run sharing_rank(0);
    run sharing_rank(1);
#endif
    for (n : 1 .. SEATS - 1) { run lone_rank(n) }
    for (n : 1 .. BALLOTS) { run coordinator(n) }
  }
}
