/* Times all-to-alls through MPI and through the library, in turn in one job, with even blocks and
 * with blocks of a quarter to all of the size. Prints microseconds, as the median of the rounds.
 * Every word is checked after every round.
 *
 *     mpicc -O2 all_to_alls.c $(pkg-config --cflags --libs latecomer) -o all_to_alls
 *     latecomer run -n 32 --emulate-nodes 4 -- ./all_to_alls BYTES... */

#include <latecomer/latecomer.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

enum { kMostRanks = 256, kRounds = 5, kCalls = 60 };
enum Side { kIn, kOut };

static lc_comm* comm;
static int rank, size;
static uint64_t counts[2][kMostRanks];
static int mpi_counts[2][kMostRanks], firsts[2][kMostRanks + 1];
static int64_t* words[2];

static void require(int holds, const char* what) {
  if (holds) return;
  fprintf(stderr, "rank %d: %s %s\n", rank, what, lc_last_error());
  exit(1);
}

static int64_t word_of(int from, int to, int64_t index, int round) {
  return ((index * size + from) * size + to) * 2 * kRounds + round;
}

static void lay_out(int most, int uneven) {
  for (int side = kIn; side <= kOut; ++side) {
    for (int peer = 0; peer < size; ++peer) {
      const int quarters = side == kIn ? rank + 3 * peer : peer + 3 * rank;
      counts[side][peer] = mpi_counts[side][peer] = uneven ? most * (1 + quarters % 4) / 4 : most;
      firsts[side][peer + 1] = firsts[side][peer] + mpi_counts[side][peer];
    }
    words[side] = realloc(words[side], 8 * (firsts[side][size] + 1));
  }
}

static void exchange(int ours, int uneven) {
  int64_t *const in = words[kIn], *const out = words[kOut];
  if (ours) {
    require(lc_alltoallv(comm, in, counts[kIn], out, counts[kOut], LC_INT64) == LC_OK, "failed");
  } else if (uneven) {
    MPI_Alltoallv(in, mpi_counts[kIn], firsts[kIn], MPI_INT64_T, out, mpi_counts[kOut],
                  firsts[kOut], MPI_INT64_T, MPI_COMM_WORLD);
  } else {
    MPI_Alltoall(in, counts[kIn][0], MPI_INT64_T, out, counts[kIn][0], MPI_INT64_T, MPI_COMM_WORLD);
  }
}

// Even rounds are MPI's.
static double time_round(int round, int uneven) {
  for (int peer = 0; peer < size; ++peer) {
    for (int i = 0; i < mpi_counts[kIn][peer]; ++i)
      words[kIn][firsts[kIn][peer] + i] = word_of(rank, peer, i, round);
  }
  for (int call = 0; call < 5; ++call) exchange(round % 2, uneven);
  const double start = MPI_Wtime();
  for (int call = 0; call < kCalls; ++call) exchange(round % 2, uneven);
  const double us = 1e6 * (MPI_Wtime() - start) / kCalls;
  for (int peer = 0; peer < size; ++peer) {
    for (int i = 0; i < mpi_counts[kOut][peer]; ++i)
      require(words[kOut][firsts[kOut][peer] + i] == word_of(peer, rank, i, round), "wrong word");
  }
  return us;
}

static int by_value(const void* a, const void* b) {
  return (*(const double*)a > *(const double*)b) - (*(const double*)a < *(const double*)b);
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  require(lc_init(NULL, &comm) == LC_OK, "cannot start");
  rank = lc_comm_rank(comm);
  size = lc_comm_size(comm);
  require(size <= kMostRanks, "too many ranks");
  for (int which = 1; which < argc; ++which) {
    for (int uneven = 0; uneven < 2; ++uneven) {
      double us[2][kRounds];
      lay_out(atoi(argv[which]) / 8, uneven);
      for (int round = 0; round < 2 * kRounds; ++round)
        us[round % 2][round / 2] = time_round(round, uneven);
      for (int ours = 0; ours < 2; ++ours) qsort(us[ours], kRounds, sizeof(double), by_value);
      if (rank != 0) continue;
      printf("%s B %s: MPI %.0f, ours %.0f\n", argv[which], uneven ? "uneven" : "even",
             us[0][kRounds / 2], us[1][kRounds / 2]);
    }
  }
  lc_comm_free(comm);
  return MPI_Finalize();
}
