/* A ready value is always the reference result (src/runtime/result_copier.hpp, protocol/participant.hpp).

   Local completion changes nothing that the agreement reads, so commit.pml still covers every
   success. What is new is that a value is used with no agreement behind it, while inputs that are read
   in place go back to their ranks: once they are ready, and after an error.

   Two ranks run OPS allreduces, each small or bulk, on one node or on two. A rank overwrites an
   input as soon as it may. Nodes freeze without cause, and any step may be put off for ever, which
   covers pauses, crashes and cuts.

   Checked: whatever is ready, or has succeeded, is whole and was made of unspoilt inputs.
   Each BUG_ switch breaks one rule, and must make a check fail. */

#ifndef OPS
#define OPS 2
#endif

mtype = { right, wrong };   /* Zero is nothing yet. */

#define at(who, k) ((who) * OPS + (k) - 1)
#define node_of(rank) (one_node -> 0 : rank)
#define is_bulk(k) ((bulk >> (k) - 1) & 1)
#define worse(a, b) (a == right && b == right -> right : wrong)

bool one_node;
byte bulk;                  /* A bit for each operation. */
byte entered[2], ready[2];  /* By rank. */
bool spoilt[2 * OPS];       /* Inputs, by rank. */
mtype part[2 * OPS];        /* What has been made of each input. */
mtype result[2 * OPS];      /* By node. */
bool frozen[2];
byte acked[2], committed[2];
hidden byte each;

/* A small input is copied as its rank enters. */
#define read_input(rank, k) (is_bulk(k) && spoilt[at(rank, k)] -> wrong : right)

/* Sums one rank's inputs. Between nodes, the engine then passes the sum on. */
proctype fold(byte me) {
  byte k = 1;
  mtype sum;
end:
  do
  :: k <= OPS && entered[me] >= k ->
#ifdef BUG_INPUT_READ_AFTER_THE_CHECK  /* As by a transport that sends it in place. */
end1: (one_node || !frozen[me]);
     sum = read_input(me, k);
#elif defined(BUG_SUM_SENT_FROM_A_FROZEN_NODE)
     sum = read_input(me, k);
#else
     sum = read_input(me, k);
end1: (one_node || !frozen[me]);
#endif
     d_step { part[at(me, k)] = sum; sum = 0; k++ }
  od
}

#define all_parts(k) (part[at(0, k)] && part[at(1, k)])
#define total(k) worse(part[at(0, k)], part[at(1, k)])
#define may_store(k) (k <= OPS && is_bulk(k) && all_parts(k) && !result[at(me, k)])
#define holds(k) (is_bulk(k) -> result[at(me, k)] : part[at(me, k)] && (!one_node || all_parts(k)))

proctype engine(byte me) {
end:
  do
  /* Results come in any order. */
  :: d_step { may_store(1) -> result[at(me, 1)] = total(1) }
  :: d_step { may_store(2) -> result[at(me, 2)] = total(2) }
  :: d_step { may_store(OPS) -> result[at(me, OPS)] = total(OPS) }
  :: d_step { !frozen[me] && acked[me] < OPS && holds(acked[me] + 1) -> acked[me]++ }
  :: d_step { acked[0] > committed[me] && acked[node_of(1)] > committed[me] ->
              committed[me]++;
              result[at(me, committed[me])] = total(committed[me]);
              assert(result[at(me, committed[me])] == right) }
  :: d_step { !frozen[me] -> frozen[me] = true }
  od
}

#define next (ready[me] + 1)
#ifdef BUG_READY_WITH_THE_OWN_SUM
#define has_output (is_bulk(next) && part[at(me, next)])
#elif defined(BUG_SMALL_VALUE_READY_WITH_THE_ACK)
#define has_output (result[at(node_of(me), next)] || acked[node_of(me)] >= next)
#elif defined(BUG_READY_WITH_A_LATER_RESULT)
#define has_output (result[at(node_of(me), entered[me])])
#else
#define has_output (result[at(node_of(me), next)])
#endif
#ifdef BUG_READY_ON_A_FROZEN_NODE
#define trusted true
#else
#define trusted (!frozen[node_of(me)] || committed[node_of(me)] >= next)
#endif

proctype rank(byte me) {
  bool found;
end:
  do
  :: d_step { entered[me] < OPS -> entered[me]++ }
  :: d_step { !found && ready[me] < entered[me] && has_output -> found = true }
  :: d_step { found && trusted ->
              assert(result[at(node_of(me), next)] == right);
              spoilt[at(me, next)] = true; ready[me]++; found = false }
  /* No error comes before the freeze. */
  :: d_step { frozen[node_of(me)] -> for (each : 1 .. OPS) { spoilt[at(me, each)] = true } };
     break
  od
}

init {
  atomic {
    if :: one_node = true :: skip fi;
    do
    :: bulk < (1 << OPS) - 1 -> bulk++
    :: break
    od;
    run rank(0); run rank(1); run fold(0); run fold(1); run engine(0);
    if :: !one_node -> run engine(1) :: else fi
  }
}
