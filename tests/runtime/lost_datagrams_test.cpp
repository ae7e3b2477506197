// With a `send` that loses datagrams. Only the agreement's are sent on connected sockets.

#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <filesystem>
#include <fstream>

#include "runtime/datagram_sockets.hpp"
#include "runtime/job.hpp"

namespace {

// The datagrams with numbers from the first up to the second are lost.
std::atomic<int> first_lost = 0;
std::atomic<int> end_of_lost = 0;
std::atomic<int> datagrams = 0;

}  // namespace

extern "C" [[gnu::visibility("default")]] ssize_t send(int socket, const void* packet, size_t bytes,
                                                       int flags) {
  const int number = lc::test::is_datagram_socket(socket) ? datagrams++ : -1;
  if (number >= first_lost && number < end_of_lost) return static_cast<ssize_t>(bytes);
  return ::syscall(SYS_sendto, socket, packet, bytes, flags, nullptr, 0);
}

namespace lc::test {
namespace {

class LostDatagrams : public Job {
 protected:
  static void lose(int after, int count) {
    first_lost = datagrams + after;
    end_of_lost = first_lost + count;
  }
  void TearDown() override {
    lose(0, 0);
    Job::TearDown();
  }

  void sum(latecomer::Communicator& among, int calls, size_t in_flight = 1) {
    for (int call = 0; call < calls; ++call) {
      std::vector<std::vector<double>> vectors;
      std::vector<latecomer::Request> requests;
      for (size_t i = 0; i < in_flight; ++i) vectors.push_back(input_of(rank, 1 + (call + i) % 7));
      for (size_t i = 1; i < in_flight; ++i)
        requests.push_back(among.iallreduce(vectors[i], vectors[i]));
      among.allreduce(vectors[0], vectors[0]);
      for (latecomer::Request& request : requests) request.wait();
      for (const std::vector<double>& vector : vectors)
        EXPECT_TRUE(vector == total_of(size, vector.size()));
    }
  }

  // By all ranks, since this one had sent `before`.
  int sent_since(int before) {
    int sent = datagrams - before;
    comm.allreduce(std::span(&sent, 1), std::span(&sent, 1));
    return sent;
  }
};

TEST_F(LostDatagrams, AreMadeUpForWhoeverHasSentThem) {
  for (int loser = 0; loser < size; ++loser) {
    for (const size_t in_flight : {1, 20}) {
      latecomer::Communicator fresh = comm.dup();
      const int before = datagrams;
      lose(loser, rank == loser ? 2 : 0);
      sum(fresh, 10, in_flight);
      EXPECT_GT(sent_since(before), 0);
    }
  }
}

// Each would cost tens of milliseconds.
TEST_F(LostDatagrams, AreSeldomTriedBehindAFilter) {
  latecomer::Communicator fresh = comm.dup();
  const int before = datagrams;
  lose(0, 1'000'000);
  sum(fresh, 1000);
  const int at_rest = datagrams;
  lose(0, 0);
  sum(fresh, 100);
  const int after_the_rest = datagrams - at_rest;
  EXPECT_LT(at_rest - before, 50);
  EXPECT_GT(sent_since(datagrams - after_the_rest), 0);
}

// With a core for each rank, the second rank of a node reads too.
class Readers : public LostDatagrams {
 protected:
  // A datagram that lies unread counts as lost, and frames follow. So may any stall of the machine.
  template <typename Calls>
  void expect_no_loss(Calls calls) {
    for (int tries = 0; tries < 10; ++tries) {
      latecomer::Communicator fresh = comm.dup();
      sum(fresh, 3);
      calls(fresh);
      sum(fresh, 3);
      const int before = datagrams;
      sum(fresh, 1);
      const int sent = datagrams - before;
      if (sent_since(datagrams - sent) > 0) return;
    }
    ADD_FAILURE() << "the agreement has always fallen back on frames";
  }

  static constexpr auto kManyLooks = 300ms;
};

TEST_F(Readers, MayComputeWhileOthersWait) {
  expect_no_loss([&](latecomer::Communicator& among) {
    if (rank != 1) return sum(among, 1);
    std::vector<double> vector = input_of(rank, 1);
    latecomer::Request request = among.iallreduce(vector, vector);
    std::this_thread::sleep_for(kManyLooks);
    request.wait();
    EXPECT_TRUE(vector == total_of(size, 1));
  });
}

TEST_F(Readers, MayBeLateOrAsleep) {
  expect_no_loss([&](latecomer::Communicator& among) {
    if (rank == size - 1) std::this_thread::sleep_for(kManyLooks);
    sum(among, 1);
  });
}

using LostParcels = LostDatagrams;

// A rank's first datagrams on a communicator are the parcels of its first halo.
TEST_F(LostParcels, AreSentAgainByAnyRank) {
  for (int loser = 0; loser < size; ++loser) {
    latecomer::Communicator fresh = comm.dup();
    const int before = datagrams;
    lose(0, rank == loser ? 2 : 0);
    for (int call = 0; call < 3; ++call) {
      const std::array own{rank + call};
      std::array ghost{-1};
      const int from = (rank + size - 2) % size;
      const std::array send{latecomer::send_to((rank + 2) % size, own)};
      const std::array receive{latecomer::receive_from(from, ghost)};
      fresh.halo(send, receive);
      EXPECT_EQ(ghost[0], from + call);
    }
    EXPECT_GE(datagrams - before, 2);
  }
}

using LostCrates = LostDatagrams;

// Every rank has a crate or a parcel for each of two other nodes. Those are datagrams unless the
// ranks share cores.
TEST_F(LostCrates, AreSentAgainByAnyRank) {
  cpu_set_t cores;
  sched_getaffinity(0, sizeof cores, &cores);
  EXPECT_EQ(lc_allreduce(comm.get(), &cores, &cores, sizeof cores, LC_BYTE, LC_BIT_OR), LC_OK);
  for (int loser = 0; loser < size; ++loser) {
    latecomer::Communicator fresh = comm.dup();
    const int before = datagrams;
    lose(0, rank == loser ? 2 : 0);
    for (int call = 0; call < 3; ++call) {
      const std::vector in = tabulate(size, [&](size_t to) { return value_of(rank, to) + call; });
      std::vector<double> out(size);
      EXPECT_EQ(lc_alltoall(fresh.get(), in.data(), out.data(), 1, LC_FLOAT64), LC_OK);
      EXPECT_EQ(out, tabulate(size, [&](int from) { return value_of(from, rank) + call; }));
    }
    EXPECT_GE(datagrams - before, CPU_COUNT(&cores) >= size ? 2 : 0);
  }
}

using LostVote = LostDatagrams;

// Node 0's report passes, and its vote does not. It makes no further call until node 1 has
// returned.
TEST_F(LostVote, IsSentAgainWhileItsRankComputes) {
  int id = getpid();
  comm.broadcast(std::span(&id, 1), 0);
  const auto returned = std::filesystem::temp_directory_path() / ("lc-vote-" + std::to_string(id));
  latecomer::Communicator fresh = comm.dup();
  fresh.barrier();  // Its first call takes frames.
  if (rank == 0) lose(1, 1'000'000);
  sum(fresh, 1);
  if (rank == 1) std::ofstream(returned) << "yes";
  if (rank != 0) return;
  EXPECT_GT(datagrams, first_lost);
  while (!std::filesystem::remove(returned))
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  lose(0, 0);
}

}  // namespace
}  // namespace lc::test
