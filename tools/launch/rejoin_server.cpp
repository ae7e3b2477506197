#include "launch/rejoin_server.hpp"

#include <poll.h>

#include <algorithm>
#include <csignal>
#include <functional>

#include "base/clock.hpp"
#include "bootstrap/allgather_tree.hpp"

namespace lc::launch {
namespace {

using namespace bootstrap;
using namespace std::chrono_literals;

constexpr uint32_t kMostDoublings = 5;
constexpr Duration kPauseAfterError = 50ms;

// Stands for ranks that are busy.
class NobodyWhile : public WaitingRanks {
 public:
  NobodyWhile(std::function<bool()> holds, std::function<void(const Attendance&)> inform,
              Stock stock)
      : holds_(std::move(holds)), inform_(std::move(inform)), stock_(std::move(stock)) {}

  std::optional<std::vector<JobRank>> poll() override {
    return holds_() ? std::optional(std::vector<JobRank>()) : std::nullopt;
  }
  void inform(const Attendance& attendance) override { inform_(attendance); }
  Stock stock() const override { return stock_; }

 private:
  std::function<bool()> holds_;
  std::function<void(const Attendance&)> inform_;
  Stock stock_;
};

// A try takes about twenty round trips. Delayed acknowledgements can make a quick one look longer.
Duration time_for_queues(const Welcome& welcome) {
  return 40 * std::max<Duration>(welcome.round_trip_ms * 1ms - 100ms, 0ms);
}

}  // namespace

RejoinServer::RejoinServer(RejoinRendezvous rendezvous, const Settings& settings,
                           const Overseer& overseer, std::string self)
    : rendezvous_(std::move(rendezvous)),
      settings_(settings),
      overseer_(overseer),
      self_(std::move(self)),
      job_ranks_(count_ranks(rendezvous_.first_welcome().nodes)) {}

RejoinServer::~RejoinServer() {
  stopping_ = true;
  stop_.theirs = Fd();
}

void RejoinServer::start() {
  thread_ = std::jthread([this] { run(); });
}

bool RejoinServer::waited_in_vain(JobRank rank) const {
  const std::lock_guard lock(mutex_);
  return unanswered_.contains(rank);
}

void RejoinServer::close(JobRank rank, const std::string& reason) {
  const std::lock_guard lock(mutex_);
  if (!closure_) closure_ = {rank, reason};
}

bool RejoinServer::closed() const {
  const std::lock_guard lock(mutex_);
  return closure_.has_value();
}

void RejoinServer::leave(bootstrap::JobEnd end) {
  own_end_ = end;
  has_left_ = true;
}

void RejoinServer::run() {
  while (!stopping_) {
    try {
      if (!poll()) {
        await_request();
        continue;
      }
      std::optional<JoinResult> joined = rendezvous_.meet(*this, time_limit());
      if (!joined) continue;
      const Duration limit = time_limit() + time_for_queues(joined->welcome);
      if (serve_try(std::move(*joined), limit)) {
        overseer_.tell(Formed{rendezvous_.note_success()});
        blamed_.clear();
        shared_end_ = bootstrap::JobEnd::kNone;
      }
    } catch (const Refused& refusal) {
      const std::lock_guard lock(mutex_);
      closure_ = {std::nullopt, refusal.what()};
      has_left_ = true;
    } catch (const std::exception& error) {
      inform({.obstacle = error.what()});
      std::this_thread::sleep_for(kPauseAfterError);
    }
  }
  rendezvous_.share_end(own_end_);
}

// May return sooner.
void RejoinServer::await_request() {
  const bool has_left = has_left_;
  shared_end_ = rendezvous_.share_end(own_end_);
  if (has_left) rendezvous_.leave_place();
  if (await_events({requests_.ours.get(), stop_.ours.get()}, POLLIN, rendezvous_.next_look_in()))
    return;
  NobodyWhile busy([this] { return !stopping_ && !has_left_ && !poll(); },
                   std::bind_front(&RejoinServer::note_missed, this), stock());
  if (busy.poll()) rendezvous_.keep_place(busy);
}

std::optional<std::vector<JobRank>> RejoinServer::poll() {
  const std::lock_guard lock(mutex_);
  take_requests();
  if (closure_) refuse_requests(*closure_);
  if (waiting_.empty() || stopping_) return std::nullopt;
  std::vector<JobRank> ranks;
  ranks.reserve(waiting_.size());
  for (const auto& [rank, link] : waiting_) ranks.push_back(rank);
  return ranks;
}

void RejoinServer::inform(const Attendance& attendance) {
  for (auto& [rank, link] : waiting_) link.send(attendance);
  note_missed(attendance);
}

void RejoinServer::note_missed(const Attendance& attendance) {
  MissedRanks missed{.in_a_hurry = attendance.in_a_hurry != 0};
  for (uint32_t index = 0; index < rendezvous_.own_ranks(); ++index) {
    const JobRank rank = rendezvous_.first_welcome().first_rank + index;
    if (attendance.missing.contains(rank) && attendance.blamed.contains(rank))
      missed.ranks.push_back(rank);
  }
  if (missed.ranks.empty() || attendance.can_do_without == 0 ||
      attendance.missing.list().size() > missed.ranks.size())
    return;
  const std::lock_guard lock(missed_mutex_);
  missed_ = std::move(missed);
  ::kill(::getpid(), SIGCHLD);  // Wakes the launcher's own thread.
}

std::optional<MissedRanks> RejoinServer::take_missed() {
  const std::lock_guard lock(missed_mutex_);
  return std::exchange(missed_, {});
}

void RejoinServer::note(Reach host, const std::vector<uint32_t>& vacant) {
  Rejoining report{host, vacant, blamed(), in_a_hurry(), stock()};
  if (report == told_ && monotonic_now() - told_at_ < presence_period(rendezvous_.members()))
    return;
  told_ = std::move(report);
  told_at_ = monotonic_now();
  overseer_.tell(told_);
}

bool RejoinServer::in_a_hurry() const {
  return std::ranges::any_of(
      waiting_, [&](const auto& each) { return monotonic_now() >= patient_until_.at(each.first); });
}

Stock RejoinServer::stock() const {
  Stock all{.ranks_without_state = rendezvous_.own_ranks()};
  for (const auto& [rank, link] : waiting_) {
    all.add(stocks_.at(rank));
    all.ranks.push_back(rank);
    --all.ranks_without_state;
  }
  return all;
}

void RejoinServer::listen_to(JobRank rank, Link& link) {
  while (auto message = link.receive()) {  // Which also notices a hang-up.
    if (auto* report = std::get_if<RankReport>(&*message)) {
      blamed_.insert(report->blamed.begin(), report->blamed.end());
      stocks_[rank] = std::move(report->stock);
    }
  }
}

void RejoinServer::take_requests() {
  for (auto& [rank, link] : waiting_) listen_to(rank, link);
  std::erase_if(waiting_,
                [](const auto& entry) { return entry.second.state() != Link::State::kOpen; });
  if (waiting_.empty()) slow_tries_ = 0;
  while (auto received = receive_rejoin_request(requests_.ours.get())) {
    auto& [request, link] = *received;
    stocks_[request.rank] = RankReport().stock;
    listen_to(request.rank,
              link);  // This request may start a try, which an unread report would fail.
    waiting_.insert_or_assign(request.rank, std::move(link));
    patient_until_[request.rank] = monotonic_now() + request.patience;
    unanswered_.insert(request.rank);
    slow_tries_ = std::max(slow_tries_, request.slow_tries);
  }
}

void RejoinServer::refuse_requests(const Closure& closure) {
  Attendance attendance{.missing = RankBits(job_ranks_, false)};
  if (closure.rank) attendance.missing.set(*closure.rank, true);
  inform(attendance);
  for (auto& [rank, link] : std::exchange(waiting_, {})) link.send(Failure{closure.reason});
}

// A fault that strikes in silence costs this much, so it is short at first. On machines that are
// too slow for that, it grows.
Duration RejoinServer::time_limit() const {
  const Duration first = 2 * settings_.timeout + settings_.path_setup + job_ranks_ * 1ms;
  return std::min<Duration>(first * (1 << std::min(slow_tries_, kMostDoublings)), 24h);
}

// A rank that has left since the host counted it sends no record, and we fail the round at once.
bool RejoinServer::serve_try(JoinResult joined, Duration limit) {
  const Time deadline = monotonic_now() + limit;
  AllgatherTree allgather(std::move(joined.tree), job_ranks_, self_, deadline);
  for (auto& [rank, link] : std::exchange(waiting_, {})) {
    {
      const std::lock_guard lock(mutex_);
      unanswered_.erase(rank);
    }
    link.send(Proceed{joined.welcome.route_ip, static_cast<uint32_t>(limit / 1ms)});
    allgather.add_leaf(std::move(link));
  }
  for (allgather.service(); !allgather.finished(); allgather.service()) {
    if (allgather.leaves() < rendezvous_.own_ranks()) {
      allgather.fail("a rank under " + self_ + " has left");
    } else if (!await_events({allgather.fd()}, POLLIN, deadline)) {
      allgather.fail(self_ + " has waited too long for the others");
    }
    if (allgather.failure()) return false;
  }
  return true;
}

}  // namespace lc::launch
