#include "point_to_point.hpp"

#include <ATen/record_function.h>

#include <future>
#include <set>

namespace lc::pytorch {

namespace {

constexpr int kBarrierTag = 0x7a7ec0de;
constexpr std::chrono::milliseconds kLookForLosses(25);

// Gloo moves plain bytes, so a message starts with this.
struct Header {
  int64_t type;
  int64_t count;
};

Tensor message_for(const Tensor& tensor) {
  return at::empty({static_cast<int64_t>(sizeof(Header) + checked(tensor).nbytes())}, at::kByte);
}

Header& header_of(const Tensor& message) { return *static_cast<Header*>(message.data_ptr()); }

Tensor body_of(const Tensor& message, const Tensor& like) {
  return at::from_blob(&header_of(message) + 1, like.sizes(), like.scalar_type());
}

void unpack(const Tensor& message, const Tensor& tensor) {
  const Unobserved unobserved;
  const Header header = header_of(message);
  if (header.type != static_cast<int64_t>(tensor.scalar_type())) {
    throw Error(Error::kOther, c10::str("the tensor to receive is of torch.",
                                        c10::getDtypeNames(tensor.scalar_type()).first,
                                        ", but the one that was sent is not"));
  }
  const Tensor body = body_of(message, tensor);
  if (header.count < tensor.numel())  // Gloo allows that.
    body.view(-1).slice(0, header.count).copy_(tensor.reshape(-1).slice(0, header.count));
  tensor.variable_data().copy_(body);  // As with Gloo, autograd does not count this write.
}

struct Partner {
  std::optional<int> rank;  // Any will do.
  PythonObject find_loss;

  std::optional<std::string> loss() const {
    const py::gil_scoped_acquire gil;
    return (*find_loss)(rank).cast<std::optional<std::string>>();
  }
};

// Gloo does not notice a partner that is frozen or cut off, and a wait that times out closes all
// its connections. So another thread waits there.
bool wait_unless_lost(c10d::Work& work, const Partner& partner, std::chrono::milliseconds timeout) {
  std::future<bool> has_ended = std::async(std::launch::async, [&] { return work.wait(timeout); });
  std::optional<std::string> loss;  // What was sent before it has one more turn to arrive.
  while (has_ended.wait_for(kLookForLosses) == std::future_status::timeout) {
    if (loss) {
      work.abort();
      if (has_ended.get()) return true;
      throw Error(Error::kOther, *loss);
    }
    loss = partner.loss();
  }
  return has_ended.get();
}

// Gloo's own handle would wait only for as long as it had to connect.
class Transfer final : public c10d::Work {
 public:
  // `target` is undefined for a send.
  Transfer(WorkPointer work, Partner partner, Tensor message, Tensor target,
           std::chrono::milliseconds timeout, std::function<void(int source)> on_arrival = {})
      : c10d::Work(-1, work->retrieveOpType()),
        work_(std::move(work)),
        partner_(std::move(partner)),
        message_(std::move(message)),
        target_(std::move(target)),
        timeout_(timeout),
        on_arrival_(std::move(on_arrival)) {}

  bool wait(std::chrono::milliseconds timeout) override {
    const WithoutGil without_gil;
    const std::lock_guard one_waiter(waiting_);
    if (const WorkPointer work = open_work()) {
      if (!wait_unless_lost(*work, partner_, timeout == kNoTimeout ? timeout_ : timeout))
        return false;
      if (target_.defined()) source_ = work->sourceRank();
      {
        const std::lock_guard lock(mutex_);
        work_.reset();  // It keeps Gloo's sockets open, and would wait for another message.
      }
      if (on_arrival_) on_arrival_(source_);
      try {
        if (target_.defined()) unpack(message_, target_);
      } catch (...) {
        finishAndThrow(std::current_exception());
      }
      finish();
    }
    return c10d::Work::wait(kNoTimeout);
  }
  int sourceRank() const override { return source_; }
  void abort() override {
    if (const WorkPointer work = open_work()) work->abort();
  }

 private:
  WorkPointer open_work() const {
    const std::lock_guard lock(mutex_);
    return work_;
  }

  std::mutex waiting_;
  WorkPointer work_;
  std::atomic<int> source_ = -1;
  const Partner partner_;
  const Tensor message_;
  const Tensor target_;
  const std::chrono::milliseconds timeout_;
  const std::function<void(int)> on_arrival_;
};

}  // namespace

c10::intrusive_ptr<c10d::Backend> PointToPoint::gloo() {
  const std::lock_guard lock(mutex_);
  if (!gloo_) throw Error(Error::kOther, "send and recv are not available: " + obstacle_);
  return gloo_;
}

void PointToPoint::close() {
  c10::intrusive_ptr<c10d::Backend> closing;
  const std::lock_guard lock(mutex_);
  gloo_.swap(closing);
  obstacle_ = "the group has been destroyed";
}

WorkPointer PointToPoint::send(const Tensor& tensor, int to, int tag,
                               std::chrono::milliseconds timeout) {
  const Unobserved unobserved;
  Tensors messages{message_for(tensor)};
  header_of(messages[0]) = {static_cast<int64_t>(tensor.scalar_type()), tensor.numel()};
  body_of(messages[0], tensor).copy_(tensor);
  const at::DisableRecordFunctionGuard unrecorded;  // Gloo's record could outlive its profile.
  return c10::make_intrusive<Transfer>(gloo()->send(messages, to, tag), Partner{to, find_loss_},
                                       messages[0], Tensor(), timeout);
}

WorkPointer PointToPoint::receive(const Tensor& tensor, std::optional<int> from, int tag,
                                  std::chrono::milliseconds timeout) {
  const Unobserved unobserved;
  Tensors messages{message_for(tensor)};
  const at::DisableRecordFunctionGuard unrecorded;
  WorkPointer work =
      from ? gloo()->recv(messages, *from, tag) : gloo()->recvAnysource(messages, tag);
  const uint64_t number = ++receive_count_;
  work = c10::make_intrusive<Transfer>(std::move(work), Partner{from, find_loss_}, messages[0],
                                       tensor.variable_data(), timeout,
                                       [self = weak_from_this(), tag, number](int source) {
                                         if (const auto own = self.lock())
                                           own->deliver_before(source, tag, number);
                                       });
  const std::lock_guard lock(mutex_);
  if (from) receives_.push_back({*from, tag, number, c10::weak_intrusive_ptr(work)});
  return work;
}

void PointToPoint::deliver_before(int from, int tag, uint64_t number) {
  std::vector<WorkPointer> arrived;
  std::unique_lock lock(mutex_);
  receives_.remove_if([&](const Receive& each) {
    if (each.from != from || each.tag != tag || each.number > number) return each.work.expired();
    if (each.number < number) arrived.push_back(each.work.lock());
    return true;
  });
  lock.unlock();
  for (const WorkPointer& work : arrived) {
    try {
      if (work) work->wait();
    } catch (const std::exception&) {  // That is for its own wait to tell.
    }
  }
}

void PointToPoint::monitor_barrier(int size, std::chrono::milliseconds timeout,
                                   bool waits_for_all) {
  using std::chrono::milliseconds;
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
