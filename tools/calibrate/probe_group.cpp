#include "calibrate/probe_group.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <cmath>

#include "base/clock.hpp"
#include "base/error.hpp"
#include "base/wire.hpp"
#include "bootstrap/transport_choice.hpp"
#include "calibrate/samples.hpp"

namespace lc::calibrate {
namespace {

using namespace std::chrono_literals;

// Several times the longest that a leader keeps another waiting.
constexpr std::chrono::seconds kLongestWait = 120s;
// The other ranks wait through the whole calibration.
constexpr std::chrono::seconds kLongestCalibration = 900s;
constexpr Duration kLongestSleep = 100ms;
constexpr Duration kLongestGoodbye = 5s;

}  // namespace

ProbeGroup::ProbeGroup() {
  const lc_config config = LC_CONFIG_INIT;
  const Settings settings = load_settings(config);
  bootstrap::Discovery discovery(bootstrap::find_exchange(config, settings), settings);
  transport_ = bootstrap::choose_transport(discovery, settings).transport;
  roster_ = discovery.join({.transport = transport_->address(), .pid = ::getpid()});
  const auto address_of = [this](JobRank rank) { return roster_.cards.at(rank).transport; };
  transport_->start(roster_.self, address_of, roster_.key, -1);
  for (JobRank rank = 0; rank < roster_.cards.size(); ++rank) {
    if (roster_.node_of[rank] == leaders_.size()) leaders_.push_back(rank);
  }
}

void ProbeGroup::leave() {
  if (!speaks()) {
    const Time overdue_from = monotonic_now() + kLongestCalibration;
    while (!take(node(), Kind::kEnd, overdue_from)) poll(kLongestSleep);
    return;
  }
  for (JobRank rank = roster_.self + 1; rank < roster_.cards.size(); ++rank) {
    if (roster_.node_of[rank] == node()) send_to_rank(rank, Kind::kEnd, 0);
  }
  const Time limit = monotonic_now() + kLongestGoodbye;
  while (!transport_->drained() && monotonic_now() < limit) poll(1ms);
}

void ProbeGroup::send(NodeId to, Kind kind, int64_t value) {
  send_to_rank(leaders_[to], kind, value);
}

void ProbeGroup::send_to_rank(JobRank to, Kind kind, int64_t value) {
  Bytes head;
  WireWriter(head).put(kind, value);
  transport_->send(to, kind == Kind::kEnd ? net::Lane::kBulk : net::Lane::kControl, head, {});
}

void ProbeGroup::send_load(NodeId to, size_t bytes, bool wants_receipt) {
  Bytes head;
  WireWriter(head).put(Kind::kLoad, int64_t{wants_receipt});
  transport_->send(leaders_[to], net::Lane::kBulk, head, load_.next(bytes));
}

void ProbeGroup::Intake::note(Time now) {
  if (frames++ == 0) first = now;
  last = now;
}

net::Body ProbeGroup::Room::next(size_t bytes) {
  if (used + bytes > memory.size()) used = 0;
  return {std::span(memory).subspan(std::exchange(used, used + bytes), bytes)};
}

net::Body ProbeGroup::place_body(JobRank /*from*/, ByteView /*head*/, uint64_t body_bytes) {
  return sink_.next(std::min(body_bytes, kRoomBytes));
}

void ProbeGroup::on_frame(JobRank from, ByteView head, net::Body /*body*/) {
  Kind kind{};
  int64_t value = 0;
  WireReader(head).get_into(kind, value);
  if (kind == Kind::kPing) {
    send_to_rank(from, Kind::kPong, value);
  } else if (kind == Kind::kLoad) {
    intake_.note(monotonic_now());
    if (value != 0) send_to_rank(from, Kind::kPong, 0);
  } else {
    inbox_.emplace(std::pair(from, kind), kind == Kind::kPong ? monotonic_now().count() : value);
  }
}

std::string ProbeGroup::name_of(JobRank rank) const {
  return fmt::format("rank {} on {}", rank, roster_.hosts[roster_.node_of[rank]]);
}

std::optional<int64_t> ProbeGroup::take(NodeId from, Kind kind, Time waiting_since) {
  const JobRank rank = leaders_[from];
  if (const auto [oldest, end] = inbox_.equal_range({rank, kind}); oldest != end) {
    return inbox_.extract(oldest).mapped();
  }
  if (lost_.contains(rank)) {
    throw Error(LC_ERR_FAILED, fmt::format("lost {}: {}", name_of(rank), lost_[rank]));
  }
  if (monotonic_now() - waiting_since > kLongestWait) {
    throw Error(LC_ERR_FAILED,
                fmt::format("{} has not answered for {} s", name_of(rank), kLongestWait.count()));
  }
  return std::nullopt;
}

int64_t ProbeGroup::await(NodeId from, Kind kind) {
  for (const Time since = monotonic_now();; poll(kLongestSleep)) {
    if (const auto value = take(from, kind, since)) return *value;
  }
}

double ProbeGroup::median(std::optional<double> figure) {
  if (node() != 0) {
    send(0, Kind::kFigure, std::bit_cast<int64_t>(figure.value_or(NAN)));
    return std::bit_cast<double>(await(0, Kind::kFigure));
  }
  Samples figures;
  if (figure) figures.add(*figure);
  for (NodeId other = 1; other < nodes(); ++other) {
    const auto theirs = std::bit_cast<double>(await(other, Kind::kFigure));
    if (!std::isnan(theirs)) figures.add(theirs);
  }
  for (NodeId other = 1; other < nodes(); ++other) {
    send(other, Kind::kFigure, std::bit_cast<int64_t>(figures.median()));
  }
  poll(Duration::zero());
  return figures.median();
}

}  // namespace lc::calibrate
