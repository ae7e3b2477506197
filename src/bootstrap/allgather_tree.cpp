#include "bootstrap/allgather_tree.hpp"

#include <fmt/format.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/timerfd.h>

#include <algorithm>
#include <thread>

#include "base/clock.hpp"
#include "base/error.hpp"
#include "base/out_of_memory.hpp"
#include "bootstrap/interface.hpp"
#include "bootstrap/rank_list.hpp"

namespace lc::bootstrap {
namespace {

// A table must arrive, however slow the network. All else that could be lost is an explanation,
// and a neighbour that has been cut off should not hold us up for that.
constexpr Duration kTableTimeout = std::chrono::seconds(20);
constexpr Duration kFarewellTimeout = std::chrono::seconds(1);
// After a loss that has taken most of the timeout to find.
constexpr Duration kHastyFarewell = std::chrono::milliseconds(100);
// An lc_init that fails between rounds does not say so, and its ranks may live on.
constexpr Duration kVigilBetweenRounds = std::chrono::seconds(2);

// Who has written what waits on a socket with SO_PASSCRED, as this process knows it.
std::optional<pid_t> next_writer(int socket) {
  char byte = 0;
  iovec first{&byte, 1};
  alignas(cmsghdr) char control[CMSG_SPACE(sizeof(ucred))];
  msghdr message{
      .msg_iov = &first, .msg_iovlen = 1, .msg_control = control, .msg_controllen = sizeof control};
  if (::recvmsg(socket, &message, MSG_PEEK | MSG_DONTWAIT) <= 0) return std::nullopt;
  const cmsghdr* header = CMSG_FIRSTHDR(&message);
  if (header == nullptr || header->cmsg_type != SCM_CREDENTIALS) return std::nullopt;
  ucred writer{};
  std::memcpy(&writer, CMSG_DATA(header), sizeof writer);
  return writer.pid;
}

}  // namespace

AllgatherTree::AllgatherTree(Tree tree, uint32_t ranks, std::string self, Time deadline)
    : ranks_(ranks),
      self_(std::move(self)),
      root_(!tree.parent),
      deadline_(deadline),
      vigil_(std::move(tree.vigil)) {
  if (tree.parent) add(std::move(*tree.parent), Kind::kParent);
  for (Link& child : tree.children) add(std::move(child), Kind::kChild);
}

AllgatherTree::~AllgatherTree() {
  const Time deadline = farewell_deadline();
  // All in turn, or each peer would wait until those before it had had a core to read with.
  if_memory_allows([&] {
    while (!peers_.empty()) {
      for (auto at = peers_.begin(); at != peers_.end();)
        at = at->second.link.try_to_drain(deadline) ? peers_.erase(at) : std::next(at);
      if (!peers_.empty()) std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
  });
}

void AllgatherTree::send(Peer& to, const std::shared_ptr<const Bytes>& encoded) {
  if (to.mender) to.mender->hurry(vigil_->patience());
  to.link.send_encoded(encoded);
}

void AllgatherTree::send(Peer& to, const Message& message) {
  send(to, std::make_shared<const Bytes>(to_bytes(message)));
}

void AllgatherTree::add_leaf(Link link) {
  net::try_socket_option(link.fd(), SOL_SOCKET, SO_PASSCRED, 1);
  add(std::move(link), Kind::kLeaf);
}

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
  uint64_t ticks = 0;
  const bool has_ticked = ticker_ && ::read(ticker_.get(), &ticks, sizeof ticks) > 0;
  if (has_ticked) keep_vigil();
  const auto is_awaited = [](const auto& entry) {
    return entry.second.kind != Kind::kParent && !entry.second.waiting;
  };
  if (has_ticked || !ticker_ || std::ranges::none_of(peers_, is_awaited)) pass_records_up();
}

void AllgatherTree::begin_vigil(const Record& record, pid_t leaf) {
  if (record.timeout_ms == 0 || failure_) return;
  if (vigil_) vigil_->set_timeout(std::chrono::milliseconds(record.timeout_ms));
  if (vigil_ && leaf != 0 && record.may_stop == 0) vigil_->watch(record.rank, leaf);
  const bool may_hold_records = !root_ && peers_.size() > 1;
  if (ticker_ || !(vigil_ || may_hold_records)) return;
  ticker_ = Fd(::timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC | TFD_NONBLOCK));
  if (!ticker_) throw_errno(LC_ERR_RESOURCE, "create a timer");
  const itimerspec period{net::to_timespec(Vigil::kPeriod), net::to_timespec(Vigil::kPeriod)};
  ::timerfd_settime(ticker_.get(), 0, &period, nullptr);
  watcher_.watch(ticker_.get());
}

void AllgatherTree::end_vigil() {
  ticker_ = {};
  if (vigil_) vigil_->forget_ranks();
}

void AllgatherTree::keep_vigil() {
  if (failure_ || (!in_round_ && monotonic_now() - round_ended_at_ > kVigilBetweenRounds))
    return end_vigil();
  if (!vigil_) return;
  look_for_cuts();
  if (const auto stop = vigil_->find_stopped(); stop && in_round_) handle_stop({*stop}, nullptr);
}

// In a pause of the whole job every launcher has such news, so not all of it is passed on.
void AllgatherTree::handle_stop(const Stopped& stop, const Peer* from) {
  if (waiting_ || (vigil_ && vigil_->is_any_running())) return fail(stop.reason);
  if (monotonic_now() - told_of_stop_at_ < 2 * Vigil::kPeriod) return;
  told_of_stop_at_ = monotonic_now();
  for (auto& [fd, peer] : peers_) {
    if (peer.kind != Kind::kLeaf && &peer != from) send(peer, stop);
  }
}

void AllgatherTree::look_for_cuts() {
  for (auto& [fd, peer] : peers_) {
    if (peer.kind != Kind::kLeaf && !peer.mender && vigil_->is_cut(peer.link)) {
      return give_up_on(fd, fmt::format("{} has been cut off from {}", self_,
                                        ip_to_string(peer.link.ends().remote.ip)));
    }
  }
}

bool AllgatherTree::poll_outage(Duration limit, Time now) {
  constexpr Duration kTwoKeepalives = std::chrono::seconds(2);
  bool has_lasted = false;
  for (auto& [fd, peer] : peers_) {
    if (peer.kind == Kind::kLeaf || peer.said_goodbye) continue;
    const bool is_heard = !peer.mender && net::time_since_heard(fd) < kTwoKeepalives;
    peer.unheard_since = is_heard ? kNever : std::min(peer.unheard_since, now);
    has_lasted |= now - peer.unheard_since >= limit;
  }
  return has_lasted;
}

void AllgatherTree::give_up_on(int fd, const std::string& reason) {
  const bool said_goodbye = peers_.at(fd).said_goodbye;
  peers_.erase(fd);
  if (is_leaving_) return;
  fail(reason);
  if (!said_goodbye) share_loss();
}

void AllgatherTree::hurry_menders() {
  for (auto& [fd, peer] : peers_) {
    if (peer.mender) peer.mender->hurry(vigil_->patience());
  }
}

void AllgatherTree::listen_to(int fd) {
  const auto found = peers_.find(fd);
  if (found == peers_.end()) return;
  Peer& peer = found->second;
  if (peer.mender) return end_mending(fd);
  if (peer.kind == Kind::kLeaf && vigil_) peer.pid = next_writer(fd).value_or(peer.pid);
  while (auto message = peer.link.receive()) handle(peer, std::move(*message));
  if (peer.link.state() == Link::State::kOpen) return;
  if (vigil_ && peer.link.needs_mending() && !peer.said_goodbye) return begin_mending(fd);

  const Kind kind = peer.kind;
  const bool said_goodbye = peer.said_goodbye;
  if (kind == Kind::kLeaf && peer.link.state() == Link::State::kGarbled) {
    peer.waiting = true;
    fail(self_ + " cannot read a rank's message: its library may be of another version");
  }
  if (kind != Kind::kLeaf && !said_goodbye && !peer.link.was_reset()) has_lost_a_neighbour_ = true;
  peers_.erase(found);
  // The launcher reports a leaf's end itself, and knows better how it came about.
  if (kind == Kind::kLeaf || is_leaving_) return;
  fail(fmt::format("a process that {} was connected to has ended", self_));
  if (!said_goodbye) share_loss();
}

// After a failure the rank's error is due, and the other links may have been cut too.
Time AllgatherTree::farewell_deadline() const {
  const Time now = monotonic_now();
  if (failure_ && waiting_) return now + kHastyFarewell;
  return std::min(deadline_, std::max(table_due_, now + kFarewellTimeout));
}

void AllgatherTree::await_delivery() {
  is_leaving_ = true;
  hurry_menders();
  const auto is_behind = [](const auto& entry) {
    const Peer& peer = entry.second;
    return !peer.said_goodbye && !peer.link.is_confirmed() && !peer.link.is_drained();
  };
  const Time deadline = farewell_deadline();
  for (Time due_at{0}; monotonic_now() < deadline && std::ranges::any_of(peers_, is_behind);) {
    await_events({fd()}, POLLIN, monotonic_now() + std::chrono::milliseconds(1));
    service();
    if (monotonic_now() < due_at) continue;
    look_for_cuts();
    due_at = monotonic_now() + Vigil::kPeriod;
  }
}

void AllgatherTree::begin_mending(int fd) {
  auto entry = peers_.extract(fd);
  Peer& peer = entry.mapped();
  peer.mender = std::make_unique<Mender>(peer.link.ends());
  if (in_round_ || failure_ || abort_ || is_leaving_) peer.mender->hurry(vigil_->patience());
  entry.key() = peer.mender->fd();
  watcher_.watch(entry.key());
  peers_.insert(std::move(entry));
}

void AllgatherTree::end_mending(int fd) {
  Peer& peer = peers_.at(fd);
  if (!peer.mender->has_ended()) return;
  if (!peer.mender->mend(peer.link)) {
    return give_up_on(
        fd, fmt::format("a connection of {} was reset, and could not be made again", self_));
  }
  peer.mender.reset();
  auto entry = peers_.extract(fd);
  entry.key() = entry.mapped().link.fd();
  watcher_.watch(entry.key());  // A new socket is writable, so it is listened to next.
  peers_.insert(std::move(entry));
}

void AllgatherTree::handle(Peer& from, Message message) {
  if (auto* record = std::get_if<Record>(&message); record && from.kind != Kind::kParent) {
    if (!failure_ && !abort_) from.link.confirm();  // It has had the last table.
    begin_vigil(*record, from.pid);
    from.waiting = !failure_;
    if (failure_ && from.kind == Kind::kLeaf) from.link.send(*failure_);
    collect(std::move(*record));
  } else if (auto* table = std::get_if<Table>(&message); table && from.kind == Kind::kParent) {
    if (!failure_ && !abort_) from.link.confirm();
    end_round(std::move(*table));
  } else if (std::holds_alternative<GiveUp>(message) && from.kind != Kind::kParent) {
    if (from.waiting) give_up();
  } else if (const auto* failure = std::get_if<Failure>(&message)) {
    fail(failure->reason);
  } else if (const auto* stop = std::get_if<Stopped>(&message)) {
    handle_stop(*stop, &from);
  } else if (const auto* order = std::get_if<Abort>(&message)) {
    abort(*order);
  } else if (std::holds_alternative<Loss>(message)) {
    share_loss();
  } else if (std::holds_alternative<Goodbye>(message)) {
    from.said_goodbye = true;
  } else if (!std::holds_alternative<Presence>(message) &&  // That may have crossed the Welcome,
             !std::holds_alternative<Welcome>(message)) {   // and this is repeated after a reset.
    fail(self_ + " received a message that has no place in start-up");
  }
}

void AllgatherTree::send_up(const Message& message) {
  for (auto& [fd, peer] : peers_) {
    if (peer.kind == Kind::kParent) send(peer, message);
  }
}

void AllgatherTree::hold_for_parent(const Message& record) {
  for (auto& [fd, peer] : peers_) {
    if (peer.kind != Kind::kParent) continue;
    if (peer.mender) peer.mender->hurry(vigil_->patience());
    peer.link.send_later(record);
  }
}

void AllgatherTree::pass_records_up() {
  for (auto& [fd, peer] : peers_) {
    if (peer.kind == Kind::kParent) peer.link.write_some();
  }
}

void AllgatherTree::send_to_neighbours(const Message& message) {
  for (auto& [fd, peer] : peers_) {
    if (peer.kind != Kind::kLeaf) send(peer, message);
  }
}

void AllgatherTree::contribute(Record record) {
  waiting_ = true;
  begin_vigil(record, 0);
  collect(std::move(record));
  pass_records_up();
}

void AllgatherTree::collect(Record record) {
  if (failure_) return;
  if (!std::exchange(in_round_, true)) hurry_menders();
  in_last_round_ = record.is_last != 0;
  if (!root_) return hold_for_parent(std::move(record));
  if (record.rank >= ranks_) {
    return fail(fmt::format("there is no rank {} in a job of {}", record.rank, ranks_));
  }
  if (!records_.emplace(record.rank, std::move(record.bytes)).second) {
    return fail(fmt::format("two processes claim to be rank {}", record.rank));
  }
  if (records_.size() < ranks_) return;
  Table table;
  for (const auto& [rank, bytes] : std::exchange(records_, {})) table.add(bytes);
  end_round(std::move(table));
}

void AllgatherTree::end_round(Table table) {
  if (table.size() != ranks_) {
    return fail(
        fmt::format("{} expects {} ranks, but the job has {}", self_, ranks_, table.size()));
  }
  in_round_ = false;
  finished_ = in_last_round_;
  if (finished_) end_vigil();
  round_ended_at_ = monotonic_now();
  table_due_ = monotonic_now() + kTableTimeout;
  std::shared_ptr<const Bytes> encoded;  // Once, for a launcher may have hundreds of leaves.
  for (auto& [fd, peer] : peers_) {
    if (!std::exchange(peer.waiting, false)) continue;
    if (!encoded) encoded = std::make_shared<const Bytes>(to_bytes(Message(table)));
    send(peer, encoded);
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
    send(peer, *failure_);
  }
}

void AllgatherTree::abort(const Abort& abort) {
  if (abort_) return;
  abort_ = abort;
  send_to_neighbours(abort);
}

void AllgatherTree::share_loss() {
  if (!std::exchange(knows_of_a_loss_, true)) send_to_neighbours(Loss{});
}

void AllgatherTree::say_goodbye() { send_to_neighbours(Goodbye{}); }

}  // namespace lc::bootstrap
