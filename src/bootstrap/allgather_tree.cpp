#include "bootstrap/allgather_tree.hpp"

#include <fmt/format.h>
#include <poll.h>

#include <algorithm>
#include <thread>

#include "base/clock.hpp"
#include "base/out_of_memory.hpp"
#include "bootstrap/rank_list.hpp"

namespace lc::bootstrap {
namespace {

// A table must arrive, however slow the network. All else that could be lost is an explanation,
// and a neighbour that has been cut off should not hold us up for that.
constexpr Duration kTableTimeout = std::chrono::seconds(20);
constexpr Duration kFarewellTimeout = std::chrono::seconds(1);

}  // namespace

AllgatherTree::AllgatherTree(Tree tree, uint32_t ranks, std::string self, Time deadline)
    : ranks_(ranks), self_(std::move(self)), root_(!tree.parent), deadline_(deadline) {
  if (tree.parent) add(std::move(*tree.parent), Kind::kParent);
  for (Link& child : tree.children) add(std::move(child), Kind::kChild);
}

AllgatherTree::~AllgatherTree() {
  const Time deadline =
      std::min(deadline_, std::max(table_due_, monotonic_now() + kFarewellTimeout));
  // All in turn, or each peer would wait until those before it had had a core to read with.
  if_memory_allows([&] {
    while (!peers_.empty()) {
      for (auto at = peers_.begin(); at != peers_.end();)
        at = at->second.link.try_to_drain(deadline) ? peers_.erase(at) : std::next(at);
      if (!peers_.empty()) std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
  });
}

void AllgatherTree::Peer::send(const std::shared_ptr<const Bytes>& encoded) {
  if (mender) {
    mender->hurry();
  } else {
    link.send_encoded(*encoded);
  }
  if (!ends) return;
  unconfirmed.push_back(encoded);
  ++ends->sent;
}

void AllgatherTree::add_leaf(Link link) { add(std::move(link), Kind::kLeaf); }

size_t AllgatherTree::leaves() const {
  return std::ranges::count_if(peers_,
                               [](const auto& peer) { return peer.second.kind == Kind::kLeaf; });
}

void AllgatherTree::add(Link link, Kind kind) {
  const int fd = link.fd();
  watcher_.watch(fd);
  peers_.emplace(fd, Peer{std::move(link), kind});
}

void AllgatherTree::service() {
  for (const int fd : watcher_.take_changed()) listen_to(fd);
}

void AllgatherTree::listen_to(int fd) {
  const auto found = peers_.find(fd);
  if (found == peers_.end()) return;
  Peer& peer = found->second;
  if (peer.mender) return end_mending(fd);
  while (auto message = peer.link.receive()) {
    if (peer.ends) ++peer.ends->received;
    handle(peer, std::move(*message));
  }
  if (peer.link.state() == Link::State::kOpen) return;
  if (peer.ends && peer.link.was_reset() && !peer.said_goodbye) return begin_mending(fd);

  const Kind kind = peer.kind;
  if (kind == Kind::kLeaf && peer.link.state() == Link::State::kGarbled) {
    peer.waiting = true;
    fail(self_ + " cannot read a rank's message: its library may be of another version");
  }
  if (kind != Kind::kLeaf && !peer.said_goodbye && !peer.link.was_reset())
    has_lost_a_neighbour_ = true;
  peers_.erase(found);
  // The launcher reports a leaf's end itself, and knows better how it came about.
  if (kind == Kind::kLeaf) return;
  fail(fmt::format("a process that {} was connected to has ended", self_));
}

void AllgatherTree::mend_resets() {
  for (auto& [fd, peer] : peers_) {
    if (peer.kind == Kind::kLeaf || peer.ends) continue;
    peer.ends = Mender::ends_of(peer.link);
    peer.link.keep_alive();
  }
}

void AllgatherTree::await_delivery() {
  const auto is_behind = [](const auto& entry) {
    const Peer& peer = entry.second;
    return peer.ends && !peer.said_goodbye && (peer.mender || !peer.link.is_drained());
  };
  const Time deadline = std::max(table_due_, monotonic_now() + kFarewellTimeout);
  for (service(); monotonic_now() < deadline && std::ranges::any_of(peers_, is_behind); service())
    await_events({fd()}, POLLIN, monotonic_now() + std::chrono::milliseconds(1));
}

void AllgatherTree::begin_mending(int fd) {
  auto entry = peers_.extract(fd);
  Peer& peer = entry.mapped();
  peer.mender = std::make_unique<Mender>(*peer.ends);
  peer.link = Link(Fd());
  if (in_round_ || failure_ || abort_) peer.mender->hurry();
  entry.key() = peer.mender->fd();
  watcher_.watch(entry.key());
  peers_.insert(std::move(entry));
}

void AllgatherTree::end_mending(int fd) {
  if (!peers_.at(fd).mender->has_ended()) return;
  auto entry = peers_.extract(fd);
  Peer& peer = entry.mapped();
  std::optional<Mender::Mended> mended = std::exchange(peer.mender, nullptr)->take();
  const uint64_t missed = peer.ends->sent - (mended ? mended->delivered : 0);
  if (!mended || missed > peer.unconfirmed.size())
    return fail(fmt::format("a connection of {} was reset, and could not be made again", self_));
  peer.link = std::move(mended->link);
  for (const auto& message : std::span(peer.unconfirmed).last(missed))
    peer.link.send_encoded(*message);
  entry.key() = peer.link.fd();
  watcher_.watch(entry.key());  // A new socket is writable, so it is listened to next.
  peers_.insert(std::move(entry));
}

void AllgatherTree::handle(Peer& from, Message message) {
  if (auto* record = std::get_if<Record>(&message); record && from.kind != Kind::kParent) {
    if (!failure_ && !abort_) from.unconfirmed.clear();  // It has had the last table.
    from.waiting = !failure_;
    if (failure_ && from.kind == Kind::kLeaf) from.link.send(*failure_);
    collect(std::move(*record));
  } else if (auto* table = std::get_if<Table>(&message); table && from.kind == Kind::kParent) {
    if (!failure_ && !abort_) from.unconfirmed.clear();
    end_round(std::move(*table));
  } else if (std::holds_alternative<GiveUp>(message) && from.kind != Kind::kParent) {
    if (from.waiting) give_up();
  } else if (const auto* failure = std::get_if<Failure>(&message)) {
    fail(failure->reason);
  } else if (const auto* order = std::get_if<Abort>(&message)) {
    abort(*order);
  } else if (std::holds_alternative<Goodbye>(message)) {
    from.said_goodbye = true;
  } else if (!std::holds_alternative<Presence>(message)) {  // That may have crossed the Welcome.
    fail(self_ + " received a message that has no place in start-up");
  }
}

void AllgatherTree::send_up(const Message& message) {
  for (auto& [fd, peer] : peers_) {
    if (peer.kind == Kind::kParent) peer.send(message);
  }
}

void AllgatherTree::contribute(Record record) {
  waiting_ = true;
  collect(std::move(record));
}

void AllgatherTree::collect(Record record) {
  if (failure_) return;
  if (!std::exchange(in_round_, true)) {
    for (auto& [fd, peer] : peers_) {
      if (peer.mender) peer.mender->hurry();
    }
  }
  in_last_round_ = record.is_last != 0;
  if (!root_) return send_up(std::move(record));
  if (record.rank >= ranks_) {
    return fail(fmt::format("there is no rank {} in a job of {}", record.rank, ranks_));
  }
  if (!records_.emplace(record.rank, std::move(record.bytes)).second) {
    return fail(fmt::format("two processes claim to be rank {}", record.rank));
  }
  if (records_.size() < ranks_) return;
  Table table;
  for (auto& [rank, bytes] : std::exchange(records_, {})) table.records.push_back(std::move(bytes));
  end_round(std::move(table));
}

void AllgatherTree::end_round(Table table) {
  if (table.records.size() != ranks_) {
    return fail(fmt::format("{} expects {} ranks, but the job has {}", self_, ranks_,
                            table.records.size()));
  }
  in_round_ = false;
  finished_ = in_last_round_;
  table_due_ = monotonic_now() + kTableTimeout;
  std::shared_ptr<const Bytes> encoded;  // Once, for a launcher may have hundreds of leaves.
  for (auto& [fd, peer] : peers_) {
    if (!std::exchange(peer.waiting, false)) continue;
    if (!encoded) encoded = std::make_shared<const Bytes>(to_bytes(Message(table)));
    peer.send(encoded);
  }
  if (std::exchange(waiting_, false)) table_ = std::move(table);
}

void AllgatherTree::give_up() {
  if (!root_) return send_up(GiveUp{});
  if (records_.empty()) return;  // The round has just ended after all.
  const auto absent = [&](JobRank rank) { return !records_.contains(rank); };
  fail(name_those("rank", ranks_, absent) + " did not join the job within the start-up timeout");
}

// Echoing a failure to its sender is simpler than not, and it goes no further.
void AllgatherTree::fail(const std::string& reason) {
  if (failure_) return;
  failure_ = Failure{reason};
  for (auto& [fd, peer] : peers_) {
    if (peer.kind == Kind::kLeaf && !std::exchange(peer.waiting, false)) continue;
    peer.send(*failure_);
  }
}

void AllgatherTree::abort(const Abort& abort) {
  if (abort_) return;
  abort_ = abort;
  for (auto& [fd, peer] : peers_) {
    if (peer.kind != Kind::kLeaf) peer.send(abort);
  }
}

void AllgatherTree::say_goodbye() {
  for (auto& [fd, peer] : peers_) {
    if (peer.kind != Kind::kLeaf) peer.send(Goodbye{});
  }
}

}  // namespace lc::bootstrap
