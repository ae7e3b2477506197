#include "sim/results/recorder.hpp"

#include <numeric>

#include "sim/results/floor.hpp"

namespace lc::sim {

using workload::to_us;

namespace {
constexpr int kSamplesInFloor = 64;
constexpr size_t kMostSamples = 1024;
constexpr size_t kLinksKept = 8;
}  // namespace

Recorder::Recorder(const Scenario& scenario, const protocol::Layout& layout, const Program& program,
                   uint32_t chosen_step)
    : program_(program),
      warmup_steps_(scenario.warmup_steps),
      chosen_turn_(warmup_steps_ + chosen_step),
      record_{.chosen_step = chosen_step},
      sample_interval_(floor_of(scenario, chosen_step) / kSamplesInFloor + Duration(1)) {
  for (Rank rank = 0; rank < scenario.workload.ranks; ++rank) {
    record_.ranks.push_back({layout.node_of(rank)});
  }
}

Recorder::OpenStep& Recorder::open_step(uint32_t step) {
  OpenStep& open = open_steps_[step];
  open.arrivals.resize(record_.ranks.size());
  open.ends.resize(record_.ranks.size());
  return open;
}

void Recorder::close_step(std::span<const Leg> path) {
  const auto closed = open_steps_.extract(open_steps_.begin());
  auto& [arrivals, ends] = closed.mapped();
  if (closed.key() < warmup_steps_) {
    origin_ = std::ranges::max(ends);
    return;
  }
  for (Time& time : arrivals) time -= origin_;
  for (Time& time : ends) time -= origin_;
  add_step(record_, arrivals, ends);
  if (closed.key() != chosen_turn_) return;
  for (const Leg& leg : path) {
    record_.path.push_back({std::string(name_of(leg.stage)), leg.node, to_us(leg.end - origin_)});
  }
}

void Recorder::note_message(const Transfer& transfer, const protocol::Message& message, Time now) {
  for (const protocol::Message& more : message.merged()) note_message(transfer, more, now);
  if (!is_chosen(message.seq)) return;
  const Program::Entry& entry = program_[message.seq];
  record::MessageRow row{.call = std::string(name_of(entry.role)),
                         .part = entry.part,
                         .topic = std::string(topic_name(message)),
                         .from = transfer.from,
                         .to = transfer.to,
                         .bytes = transfer.bytes,
                         .sent_us = to_us(transfer.posted),
                         .received_us = to_us(now),
                         .queued_us = to_us(transfer.queued)};
  std::visit(
      [&](const auto& topic) {
        if constexpr (requires { topic.piece; }) row.piece = topic.piece;
        if constexpr (requires { topic.ranks; }) row.ranks = topic.ranks;
        if constexpr (requires { topic.duty; })
          row.topic += topic.duty == protocol::Result::Duty::kSubstitute ? "_for_substitute" : "";
      },
      message.topic);
  const std::lock_guard lock(rows_mutex_);
  record_.messages.push_back(std::move(row));
}

void Recorder::note_work(Seq seq, std::string_view what, NodeId node, int64_t rank, uint32_t piece,
                         Time start, Time end) {
  if (!is_chosen(seq)) return;
  const std::lock_guard lock(rows_mutex_);
  record_.work.push_back({std::string(name_of(program_[seq].role)), program_[seq].part,
                          std::string(what), node, rank, piece, to_us(start), to_us(end)});
}

bool Recorder::wants_links(Time now) const {
  return now >= sample_due_ && open_steps_.contains(chosen_turn_);
}

void Recorder::note_links(Time now, std::vector<record::LinkRow> links) {
  samples_.push_back(std::move(links));
  if (samples_.size() == kMostSamples) {
    for (size_t i = 1; i < kMostSamples / 2; ++i) samples_[i] = std::move(samples_[2 * i]);
    samples_.resize(kMostSamples / 2);
    sample_interval_ *= 2;
  }
  sample_due_ = now + sample_interval_;
}

// The last node to arrive, and those where packets waited longest over the step.
void Recorder::keep_telling_links() {
  std::vector<double> interest(samples_.front().size());
  for (const auto& sample : samples_) {
    for (const record::LinkRow& link : sample) interest[link.node] += link.queue_us;
  }
  if (record_.chosen_step < record_.steps.size()) {
    interest[record_.ranks[record_.steps[record_.chosen_step].last_rank].node] = HUGE_VAL;
  }
  std::vector<NodeId> nodes(interest.size());
  std::iota(nodes.begin(), nodes.end(), 0);
  std::ranges::stable_sort(nodes, std::greater(), [&](NodeId node) { return interest[node]; });
  nodes.resize(std::min(nodes.size(), kLinksKept));
  for (const NodeId node : nodes) {
    for (const auto& sample : samples_) record_.links.push_back(sample[node]);
  }
}

// Some of these rows come before the warm-up has ended on every rank.
void Recorder::count_from_origin() {
  const auto shift = [&](auto&... us) { ((us = to_us(workload::from_us(us) - origin_)), ...); };
  for (record::MessageRow& row : record_.messages) shift(row.sent_us, row.received_us);
  for (record::WorkRow& row : record_.work) shift(row.start_us, row.end_us);
  for (record::LinkRow& row : record_.links) shift(row.at_us);
}

record::Record Recorder::take() {
  if (!samples_.empty()) keep_telling_links();
  count_from_origin();
  for (const protocol::RelievedNode& row : stats_.relieved_nodes())
    record_.relieved.push_back({row.node, std::string(row.reason()), row.operations, row.slowdown});
  // Only the rows that one node wrote are in a fixed order.
  std::ranges::stable_sort(record_.messages, {},
                           [](const auto& row) { return std::pair(row.sent_us, row.to); });
  std::ranges::stable_sort(record_.work, {},
                           [](const auto& row) { return std::pair(row.start_us, row.node); });
  return std::move(record_);
}

}  // namespace lc::sim
