/* At most one proposal becomes the verdict (src/protocol/recovery/recovery.cpp, coordinator.cpp).

   The committee has SEATS nodes. Two ranks act for node 0 at once, through its board, and either may
   be paused between any two steps (UNSHARED makes it one rank, for larger searches).
   Each of the BALLOTS ballots belongs to a rank outside the
   committee, so the job is larger than the committee. A rank may learn of any ballot or proposal at
   any time or never, and what it signs may be lost.

   A promise does not say what its seat has accepted. It travels with the highest proposal that its
   signer knew, and may pick up a higher one from whoever relays it.

   Seat 1's rank may give up at any time, return errors of its own choice, and take the ballot up
   again for a shrink. It goes on only from the last success that the verdict names.
   Each BUG_ switch breaks one rule, and must make the check fail. */

#ifndef SEATS
#define SEATS 3
#endif
#ifndef BALLOTS
#define BALLOTS 3
#endif

#define count(s) ((s & 1) + (s >> 1 & 1) + (s >> 2 & 1) + (s >> 3 & 1))
#ifdef BUG_ANY_HALF_IS_A_MAJORITY
#define is_majority(s) (2 * count(s) >= SEATS)
#else
#define is_majority(s) (2 * count(s) + (s & 1) > SEATS)
#endif
#define higher(a, b) (a > b -> a : b)

/* By ballot. A proposal's value is the number of the ballot that made it up; 0 is none. */
byte promised[BALLOTS + 1], travels_with[BALLOTS + 1], value[BALLOTS + 1], accepted[BALLOTS + 1];
byte verdict;
byte posted_ballot[2], posted_proposal[2];   /* Node 0's board. */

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

#define shrink_after(v) (v & 1)
#ifdef BUG_SHRINK_WHATEVER_WAS_RETURNED
#define goes_on(successes) true
#else
#define goes_on(successes) (successes == shrink_after(verdict))
#endif

proctype lone_rank(byte seat) {
  byte ballot, proposal;
  bool gave_up;
end:
  do
  :: atomic { hear_anything(); maybe_sign() }
  :: d_step { seat == 1 && !gave_up -> gave_up = true }
  /* What it had returned plays no part in the ballot, so it is chosen only here. */
  :: gave_up && verdict != 0 && goes_on(0) -> assert(shrink_after(verdict) == 0); break
  :: gave_up && verdict != 0 && goes_on(1) -> assert(shrink_after(verdict) == 1); break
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

proctype coordinator(byte ballot) {
end:
  atomic {
    if
    :: d_step { is_majority(promised[ballot]) && may_adopt(0) -> adopt(0) }
    :: d_step { is_majority(promised[ballot]) && may_adopt(1) -> adopt(1) }
    :: d_step { is_majority(promised[ballot]) && may_adopt(2) -> adopt(2) }
    fi;
    /* Needed no more, and forgetting them keeps the search small. */
    promised[ballot] = 0;
    travels_with[ballot] = 0
  }
}

init {
  byte n;
  atomic {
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
