#include "point_to_point.hpp"

#include <ATen/record_function.h>
#include <c10/util/ScopeExit.h>

#include <future>
#include <ranges>
#include <set>

#include "footprint.hpp"
#include "functional.hpp"
#include "hang_up.hpp"
#include "interruption.hpp"
#include "message.hpp"

namespace lc::pytorch {

namespace {

using std::chrono::milliseconds;

constexpr int kBarrierTag = 0x7a7ec0de;
constexpr int kQuestionTag = kBarrierTag + 1;
constexpr int kFirstUnsentTag = kBarrierTag + 2;  // Gloo shares the tags out among its devices.
constexpr int kFirstEchoTag = kBarrierTag + 0x100;
constexpr milliseconds kTimeToWake(500);  // For the wait that a last message has ended.
constexpr milliseconds kLookForLosses(25);
constexpr milliseconds kTimeToAnswer(100);
constexpr milliseconds kLongestStall(1000);  // Of a message that a lost rank has left on its way.

// Gloo does not notice a partner that is frozen or cut off, and a wait that times out closes all
// its connections. So another thread waits there. Returns whether the work has ended.
bool wait_unless(c10d::Work& work, milliseconds timeout, const auto& gives_up) {
  std::future<bool> has_ended = std::async(std::launch::async, [&] { return work.wait(timeout); });
  while (has_ended.wait_for(kLookForLosses) == std::future_status::timeout) {
    if (!gives_up()) continue;
    work.abort();
    break;
  }
  return has_ended.get();
}

bool has_failed(const WorkPointer& receive) try {
  receive->abort(), receive->wait();
  return false;
} catch (const std::exception&) {
  return true;
}

}  // namespace

// Gloo's own handle would wait only for as long as it had to connect.
class PointToPoint::Transfer final : public ListedWork {
 public:
  // `target` is undefined for a send. Without a `partner`, any will do.
  Transfer(WorkPointer work, std::optional<int> partner, Tensor message, Tensor target,
           milliseconds timeout, std::shared_ptr<PointToPoint> owner)
      : ListedWork(-1, work->retrieveOpType()),
        gloo_(owner->gloo()),
        work_(std::move(work)),
        partner_(partner),
        message_(std::move(message)),
        target_(std::move(target)),
        timeout_(timeout),
        owner_(std::move(owner)) {}

  // Ends in spite of any signal: see interruption.hpp.
  bool wait_with(Signals, std::chrono::milliseconds timeout) override {
    const WithoutGil without_gil;
    if (!await_end(timeout)) return false;
    deliver_receives_that_have_begun();
    deliver();
    return c10d::Work::wait(kNoTimeout);
  }

  int sourceRank() const override { return source_; }
  void abort() override {
    if (const WorkPointer work = open_work()) work->abort();
  }

  std::optional<int> partner() const { return partner_; }
  void deliver_once_it_has_arrived() {
    try {
      if (await_end(kNoTimeout)) deliver();
    } catch (const std::exception&) {  // That is for its own wait to tell.
    }
  }

  std::unique_ptr<Arrival> arrival;  // Of a receive.

 private:
  // Returns false if it has been aborted.
  bool await_end(std::chrono::milliseconds timeout) {
    if (waiter_ == std::this_thread::get_id())
      throw Error(Error::kOther, "a signal's handler cannot end the wait that it has interrupted");
    const std::lock_guard one_waiter(waiting_);
    waiter_ = std::this_thread::get_id();
    const auto leave = c10::make_scope_exit([&] { waiter_ = std::thread::id(); });
    const WorkPointer work = open_work();
    if (!work) return true;
    if (!wait_unless_lost(*work, timeout == kNoTimeout ? timeout_ : timeout)) return false;
    if (target_.defined()) {
      source_ = work->sourceRank();
    } else {
      owner_->note_send(*partner_, message_, true);
    }
    {
      const std::lock_guard lock(mutex_);
      work_.reset();  // It keeps Gloo's sockets open, and would wait for another message.
    }
    gloo_.reset();
    return true;
  }

  void deliver() {
    const std::lock_guard one_waiter(waiting_);
    if (isCompleted()) return;
    try {
      if (target_.defined()) unpack(message_, target_);
      finish();
    } catch (...) {
      finish(std::current_exception());
    }
  }

  // Gloo would have filled their tensors by now: the partner's, since a rank's messages arrive in
  // order, and earlier ones into any tensor that is filled now. Oldest first, so that none undoes a
  // later one.
  void deliver_receives_that_have_begun() {
    const auto begun = owner_->receives_begun_by(std::nullopt);
    std::vector<Transfer*> due;
    Extents filled;
    for (const auto& receive : begun | std::views::reverse) {
      if (receive->isCompleted()) continue;
      Extents own;
      own.add(receive->target_);
      if (receive->arrival->sender() != partner_.value_or(source_) && !own.meet(filled)) continue;
      filled.add(receive->target_);
      due.push_back(receive.get());
    }
    for (Transfer* receive : due | std::views::reverse) receive->deliver_once_it_has_arrived();
  }

  bool wait_unless_lost(c10d::Work& work, milliseconds timeout) {
    std::optional<std::string> loss;  // What was sent before it has one more turn to arrive.
    Interruption interruption;
    const auto gives_up = [&] {
      if (owner_->is_arriving_from(partner_)) return false;
      if (loss) return true;
      interruption.put_off_in([&] { loss = owner_->loss_of(partner_); });
      return false;
    };
    if (wait_unless(work, timeout, gives_up)) return true;
    if (loss) throw Error(Error::kOther, *loss);
    return false;
  }

  WorkPointer open_work() const {
    const std::lock_guard lock(mutex_);
    return work_;
  }

  std::mutex waiting_;
  std::atomic<std::thread::id> waiter_;
  c10::intrusive_ptr<c10d::Backend> gloo_;  // So the exit sees that a handle is open.
  WorkPointer work_;
  std::atomic<int> source_ = -1;
  const std::optional<int> partner_;
  const Tensor message_;
  const Tensor target_;
  const std::chrono::milliseconds timeout_;
  const std::shared_ptr<PointToPoint> owner_;
};

PointToPoint::PointToPoint(c10::intrusive_ptr<c10d::Backend> gloo, int devices,
                           std::string obstacle, PythonObject store, PythonObject find_loss)
    : store_(std::move(store)),
      find_loss_(std::move(find_loss)),
      gloo_(std::move(gloo)),
      obstacle_(std::move(obstacle)) {
  const Unobserved unobserved;
  const at::DisableRecordFunctionGuard unrecorded;
  if (gloo_) echo_ = std::make_shared<Echo>(gloo_, devices, kFirstEchoTag);
  Tensors room{at::empty({1}, at::kByte)};
  for (int other = 1; gloo_ && other < gloo_->getSize(); ++other)
    answers_.push_back(gloo_->recvAnysource(room, kQuestionTag));
  for (int rank = 0; gloo_ && rank < gloo_->getSize(); ++rank) {
    if (rank == gloo_->getRank()) continue;
    Connection& connection = connections_[rank];
    for (int device = 0; device < devices; ++device) {
      try {
        connection.receives.push_back(gloo_->recv(room, rank, kFirstUnsentTag + device));
      } catch (const std::exception&) {  // That rank has gone already.
      }
    }
  }
}

c10::intrusive_ptr<c10d::Backend> PointToPoint::gloo() {
  const std::lock_guard lock(mutex_);
  if (!gloo_) throw Error(Error::kOther, "send and recv are not available: " + obstacle_);
  return gloo_;
}

std::shared_ptr<Echo> PointToPoint::echo() {
  const std::lock_guard lock(mutex_);
  return echo_;
}

void PointToPoint::note_send(int to, const Tensor& message, bool has_ended) {
  has_sent_ = true;
  if (const auto own = echo()) own->note_send(to, message.nbytes(), has_ended);
}

void PointToPoint::close() {
  PythonObject store;  // Or a handle that the program keeps would keep its server.
  c10::intrusive_ptr<c10d::Backend> closing;
  std::shared_ptr<Echo> echo;
  std::vector<WorkPointer> answers;
  std::map<int, Question> questions;
  std::map<int, Connection> connections;
  decltype(receives_) receives;  // Even a weak pointer keeps a dropped one from its destructor.
  const std::lock_guard lock(mutex_);
  store_.swap(store);
  gloo_.swap(closing);
  echo_.swap(echo);
  answers_.swap(answers);
  questions_.swap(questions);
  connections_.swap(connections);
  receives_.swap(receives);
  obstacle_ = "the group has been destroyed";
}

void PointToPoint::close_for_exit() {
  std::unique_lock lock(mutex_);
  const c10::intrusive_ptr<c10d::Backend> closing = gloo_;
  lock.unlock();
  close();
  if (closing.use_count() > 1) HangUp::instance().add(*closing);
}

WorkPointer PointToPoint::send(const Tensor& tensor, int to, int tag,
                               std::chrono::milliseconds timeout) {
  const Unobserved unobserved;
  Tensors messages{at::empty({message_bytes(tensor)}, at::kByte)};
  header_of(messages[0]) = {static_cast<int32_t>(tensor.scalar_type()), gloo()->getRank(),
                            tensor.numel()};
  copy_values(tensor, body_of(messages[0], tensor));
  note_send(to, messages[0], false);
  const at::DisableRecordFunctionGuard unrecorded;  // Gloo's record could outlive its profile.
  return c10::make_intrusive<Transfer>(gloo()->send(messages, to, tag), to, messages[0], Tensor(),
                                       timeout, shared_from_this());
}

WorkPointer PointToPoint::receive(const Tensor& tensor, std::optional<int> from, int tag,
                                  std::chrono::milliseconds timeout) {
  const Unobserved unobserved;
  Tensors messages{room_for(tensor)};
  auto arrival = std::make_unique<Arrival>(messages[0].narrow(0, 0, message_bytes(tensor)));
  const at::DisableRecordFunctionGuard unrecorded;
  WorkPointer work =
      from ? gloo()->recv(messages, *from, tag) : gloo()->recvAnysource(messages, tag);
  auto transfer = c10::make_intrusive<Transfer>(
      std::move(work), from, messages[0], tensor.variable_data(), timeout, shared_from_this());
  transfer->arrival = std::move(arrival);
  const std::lock_guard lock(mutex_);
  receives_.emplace_back(WorkPointer(transfer));
  return transfer;
}

std::vector<c10::intrusive_ptr<PointToPoint::Transfer>> PointToPoint::open_receives() {
  std::vector<c10::intrusive_ptr<Transfer>> open;
  std::unique_lock lock(mutex_);
  std::erase_if(receives_, [&](const auto& each) {
    const auto& work = open.emplace_back(c10::static_intrusive_pointer_cast<Transfer>(each.lock()));
    return !work || work->isCompleted();
  });
  lock.unlock();
  std::erase(open, nullptr);
  return open;
}

void PointToPoint::deliver_all_that_was_sent() {
  std::set<int> senders;
  for (const auto& receive : open_receives()) {
    if (receive->arrival->sender() != kNoSender) continue;
    const std::optional<int> partner = receive->partner();
    for (const int rank : partner ? std::vector{*partner} : connected_ranks()) senders.insert(rank);
  }
  if (const auto own = echo()) own->await_messages_from({senders.begin(), senders.end()});
  for (const auto& receive : receives_begun_by(std::nullopt))
    receive->deliver_once_it_has_arrived();
}

std::vector<c10::intrusive_ptr<PointToPoint::Transfer>> PointToPoint::receives_begun_by(
    std::optional<int> rank) {
  std::vector<c10::intrusive_ptr<Transfer>> open = open_receives();
  std::erase_if(open, [&](const auto& work) {
    const int sender = work->arrival->sender();
    return sender == kNoSender || sender != rank.value_or(sender);
  });
  return open;
}

bool PointToPoint::is_arriving_from(std::optional<int> rank) {
  return std::ranges::count_if(receives_begun_by(rank), [](const auto& receive) {
           return receive->arrival->latest_progress() + kLongestStall >
                  std::chrono::steady_clock::now();
         }) > 0;
}

std::vector<int> PointToPoint::connected_ranks() {
  const auto now = std::chrono::steady_clock::now();
  std::vector<int> ranks;
  const std::lock_guard lock(mutex_);
  for (auto& [rank, connection] : connections_) {
    if (std::erase_if(connection.receives, has_failed) > 0) connection.closed = now;
    if (!connection.receives.empty() || now < connection.closed + kTimeToWake)
      ranks.push_back(rank);
  }
  return ranks;
}

std::optional<std::string> PointToPoint::loss_of(std::optional<int> rank) {
  const std::vector<int> partners = rank ? std::vector{*rank} : connected_ranks();
  if (const std::lock_guard lock(mutex_); partners.empty())
    return gloo_ ? std::optional<std::string>("all the other ranks have exited") : std::nullopt;
  using Loss = std::pair<std::string, std::vector<int>>;
  const std::shared_ptr<Echo> own = echo();
  const bool is_silent = rank && own && own->is_silent(*rank);
  std::optional<Loss> loss;
  {
    const py::gil_scoped_acquire gil;
    loss = (*find_loss_)(partners, is_silent).cast<std::optional<Loss>>();
  }
  if (!loss || any_may_answer(loss->second)) return std::nullopt;
  return loss->first;
}

bool PointToPoint::any_may_answer(const std::vector<int>& ranks) {
  const std::lock_guard lock(mutex_);
  return gloo_ && std::ranges::count_if(ranks, [&](int rank) {
                    try {
                      const Question& question =
                          questions_.try_emplace(rank, *gloo_, rank, kQuestionTag).first->second;
                      return question.is_over() ? question.answer.get()
                                                : std::chrono::steady_clock::now() <
                                                      question.asked + kTimeToAnswer;
                    } catch (const std::exception&) {
                      return false;
                    }
                  }) > 0;
}

void PointToPoint::monitor_barrier(int size, std::chrono::milliseconds timeout,
                                   bool waits_for_all) {
  const auto limit = std::chrono::steady_clock::now() + timeout;
  const Unobserved unobserved;
  const Tensor nothing = at::empty({0}, at::kByte);
  std::vector<WorkPointer> arrivals(size);
  std::set<int> missing;
  std::string reason;
  const auto for_others = [&](const auto& step) {
    for (int rank = 1; rank < size && (waits_for_all || missing.empty()); ++rank) {
      try {
        if (!missing.contains(rank)) step(rank);
      } catch (const std::exception& error) {
        if (missing.empty()) reason = error.what();
        missing.insert(rank);
      }
    }
  };
  for_others([&](int rank) { arrivals[rank] = receive(nothing, rank, kBarrierTag, timeout); });
  for_others([&](int rank) {
    const auto left = std::chrono::ceil<milliseconds>(limit - std::chrono::steady_clock::now());
    arrivals[rank]->wait(std::max(left, milliseconds(1)));
  });
  if (missing.empty())
    for_others([&](int rank) { send(nothing, rank, kBarrierTag, timeout)->wait(); });
  if (missing.empty()) return;
  throw Error(Error::kOther,
              c10::str("[Rank 0]: ", waits_for_all ? "Ranks " : "Rank ", c10::Join(", ", missing),
                       " failed to pass monitoredBarrier in ", timeout.count(), " ms: ", reason));
}

void PointToPoint::enter_barrier(int rank, std::chrono::milliseconds timeout) try {
  const Unobserved unobserved;
  const Tensor nothing = at::empty({0}, at::kByte);
  send(nothing, 0, kBarrierTag, timeout)->wait();
  receive(nothing, 0, kBarrierTag, timeout)->wait();
} catch (const std::exception& error) {
  throw Error(Error::kOther, c10::str("Rank ", rank,
                                      " successfully reached monitoredBarrier, but rank 0 has not "
                                      "let it pass, and may know who is missing: ",
                                      error.what()));
}

}  // namespace lc::pytorch
