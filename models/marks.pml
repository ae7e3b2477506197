/* A restore that succeeds gives no checkpoint older than a confirmed one that stands for one of its
   places, and only copies that nobody can need are erased (src/bootstrap/marks.hpp).

   There are four places, each a node of one rank. A call is one step, which a fault may cut short:
   the ranks take a number, then hold their copies, then mark, then finish, each after all have done
   the step before. The world may be shrunk at any time. A restart loses a rank's copies, a
   replacement its marks too, and a rejoin follows either. After every step, each communicator is
   asked what a restore would give. Parts and launchers are left out: a copy is of all parts. Each
   BUG_ switch breaks one rule, and must make the check fail. */

#define ALL 15
#define EPOCH 16
#define has(set, p) ((set) >> (p) & 1)
#define count(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3))
#define higher(a, b) (a > b -> a : b)
#define MARKS (CALLS + REJOINS)
#define DOUBT 255

/* The marks that have been begun, in the order of real time. A save's checkpoint is its index. */
byte made, number[MARKS], checkpoint[MARKS], members[MARKS];
typedef Rank { byte places[MARKS]; byte latest; byte copies };   /* No places: it lacks the mark. */
Rank rank[4];
byte world = ALL;
byte owed[4];   /* For each place, one more than its newest confirmed checkpoint. Only checks read it. */
byte calls, rejoins;
short splits;   /* A bit for each set of ranks that has been one. */
bit replaces, has_lost_memory, has_faulted;

hidden byte p, m, n, pool[MARKS], top, newest, blank, stands;
hidden byte is_certain, is_followed, holders, asked;

#ifdef BUG_NUMBERS_ALONE_ORDER
#define is_later(a, b) true
#elif defined(BUG_A_LEFT_OUT_PLACE_ORDERS)
#define is_later(a, b) (members[a] & members[b] || pool[a] & pool[b])
#else
#define is_later(a, b) (members[a] & members[b] || number[a] / EPOCH > number[b] / EPOCH && pool[a] & pool[b])
#endif
#define follows(a, b) (checkpoint[a] != DOUBT && number[a] > number[b] && is_later(a, b))

inline merge(among) {
  top = 0;
  for (p : 0 .. 3) { top = (has(among, p) -> higher(top, rank[p].latest) : top) }
  for (m : 0 .. MARKS - 1) {
    pool[m] = ALL; n = 0;
    for (p : 0 .. 3) {
      if
      :: has(among, p) && rank[p].places[m] -> pool[m] = pool[m] & rank[p].places[m]; n = 1
      :: else
      fi
    }
    pool[m] = pool[m] * n
  }
}

inline choose(among) {
  newest = DOUBT; is_certain = true;
  for (m : 0 .. MARKS - 1) {
    pool[m] = (pool[m] & among -> pool[m] : 0);
    if
    :: pool[m] && checkpoint[m] != DOUBT && (newest == DOUBT || number[m] > number[newest]) -> newest = m
    :: else
    fi
  }
  newest = (newest == DOUBT -> DOUBT : checkpoint[newest]);
  for (m : 0 .. MARKS - 1) {
    is_followed = !pool[m] || checkpoint[m] == newest && newest != DOUBT;
    for (n : 0 .. MARKS - 1) {
#ifdef BUG_ANY_FOLLOWER_WILL_DO
      is_followed = is_followed || pool[n] && follows(n, m)
#else
      is_followed = is_followed || pool[n] && checkpoint[n] == newest && follows(n, m)
#endif
    }
    is_certain = is_certain && is_followed
  }
#ifndef BUG_STRAYS_ARE_FORGOTTEN
  is_certain = is_certain && (among & world || count(world) < 2)
#endif
}

/* The sets of ranks that may be split off, shrunk to, or lost. */
#define is_drawn(set) (set == 5 || set == 10 || !HALVES && set != 0 && set != ALL)
/* The world, or a split that lies on one side of its shrinks. */
#define is_a_communicator(set) (set == world || SPLITS && is_drawn(set) && count(set) >= 2 && ((set & world) == set || !(set & world)))
#define lowest(set) (set & -set)

inline restore(among) {
  merge(among);
  choose(among);
  holders = 0;
  for (p : 0 .. 3) {
    assert(!is_certain || !has(among, p) || owed[p] <= (newest == DOUBT -> 0 : newest + 1));
    holders = holders | (newest != DOUBT && has(among, p) && has(rank[p].copies, newest)) << p
  }
  /* Where no memory is lost, the whole job finds its own newest checkpoint. The exception is a save
     that was cut short, if one half has since restored it and the other its forerunner. */
  assert(among != ALL || splits || has_lost_memory ||
         (is_certain -> holders || newest == DOUBT : has_faulted && calls > 3 && rejoins > 0))
}

inline ask_all() {
  for (asked : 3 .. ALL) {
    if
    :: is_a_communicator(asked) -> restore(asked)
    :: else
    fi
  }
  comm = 0; marked = 0; finished = 0; is_save = 0
}

#define either(condition) if \
  :: condition(0) -> comm = 0 :: condition(1) -> comm = 1 :: condition(3) -> comm = 3 \
  :: condition(5) -> comm = 5 :: condition(6) -> comm = 6 :: condition(7) -> comm = 7 \
  :: condition(10) -> comm = 10 :: condition(12) -> comm = 12 :: condition(14) -> comm = 14 \
  :: condition(ALL) -> comm = ALL fi
#define may_call(set) (calls < CALLS && is_a_communicator(set))
/* Only where machines are replaced does a shrink need a majority. */
#define may_shrink(set) (calls < CALLS && is_drawn(set) && set != world && (set & world) == set && count(set) >= 2 && (!replaces || count(set) > 2 || has(set, 0)))
/* Even more than the launchers would allow. */
#define may_be_lost(set) (rejoins < REJOINS && (set == 0 || is_drawn(set) || set == ALL && !replaces))

active proctype job() {
  byte comm, marked, finished;
  bit is_save;
  select (replaces : 0 .. 1);
end:
  do
  :: atomic {
       either(may_call);
       select (is_save : 0 .. 1);
       if
       :: marked = comm; finished = comm
       :: !has_faulted -> skip
       :: !has_faulted -> marked = lowest(comm)
       :: !has_faulted -> marked = comm; finished = lowest(comm);
#ifdef BUG_NO_BARRIER_AFTER_THE_MARKS
          marked = finished
#endif
       fi;
       d_step {
         calls++;
         splits = splits | (comm != world) << comm;
         has_faulted = has_faulted || finished != comm;
         if
         :: is_save -> merge(comm); newest = made; is_certain = true
         :: else ->
            restore(comm);
#ifdef BUG_A_DOUBTFUL_RESTORE_MARKS
            is_certain = true;
#endif
            is_certain = is_certain && holders
         fi;
         if
         :: is_certain ->
            number[made] = top + 1; checkpoint[made] = newest; members[made] = comm;
#ifdef BUG_A_SAVE_STANDS_ONLY_FOR_ITS_MEMBERS
            stands = comm;
#elif defined(BUG_A_RESTORE_STANDS_FOR_THE_LEFT_OUT)
            stands = (comm == world -> ALL : comm);
#else
            stands = (is_save && comm == world -> ALL : comm);
#endif
            for (p : 0 .. 3) {
              if
              :: has(comm, p) ->
                 rank[p].latest = top + 1;
#ifdef BUG_ERASES_BEFORE_THE_MARKS
                 rank[p].copies = 0;
#endif
                 rank[p].copies = (has(finished, p) -> 0 : rank[p].copies) | (marked != 0) << newest;
                 rank[p].places[made] = (has(marked, p) -> stands : 0)
              :: else
              fi;
              for (m : 0 .. MARKS - 1) {
                pool[made] = stands; pool[m] = rank[p].places[m];
                if
                :: has(finished, p) && m != made && follows(made, m) -> rank[p].places[m] = pool[m] & ~stands
                :: else
                fi
              }
              if
              :: finished && is_save && (has(comm, p) || comm == world) -> owed[p] = made + 1
              :: else
              fi
            }
            made++
         :: else
         fi;
         ask_all()
       }
     }
  :: atomic { either(may_shrink); d_step { world = comm; ask_all() } }
  :: atomic {
       either(may_be_lost);
       d_step {
         rejoins++;
         has_lost_memory = has_lost_memory || comm;
         blank = (replaces -> comm : 0);
         for (p : 0 .. 3) {
           if
           :: has(comm, p) ->
              rank[p].copies = 0; rank[p].latest = 0;
              for (m : 0 .. MARKS - 1) {
#ifdef BUG_MARKS_DIE_WITH_THE_PROCESS
                rank[p].places[m] = 0;
#endif
                rank[p].places[m] = (replaces -> 0 : rank[p].places[m]);
                rank[p].latest = (rank[p].places[m] -> higher(rank[p].latest, number[m]) : rank[p].latest)
              }
           :: else
           fi
         }
         merge(ALL);
         top = top | EPOCH - 1;
#ifdef BUG_NO_DOUBT_OF_A_MAJORITY
         stands = 0;
#else
         stands = (count(blank) > 2 || count(blank) == 2 && has(blank, 0) -> ALL : 0);
#endif
#ifndef BUG_NO_DOUBT_OF_A_SPLIT
         for (m : 3 .. ALL - 1) { stands = stands | (has(splits, m) && (m & blank) == m -> blank : 0) }
#endif
         if
         :: stands -> number[made] = top; checkpoint[made] = DOUBT; members[made] = blank; pool[made] = stands; made++
         :: else
         fi;
         for (p : 0 .. 3) {
           rank[p].latest = top + 1;
           for (m : 0 .. MARKS - 1) {
#ifdef BUG_A_REJOIN_SHARES_NO_MARKS
             if :: checkpoint[m] != DOUBT -> pool[m] = 0 :: else fi;
#endif
             rank[p].places[m] = (has(pool[m], p) || pool[m] && has(members[m], p) -> pool[m] : rank[p].places[m])
           }
         }
         world = ALL;
         ask_all()
       }
     }
  od
}
