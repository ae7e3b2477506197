// Seeded jobs in which the link into one node narrows, and bursts of long packets fill its queue.

#include <gmock/gmock.h>

#include <numeric>
#include <random>

#include "protocol/supervisor.hpp"
#include "recovery/node_memory.hpp"

namespace lc::protocol::recovery {
namespace {

using namespace std::chrono_literals;

constexpr NodeId kNarrowed = 1;
constexpr Duration kTimeOfAByte = 4us;          // 2 Mbit/s.
constexpr size_t kLongestPacketBytes = 65'000;  // As a kernel sends them on a quick path.
constexpr size_t kHeaderBytes = 66;
constexpr Duration kTick = 5ms;

class NarrowedJob {
 public:
  NarrowedJob(const std::vector<uint32_t>& node_of, Duration queue, uint64_t seed)
      : most_queued_bytes_(queue / kTimeOfAByte),
        layout_(std::make_shared<Layout>(node_of)),
        members_(node_of.size()),
        random_(seed) {
    std::iota(members_.begin(), members_.end(), 0);
    for (NodeId node = 0; node < layout_->node_count(); ++node)
      memories_.emplace_back(*layout_, node);
    for (const JobRank rank : members_) processes_.emplace_back(*this, rank);
    for (Process& process : processes_) {
      NodeMemory& memory = memories_[layout_->node_of(process.self)];
      process.supervisor.watch(
          {1, process.self, layout_, members_, &memory.ledger(), memory.board(), false});
      run(draw(1, 4) * kTick);
    }
    run(500ms);
  }

  // The first burst fills the queue. Data stalls on any paths through it, for any time.
  void congest(Duration span) {
    std::map<std::pair<JobRank, JobRank>, bool> stalls;
    const JobRank engine = layout_->ranks_on(kNarrowed).front();
    for (NodeId node = 0; node < layout_->node_count(); ++node) {
      const JobRank other = layout_->ranks_on(node).front();
      if (other != engine) stalls[{engine, other}] = stalls[{other, engine}] = true;
    }
    const Time end = now_ + span;
    const size_t longest_gap = draw(0, 6);
    for (int i = 0; i < 8; ++i, run(draw(0, longest_gap) * kTick)) enqueue_data();
    for (run(200ms); now_ < end; run(std::min<Duration>(100ms, end - now_))) {
      for (size_t packets = draw(0, 9) == 0 ? draw(1, 6) : 0; packets > 0; --packets)
        enqueue_data();
      for (auto& [path, is_stalled] : stalls) {
        is_stalled ^= draw(0, 19) == 0;
        Process& sender = processes_[path.first];
        if (is_stalled && sender.supervisor.handle_stalled(path.second, now_)) sender.due_at = now_;
      }
    }
  }

  void run(Duration span) {
    for (const Time end = now_ + span; now_ < end; now_ += kTick) {
      drain();
      for (Process& process : processes_) {
        if (now_ < rest_stop_at || layout_->node_of(process.self) == kNarrowed) process.step();
      }
    }
  }

  Time now() const { return now_; }
  size_t draw(size_t least, size_t most) { return least + random_() % (most - least + 1); }

  Time rest_stop_at = kNever;
  std::map<Rank, std::string> errors;

 private:
  struct Packet {
    size_t bytes;
    JobRank from, to;
    Bytes datagram;  // Empty for data.
  };

  struct Process : DatagramSink {
    Process(NarrowedJob& owner, JobRank rank)
        : job(owner), self(rank), supervisor(Timing(2s, 60s), *this) {}

    void send(JobRank to, ByteView datagram) override {
      Packet packet{kHeaderBytes + datagram.size(), self, to, {datagram.begin(), datagram.end()}};
      if (job.layout_->node_of(to) == kNarrowed && job.layout_->node_of(self) != kNarrowed)
        return job.enqueue(std::move(packet));
      job.processes_[to].socket.push_back(std::move(packet));
    }

    void step() {
      if (socket.empty() && job.now_ < due_at) return;
      for (const Packet& packet : std::exchange(socket, {})) {
        packet.datagram.empty()
            ? supervisor.handle_data(job.now_)
            : supervisor.handle_datagram(packet.from, packet.datagram, job.now_);
      }
      due_at = supervisor.advance(job.now_);
      for (const auto& [comm, outcome] : supervisor.take_outcomes())
        job.errors[self] = outcome.complaint.detail;
    }

    NarrowedJob& job;
    JobRank self;
    Supervisor supervisor;
    std::vector<Packet> socket;
    Time due_at{0};
  };

  void enqueue_data() {
    const size_t bytes = std::min(draw(1500, 3 * kLongestPacketBytes), kLongestPacketBytes);
    enqueue({.bytes = bytes, .to = layout_->ranks_on(kNarrowed).front()});
  }

  void enqueue(Packet packet) {
    if (queued_bytes_ + packet.bytes > most_queued_bytes_) return;
    if (queue_.empty()) link_free_at_ = now_;
    queued_bytes_ += packet.bytes;
    queue_.push_back(std::move(packet));
  }

  void drain() {
    for (; !queue_.empty(); queue_.pop_front()) {
      Packet& packet = queue_.front();
      const Time through_at = link_free_at_ + static_cast<int64_t>(packet.bytes) * kTimeOfAByte;
      if (through_at > now_) return;
      link_free_at_ = through_at;
      queued_bytes_ -= packet.bytes;
      processes_[packet.to].socket.push_back(std::move(packet));
    }
  }

  const size_t most_queued_bytes_;
  std::shared_ptr<Layout> layout_;
  std::vector<JobRank> members_;
  std::mt19937_64 random_;
  std::deque<NodeMemory> memories_;
  std::deque<Process> processes_;
  std::deque<Packet> queue_;
  size_t queued_bytes_ = 0;
  Time link_free_at_{0};
  Time now_{0};
};

const std::vector<uint32_t> kFourNodes = {0, 1, 1, 2, 3, 3, 3, 3};

TEST(NarrowLink, AQueueThatIsAllowedEvictsNobodyHoweverOftenItFills) {
  for (const std::vector<uint32_t>& node_of : {kFourNodes, {0, 1}, {0, 1, 2, 3, 4, 5, 6, 7, 8}}) {
    for (uint64_t seed = 0; seed < 200; ++seed) {
      NarrowedJob job(node_of, seed % 2 == 0 ? 1000ms : 1200ms, seed);
      job.congest(4s);
      job.run(2s);
      EXPECT_THAT(job.errors, testing::IsEmpty()) << node_of.size() << " ranks, seed " << seed;
    }
  }
}

TEST(NarrowLink, ALossAsTheQueueAppearsIsReportedInTime) {
  for (uint64_t seed = 0; seed < 1000; ++seed) {
    NarrowedJob job(kFourNodes, 1200ms, seed);
    job.rest_stop_at = job.now() + job.draw(0, seed % 2 == 0 ? 30 : 400) * kTick;
    job.congest(job.rest_stop_at + 1950ms - job.now());
    EXPECT_EQ(job.errors.count(1) + job.errors.count(2), 2) << "seed " << seed;
  }
}

}  // namespace
}  // namespace lc::protocol::recovery
