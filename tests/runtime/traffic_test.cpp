// What a node dials and sends for its ranks' blocks while a rank is late. They count, and time
// nothing.

#include <netinet/in.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <bitset>
#include <climits>
#include <cstring>
#include <filesystem>
#include <mutex>

#include "runtime/datagram_sockets.hpp"
#include "runtime/job.hpp"

namespace {

constexpr char kMark = 0x5a;
constexpr size_t kMarkedBytes = 64;

std::mutex dialled_mutex;
std::bitset<UINT16_MAX + 1> dialled;  // By port.
std::atomic<int> marked_writes = 0;   // To connections, with a block of marks.
std::atomic<int> marked_datagrams = 0;

bool is_marked(const void* bytes, size_t size) {
  const std::string_view text(static_cast<const char*>(bytes), size);
  return !std::ranges::search_n(text, kMarkedBytes, kMark).empty();
}

void count_write(int socket) {
  ++(lc::test::is_datagram_socket(socket) ? marked_datagrams : marked_writes);
}

}  // namespace

extern "C" [[gnu::visibility("default")]] int connect(int socket, const sockaddr* address,
                                                      socklen_t size) {
  if (address->sa_family == AF_INET && !lc::test::is_datagram_socket(socket)) {
    const std::lock_guard lock(dialled_mutex);
    dialled.set(reinterpret_cast<const sockaddr_in*>(address)->sin_port);
  }
  return ::syscall(SYS_connect, socket, address, size);
}

extern "C" [[gnu::visibility("default")]] ssize_t sendmsg(int socket, const msghdr* message,
                                                          int flags) {
  const auto has_mark = [](const iovec& part) { return is_marked(part.iov_base, part.iov_len); };
  if (std::ranges::any_of(std::span(message->msg_iov, message->msg_iovlen), has_mark))
    count_write(socket);
  return ::syscall(SYS_sendmsg, socket, message, flags);
}

extern "C" [[gnu::visibility("default")]] ssize_t send(int socket, const void* packet, size_t bytes,
                                                       int flags) {
  if (is_marked(packet, bytes)) count_write(socket);
  return ::syscall(SYS_sendto, socket, packet, bytes, flags, nullptr, 0);
}

namespace lc::test {
namespace {

using Block = std::array<char, kMarkedBytes + 8>;

Block block_of(int from, int to) {
  Block block;
  block.fill(kMark);
  std::memcpy(&block[kMarkedBytes], &from, sizeof from);
  std::memcpy(&block[kMarkedBytes + 4], &to, sizeof to);
  return block;
}

class Traffic : public Job {
 protected:
  static constexpr auto kManyLooks = 300ms;

  struct Counts {
    int peers_dialled;
    int descriptors;
    int datagrams;
    int writes;
  };

  // Of this process, while all make `call`.
  template <typename Call>
  Counts count(Call call) {
    const auto read = [] {
      const std::lock_guard lock(dialled_mutex);
      const std::filesystem::directory_iterator files("/proc/self/fd");
      return Counts{static_cast<int>(dialled.count()),
                    static_cast<int>(std::distance(begin(files), end(files))), marked_datagrams,
                    marked_writes};
    };
    const Counts before = read();
    comm.barrier();
    if (rank == size - 1) std::this_thread::sleep_for(kManyLooks);
    call();
    const Counts after = read();
    return {after.peers_dialled - before.peers_dialled, after.descriptors - before.descriptors,
            after.datagrams - before.datagrams, after.writes - before.writes};
  }

  bool is_first() const { return rank == 0 || comm.node(rank - 1) != comm.node(rank); }

  // With every rank that is at most `reach` away.
  void halo(int reach) {
    std::vector<Block> out;
    std::vector<int> peers;
    for (int step = -reach; step <= reach; ++step) {
      peers.push_back((rank + step + size) % size);
      out.push_back(block_of(rank, peers.back()));
    }
    std::vector<Block> in(peers.size());
    std::vector<lc_tagged_send> sends;
    std::vector<lc_tagged_receive> receives;
    for (size_t i = 0; i < peers.size(); ++i) {
      sends.push_back({peers[i], 0, &out[i], sizeof(Block)});
      receives.push_back({peers[i], 0, &in[i], sizeof(Block)});
    }
    EXPECT_EQ(
        lc_halo_tagged(comm.get(), sends.data(), sends.size(), receives.data(), receives.size()),
        LC_OK);
    for (size_t i = 0; i < peers.size(); ++i) EXPECT_EQ(in[i], block_of(peers[i], rank));
  }

  std::vector<Block> blocks_from(int from) const {
    std::vector<Block> blocks(size);
    for (int to = 0; to < size; ++to) blocks[to] = block_of(from, to);
    return blocks;
  }
  std::vector<Block> blocks_for(int to) const {
    std::vector<Block> blocks(size);
    for (int from = 0; from < size; ++from) blocks[from] = block_of(from, to);
    return blocks;
  }

  void gather(int root) {
    const Block own = block_of(rank, root);
    std::vector<Block> all(size);
    EXPECT_EQ(lc_gather(comm.get(), &own, all.data(), sizeof own, LC_BYTE, root), LC_OK);
    EXPECT_TRUE(rank != root || all == blocks_for(root));
  }
  void scatter(int root) {
    Block own{};
    EXPECT_EQ(lc_scatter(comm.get(), blocks_from(rank).data(), &own, sizeof own, LC_BYTE, root),
              LC_OK);
    EXPECT_EQ(own, block_of(root, rank));
  }
  void all_to_all() {
    std::vector<Block> all = blocks_from(rank);
    EXPECT_EQ(lc_alltoall(comm.get(), all.data(), all.data(), sizeof(Block), LC_BYTE), LC_OK);
    EXPECT_EQ(all, blocks_for(rank));
  }
};

// On 33 to 48 nodes, one has 15 neighbours for its lower digit and two for its upper.
TEST_F(Traffic, OfCrowdedNodesTakesOnlyTheirFirstRanksFewConnections) {
  constexpr int kNeighbours = 17;
  const Counts counts = count([&] {
    halo(13);
    gather(1);
    scatter(size - 2);
    all_to_all();
  });
  EXPECT_EQ(counts.datagrams, 0);
  EXPECT_LE(counts.peers_dialled, is_first() ? kNeighbours : 0);
  EXPECT_TRUE(is_first() || counts.writes == 0);
  // A socket for each of the agreement's receivers is all that another rank may open.
  EXPECT_LE(counts.descriptors, 16 + (is_first() ? 4 * kNeighbours : 0));
}

// And a relay in one more. A node whose ranks come far apart does not wait for the last.
TEST_F(Traffic, OfAGatherLeavesANodeInOneWrite) {
  int fewest = INT_MAX;
  for (int tries = 0; tries < 10 && fewest > 2 * comm.node(size - 1); ++tries) {
    comm.barrier();
    const int before = marked_writes;
    gather(0);
    fewest = comm.allreduce(marked_writes - before);
  }
  EXPECT_LE(fewest, 2 * comm.node(size - 1));
}

TEST_F(Traffic, OfDatagramsMakesNoOtherRankDial) {
  const Counts counts = count([&] { halo(2); });
  EXPECT_TRUE(is_first() || counts.peers_dialled == 0);
}

// The late rank has no peers. Any stall of the machine may make a parcel seem lost.
TEST_F(Traffic, OfDatagramsThatHaveComeIsNotRepeated) {
  int repeats = 1;
  for (int tries = 0; tries < 10 && repeats > 0; ++tries) {
    comm = world().dup();
    const int peer = size - 2 - rank;
    const Block out = block_of(rank, peer);
    Block in{};
    const lc_tagged_send send{peer, 0, &out, sizeof out};
    const lc_tagged_receive receive{peer, 0, &in, sizeof in};
    const Counts counts = count([&] {
      EXPECT_EQ(lc_halo_tagged(comm.get(), &send, peer >= 0, &receive, peer >= 0), LC_OK);
    });
    EXPECT_TRUE(peer < 0 || in == block_of(peer, rank));
    repeats = comm.allreduce(counts.writes);
  }
  EXPECT_EQ(repeats, 0);
}

}  // namespace
}  // namespace lc::test
