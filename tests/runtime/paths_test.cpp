// Reads the recorded paths of real runs, to see that the tree formed from the arrivals. Needs 16
// nodes of three ranks, in rows of four, with a tree of radix four.

#include <filesystem>
#include <fstream>

#include "runtime/job.hpp"
#include "support/scoped_environment.hpp"

namespace lc::test {
namespace {

constexpr int kRanksPerNode = 3;
constexpr int kRowNodes = 4;
constexpr size_t kVectorCount = 128 * 1024;
constexpr int kPieces = 32;  // Of 32 KiB.

struct Event {
  int rank;
  int64_t time_ns;
  std::string what;
  int piece = 0;
  int peer;
  int ranks;
};

struct Lateness {
  int first_rank;
  int ranks;
};

class Paths : public Job, public ::testing::WithParamInterface<Lateness> {
 protected:
  // Returns true on the one rank that has read the events.
  bool record_allreduce(size_t count) {
    int id = getpid();
    comm.broadcast(std::span(&id, 1), 0);
    const auto folder = std::filesystem::temp_directory_path() / ("lc-paths-" + std::to_string(id));
    {
      const testing::ScopedEnvironment environment{{"LATECOMER_PATHS", folder}};
      latecomer::Communicator traced = latecomer::Communicator::init();
      std::vector<double> data = input_of(rank, count);
      const auto [first, ranks] = GetParam();
      if (rank >= first && rank < first + ranks) std::this_thread::sleep_for(1500ms);
      traced.allreduce(data, data);
      EXPECT_TRUE(data == total_of(size, count));
    }
    comm.barrier();
    if (rank != 0) return false;
    for (int other = 0; other < size; ++other) read(folder, other);
    std::filesystem::remove_all(folder);
    for (const Event& event : events_) {
      if (event.what == "entered") last_arrival_ns_ = std::max(last_arrival_ns_, event.time_ns);
    }
    return true;
  }

  template <typename Filter>
  int count(std::string_view what, Filter filter) const {
    return std::ranges::count_if(events_,
                                 [&](auto& event) { return event.what == what && filter(event); });
  }
  int count_on_late_node(std::string_view what) const { return count(what, on_late_node); }

  static bool on_late_node(const Event& event) {
    return event.rank / kRanksPerNode == GetParam().first_rank / kRanksPerNode;
  }
  bool early(const Event& event) const { return event.time_ns < last_arrival_ns_ - 100'000'000; }

 private:
  void read(const std::filesystem::path& folder, int other) {
    std::ifstream file(folder / ("paths-" + std::to_string(other) + ".csv"));
    std::string line;
    std::getline(file, line);
    while (std::getline(file, line)) {
      std::ranges::replace(line, ',', ' ');
      Event event{other};
      uint64_t unused = 0;
      uint64_t seq = 0;
      std::istringstream(line) >> event.time_ns >> unused >> seq >> event.what >> event.piece >>
          event.peer >> event.ranks;
      if (seq == 2) events_.push_back(event);  // The first is lc_init's barrier.
    }
  }

  std::vector<Event> events_;
  int64_t last_arrival_ns_ = 0;
};

TEST_P(Paths, ALateValueMeetsFinishedSumsAndGoesStraightToTheTop) {
  if (!record_allreduce(1)) return;
  EXPECT_GE(count("sent_report_to_witness",
                  [&](auto& event) { return on_late_node(event) && !early(event); }),
            2);
  // No other node's report has waited for it.
  EXPECT_EQ(count("sent_report", [&](auto& event) { return !early(event); }), 0);
  EXPECT_LE(count("sent_report_to_witness", [&](auto& event) { return !early(event); }), 3);
}

TEST_P(Paths, ALateVectorIsSentOnceAndTheResultReceivedOnce) {
  if (!record_allreduce(kVectorCount)) return;
  constexpr int kOwned = kPieces / kRowNodes;
  constexpr int kRooted = kPieces / 16;
  // Sums that went ahead are not the late vector, nor are those of a row that go up without the
  // late rank. The ranks of a late node may send both too.
  const auto late_part = [&](auto& event) {
    return on_late_node(event) && !early(event) &&
           (event.ranks == 1 || event.ranks == kRanksPerNode);
  };
  const auto to_an_owner = [&](auto& event) {
    return late_part(event) && event.peer / kRowNodes == event.rank / kRanksPerNode / kRowNodes;
  };
  EXPECT_EQ(count("sent_contribution", to_an_owner), kPieces - kOwned);
  EXPECT_LE(count("sent_contribution", late_part), kPieces - kRooted);
  EXPECT_EQ(
      count_on_late_node("received_result") + count_on_late_node("received_result_for_substitute"),
      kPieces - kRooted);
  if (GetParam().ranks == 1) {
    const auto raw = [&](auto& event) {
      return on_late_node(event) && !early(event) && event.ranks == 1;
    };
    EXPECT_EQ(count("sent_contribution", raw), kPieces - kRooted) << "it travels unsummed";
  }
  const auto in_its_stead = [](auto& event) {
    const int owner = event.peer - event.peer % kRowNodes + event.piece % kRowNodes;
    return owner == GetParam().first_rank / kRanksPerNode;
  };
  EXPECT_EQ(count("sent_result_for_substitute", in_its_stead), kOwned);
  // On a busy machine a neighbour may start late too, and take this node for its substitute.
  const auto of_its_own = [](auto& event) {
    return on_late_node(event) && event.piece % kRowNodes == event.rank / kRanksPerNode % kRowNodes;
  };
  EXPECT_EQ(count("sent_result", of_its_own), 0) << "none of its fan-out is left for it";
}

TEST_P(Paths, EarlyVectorsAreCombinedBeforeTheLateOneComes) {
  if (!record_allreduce(kVectorCount)) return;
  // Afterwards no other node sends anything less than the rest of a row, unless it relays the late
  // part...
  constexpr int kRowRanks = kRowNodes * kRanksPerNode;
  const int late_row = GetParam().first_rank / kRowRanks;
  const auto relayed = [&](auto& event) {
    return event.rank / kRowRanks == late_row && event.peer / kRowNodes != late_row &&
           event.ranks <= GetParam().ranks;
  };
  EXPECT_EQ(count("sent_contribution",
                  [&](auto& event) {
                    return !early(event) && !on_late_node(event) && !relayed(event) &&
                           event.ranks < kRowRanks - kRanksPerNode;
                  }),
            0);
  // ...which was summed beforehand, except the pieces that an absent node owns.
  EXPECT_GE(count("combined",
                  [&](auto& event) {
                    return early(event) && event.rank / kRowRanks == late_row &&
                           event.ranks >= kRowRanks - kRanksPerNode;
                  }),
            GetParam().ranks == 1 ? kPieces : kPieces - kPieces / kRowNodes);
  if (GetParam().ranks == 1) {
    EXPECT_EQ(count_on_late_node("fold_final"), 0) << "its input follows the early sums as it lies";
  }
}

INSTANTIATE_TEST_SUITE_P(Late, Paths,
                         ::testing::Values(Lateness{0, 1}, Lateness{19, 1}, Lateness{0, 3},
                                           Lateness{21, 3}));

}  // namespace
}  // namespace lc::test
