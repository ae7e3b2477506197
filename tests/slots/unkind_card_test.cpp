// Real players, readers and posters sum over a card whose writes land late, in shreds, or wrong.

#include <gtest/gtest.h>

#include <list>
#include <map>

#include "script/agreement_script.hpp"
#include "script/grid_script.hpp"
#include "script/job.hpp"
#include "slots/node_memory.hpp"
#include "slots/poster.hpp"
#include "slots/reader.hpp"
#include "support/oracle.hpp"

namespace lc::slots {
namespace {

using namespace std::chrono_literals;
using script::Job;
using script::Player;

struct Weather {
  uint64_t set_bytes = 64 * kKiB;
  Duration patience = 1h;  // A step takes a nanosecond.
  // Of 100 writes, so many suffer each of: damage, loss, failure, refusal, and a long delay.
  uint32_t faults = 0;
  bool has_stranger = false;  // Who writes garbage and old writes into any slot.
};

struct Counts {
  uint64_t taken = 0;
  uint64_t unfinished = 0;
  uint64_t too_long = 0;
  uint64_t reliable = 0;
};

std::vector<protocol::Operation> sums_with_many_plans(std::mt19937& random) {
  std::vector<protocol::Operation> operations;
  while (operations.size() < 24) {
    const uint32_t piece_elements = 16 << random() % 3;
    operations.push_back(
        random() % 5 == 0 ? script::sum_of(3)
                          : script::sum_of(1 + random() % 600, piece_elements, 2 + random() % 3));
  }
  return operations;
}

class UnkindJob {
 public:
  UnkindJob(uint32_t seed, const Weather& weather, Counts& counts)
      : random_(seed),
        weather_(weather),
        counts_(counts),
        job_(script::ragged_layout(2 + seed % 6, 3, random_), sums_with_many_plans(random_),
             random_) {
    for (NodeId node = 0; node < job_.layout().node_count(); ++node)
      nodes_.emplace_back(*this, node);
    for (Rank rank = 0; rank < job_.layout().rank_count(); ++rank)
      threads_.emplace_back(*this, rank);
  }

  void run() {
    const auto is_done = [&](const Thread& each) { return job_.has_completed_all(each.rank); };
    for (; !std::ranges::all_of(threads_, is_done); now_ += 1ns) {
      ASSERT_LT(now_, Time(20ms)) << "the job hangs";
      if (random_() % 2 == 0) land_a_shred();
      step(threads_[random_() % threads_.size()]);
    }
    for (Seq seq = 1; seq <= job_.last_seq(); ++seq) {
      const std::vector<double> reference = job_.reference(seq);
      for (NodeId node = 0; node < nodes_.size(); ++node)
        ASSERT_EQ(test::first_difference(job_.result(node, seq), reference), "") << "sum " << seq;
    }
  }

 private:
  struct Write {
    NodeId from;
    Parcel parcel;
    uint64_t start;
    Bytes bytes;
    std::vector<uint32_t> shreds;  // The offsets of those that have yet to land.
    Time not_before{};
    bool fails = false;
  };
  static constexpr uint32_t kShredBytes = 24;  // So trailers tear too.

  struct Node final : script::Carrier, Wire {
    Node(UnkindJob& its_job, NodeId its_id)
        : job(its_job),
          id(its_id),
          memory(job.job_.layout().ranks_on(id).size(), job.weather_.set_bytes),
          poster(memory.area(), job.keys_, job.job_.ledger(id), *this,
                 {id,
                  job.job_.layout().node_count(),
                  {2, 2 * kKiB},
                  job.weather_.patience,
                  [this](NodeId node, const protocol::Operation& operation, script::Topic topic) {
                    const protocol::Layout& layout = job.job_.layout();
                    return topic == script::Topic::kPieces
                               ? script::grid_script(layout, node, operation)
                               : script::agreement_script(layout, node, operation.plan);
                  }}) {
      for (script::Play& play : job.job_.plays(id)) {
        play.carrier = this;
        plays[{play.seq, play.script->topic()}] = &play;
      }
    }

    void send(const script::Head& head, const script::Body& body,
              std::span<const script::Send> sends) override {
      script::Head sealed = head;
      sealed.content.digest = digest_of(job.keys_.bodies, body.bytes);
      const Set set = rota->set_of(head.seq, head.label.topic);
      EXPECT_TRUE(memory.area().rings()[caller].push(sealed, set, body.place, sends).empty());
    }
    Bytes body_of(const Parcel& parcel) {
      const script::Head& head = parcel.head;
      if (head.content.bytes == 0) return {};
      const ByteView bytes =
          plays[{head.seq, head.label.topic}]->buffers->bytes_of({head.content, parcel.place});
      return {bytes.begin(), bytes.end()};
    }
    Status write(const Parcel& parcel, const Trailer& trailer, uint64_t end) override {
      if (job.strikes()) return job.random_() % 2 == 0 ? Status::kLater : Status::kNoLink;
      Bytes bytes = body_of(parcel);
      if (is_veiled(parcel.head)) job.keys_.veil(Gist::of(parcel.head), bytes, bytes.data());
      bytes.resize(bytes.size() + sizeof trailer);
      std::memcpy(&bytes[bytes.size() - sizeof trailer], &trailer, sizeof trailer);
      const uint64_t start = end - bytes.size();
      job.begin({id, parcel, start, std::move(bytes)});
      return Status::kPosted;
    }
    void send_reliably(const Parcel& parcel) override {
      const uint64_t count = parcel.head.operation.plan.piece_elements;
      const bool is_partial = parcel.head.content.form == sum::Form::kPartial;
      const uint64_t own = parcel.head.operation.piece(parcel.head.label.piece).count;
      const bool is_long = is_partial && parcel.head.content.bytes > 12 * std::min(count, own);
      ++(is_long ? job.counts_.too_long : job.counts_.reliable);
      job.job_.post(parcel.send.to, {parcel.head, body_of(parcel)});
    }

    UnkindJob& job;
    NodeId id;
    NodeMemory memory;
    Poster poster;
    std::map<std::pair<Seq, script::Topic>, script::Play*> plays;
    uint32_t caller = 0;
    const Rota* rota = nullptr;  // The caller's.
  };

  struct Thread {
    Thread(UnkindJob& job, Rank its_rank)
        : rank(its_rank),
          node(job.nodes_[job.job_.layout().node_of(rank)]),
          index(job.job_.layout().local_index(rank)),
          player(job.job_.ledger(node.id), script::queue_of_rank(index)),
          reader(node.memory.area(), job.keys_, job.job_.ledger(node.id),
                 {node.id, index, static_cast<uint32_t>(node.memory.area().rings().size())}) {}

    Rank rank;
    Node& node;
    uint32_t index;
    Player player;
    Reader reader;
    Rota rota;
    std::optional<Reader::Landed> landed;
    Seq entered = 0;
    Time paused_until{};
  };

  bool strikes() { return random_() % 100 < weather_.faults; }

  void begin(Write write) {
    for (uint32_t offset = 0; offset < write.bytes.size(); offset += kShredBytes)
      write.shreds.push_back(offset);
    std::ranges::shuffle(write.shreds, random_);
    if (strikes()) write.bytes[random_() % write.bytes.size()] ^= std::byte{4};
    write.fails = strikes();
    if (write.fails || strikes()) write.shreds.resize(random_() % write.shreds.size());
    if (strikes()) write.not_before = now_ + 3 * weather_.patience;
    writes_.push_back(std::move(write));
  }

  void land_a_shred() {
    if (writes_.empty()) return;
    const auto write = std::next(writes_.begin(), random_() % writes_.size());
    if (now_ < write->not_before) return;
    const NodeId to = write->parcel.send.to;
    const std::span<std::byte> sets = nodes_[to].memory.area().sets();
    for (int left = 1 + random_() % 12; left > 0 && !write->shreds.empty(); --left) {
      const ByteView rest = ByteView(write->bytes).subspan(write->shreds.back());
      copy_bytes(rest.first(std::min<size_t>(kShredBytes, rest.size())),
                 &sets[write->start + write->shreds.back()]);
      write->shreds.pop_back();
    }
    if (!write->shreds.empty()) return;
    if (write->fails) nodes_[write->from].poster.on_failed(to);
    const script::Head& head = write->parcel.head;
    nodes_[write->from].poster.on_written(
        to, head.label.topic == script::Topic::kPieces ? head.content.bytes : 0);
    if (weather_.has_stranger && random_() % 8 == 0) meddle(*write);
    writes_.erase(write);
  }

  // It repeats an earlier write, at any node, in the place of the latest.
  void meddle(const Write& latest) {
    const std::span<std::byte> sets = nodes_[random_() % nodes_.size()].memory.area().sets();
    const uint64_t end = latest.start + latest.bytes.size();
    if (random_() % 2 == 0) overheard_ = latest.bytes;
    if (overheard_.size() <= end) copy_bytes(overheard_, &sets[end - overheard_.size()]);
  }

  void step(Thread& thread) {
    if (now_ < thread.paused_until) return;
    if (random_() % 500 == 0) thread.paused_until = now_ + 1ns * (random_() % 3000);
    thread.node.caller = thread.index;
    thread.node.rota = &thread.rota;
    if (const auto landed = std::exchange(thread.landed, std::nullopt)) {
      ++(thread.reader.take(*landed, thread.player) ? counts_.taken : counts_.unfinished);
      return;
    }
    const uint32_t lot = random_() % 10;
    if (lot == 0) return enter_or_complete(thread);
    if (lot < 3) return receive(thread);
    if (lot < 6) {
      thread.landed =
          thread.reader.find(random_() % 2 == 0 ? Reader::Haste::kUrgent : Reader::Haste::kIdle);
    } else if (lot < 8 && thread.index == 0) {
      thread.node.poster.take_turn(now_);
    } else {
      thread.player.play(Player::Reach::kAllQueues);
    }
  }

  void enter_or_complete(Thread& thread) {
    job_.complete(thread.rank);
    if (!job_.may_enter(thread.rank)) return;
    job_.enter(thread.rank, thread.player);
    const Seq seq = ++thread.entered;
    for (const script::Topic topic : {script::Topic::kPieces, script::Topic::kAgreement}) {
      const auto play = thread.node.plays.find({seq, topic});
      if (play == thread.node.plays.end()) continue;
      if (topic == script::Topic::kPieces) thread.rota.enter(seq);
      thread.reader.join(*play->second, thread.rota.set_of(seq, topic));
    }
  }

  void receive(Thread& thread) {
    using Answer = Player::Admission::Answer;
    std::optional<Job::Message> message = job_.take_message(thread.node.id, random_());
    if (!message) return;
    const Player::Admission admission = thread.player.admit(message->head);
    if (admission.answer == Answer::kLater) return job_.post(thread.node.id, std::move(*message));
    if (admission.answer == Answer::kUnwanted) return;
    ASSERT_EQ(admission.answer, Answer::kWanted);
    copy_bytes(message->body, admission.room.data());
    thread.player.finish(admission.claim, admission.outcome);
  }

  std::mt19937 random_;
  Weather weather_;
  Counts& counts_;
  Job job_;
  Keys keys_;
  Time now_{};
  std::deque<Node> nodes_;
  std::deque<Thread> threads_;
  std::list<Write> writes_;
  Bytes overheard_;
};

Counts run_jobs(const Weather& weather) {
  Counts counts;
  for (uint32_t seed = 0; seed < 18 && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    UnkindJob(seed, weather, counts).run();
  }
  return counts;
}

// Patience never ends here, so a slot that was overwritten unread would hang the job.
TEST(UnkindCard, TornWritesNeedNoOtherWay) {
  const Counts counts = run_jobs({});
  EXPECT_EQ(counts.reliable, 0);
  EXPECT_GT(counts.taken, 10'000);
  EXPECT_GT(counts.unfinished, 100);
  EXPECT_GT(counts.too_long, 100);
}

TEST(UnkindCard, MessagesWithoutASlotGoTheOtherWay) {
  const Counts counts = run_jobs({.set_bytes = 2 * kKiB});
  EXPECT_GT(counts.reliable, 1000);
  EXPECT_GT(counts.taken, 1000);
}

TEST(UnkindCard, DamagedLostAndLateWritesCostOnlyTime) {
  const Counts counts = run_jobs({.patience = 5us, .faults = 1});
  EXPECT_GT(counts.reliable, 1000);
  EXPECT_GT(counts.taken, 1000);
}

TEST(UnkindCard, WritesThatAreRepeatedElsewhereChangeNoResult) {
  const Counts counts = run_jobs({.patience = 5us, .has_stranger = true});
  EXPECT_GT(counts.reliable, 100);
  EXPECT_GT(counts.taken, 1000);
}

}  // namespace
}  // namespace lc::slots
