#include "shortage/referee.hpp"

#include <execinfo.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <climits>
#include <csignal>
#include <cstdio>
#include <cstring>

#include "base/check.hpp"

namespace lc::test::referee {
namespace {

// Far beyond every deadline of the library, so that only a hang takes so long.
constexpr unsigned kLongestStepS = 20;
constexpr int kMostRanks = 8;

struct Board {
  struct Seat {
    std::atomic<int> round;
    // A rank is at most one round ahead.
    std::array<std::array<char, 1024>, 2> notes;
    std::array<size_t, 2> bytes;
  };
  std::atomic<bool> has_failed;
  std::array<Seat, kMostRanks> seats;
};

Board* board = nullptr;
int own_rank = 0;
int rank_count = 0;
const char* current_step = "";

void handle_signal(int signal) {
  std::array<void*, 64> frames{};
  backtrace_symbols_fd(frames.data(), backtrace(frames.data(), frames.size()), STDERR_FILENO);
  fail(signal == SIGALRM ? "it hangs" : "it has crashed");
}

void await(const Board::Seat& seat, int round) {
  for (useconds_t nap_us = 50; seat.round < round; nap_us = std::min(nap_us * 5 / 4, 20'000U)) {
    if (board->has_failed) _exit(1);
    usleep(nap_us);
  }
}

}  // namespace

void join(const char* path, int rank, int size) {
  const int file = open(path, O_RDWR);
  LC_CHECK(size <= kMostRanks && ftruncate(file, sizeof(Board)) == 0);
  board = static_cast<Board*>(
      mmap(nullptr, sizeof(Board), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0));
  close(file);
  own_rank = rank;
  rank_count = size;
  for (const int signal : {SIGALRM, SIGABRT, SIGBUS}) std::signal(signal, handle_signal);
#ifndef __SANITIZE_ADDRESS__
  std::signal(SIGSEGV, handle_signal);
#endif
}

void leave() { board->seats[own_rank].round = INT_MAX; }

void begin(const char* step) {
  current_step = step;
  alarm(kLongestStepS);
}

void fail(const char* complaint) {
  dprintf(STDERR_FILENO, "wrong: rank %d, in %s: %s\n", own_rank, current_step, complaint);
  board->has_failed = true;
  _exit(1);
}

int allgather(const void* mine, void* all, size_t bytes, void* /*context*/) {
  Board::Seat& own = board->seats[own_rank];
  const int round = own.round + 1;
  LC_CHECK(bytes <= own.notes[0].size());
  std::memcpy(own.notes[round % 2].data(), mine, bytes);
  own.bytes[round % 2] = bytes;
  own.round = round;
  alarm(2 * kLongestStepS);  // The rank that hangs is to say so first.
  for (int rank = 0; rank < rank_count; ++rank) {
    const Board::Seat& seat = board->seats[rank];
    await(seat, round);
    if (seat.bytes[round % 2] != bytes) fail("a rank was left in the program's allgather");
    std::memcpy(static_cast<char*>(all) + rank * bytes, seat.notes[round % 2].data(), bytes);
  }
  alarm(kLongestStepS);
  return 0;
}

int count(bool holds) {
  // With the round, since the notes of a rank that has left stay.
  const int note = holds ? board->seats[own_rank].round + 1 : 0;
  std::array<int, kMostRanks> notes{};
  allgather(&note, notes.data(), sizeof note, nullptr);
  return static_cast<int>(std::ranges::count(notes, board->seats[own_rank].round.load()));
}

}  // namespace lc::test::referee
