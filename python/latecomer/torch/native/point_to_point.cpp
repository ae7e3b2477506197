#include "point_to_point.hpp"

namespace lc::pytorch {

namespace {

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
  tensor.detach().copy_(body);
}

// Gloo's own handle would wait only for as long as it had to connect.
class Transfer final : public c10d::Work {
 public:
  // `target` is undefined for a send.
  Transfer(WorkPointer work, Tensor message, Tensor target, std::chrono::milliseconds timeout)
      : c10d::Work(-1, work->retrieveOpType()),
        work_(std::move(work)),
        message_(std::move(message)),
        target_(std::move(target)),
        timeout_(timeout) {}

  bool wait(std::chrono::milliseconds timeout) override {
    if (!isCompleted()) {  // Gloo would take a second wait for one for another message.
      if (!work_->wait(timeout == kNoTimeout ? timeout_ : timeout)) return false;
      try {
        if (target_.defined()) unpack(message_, target_);
      } catch (...) {
        finishAndThrow(std::current_exception());
      }
      finish();
    }
    return c10d::Work::wait(kNoTimeout);
  }
  int sourceRank() const override { return work_->sourceRank(); }
  void abort() override { work_->abort(); }

 private:
  const WorkPointer work_;
  const Tensor message_;
  const Tensor target_;
  const std::chrono::milliseconds timeout_;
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
  return c10::make_intrusive<Transfer>(gloo()->send(messages, to, tag), messages[0], Tensor(),
                                       timeout);
}

WorkPointer PointToPoint::receive(const Tensor& tensor, std::optional<int> from, int tag,
                                  std::chrono::milliseconds timeout) {
  const Unobserved unobserved;
  Tensors messages{message_for(tensor)};
  WorkPointer work =
      from ? gloo()->recv(messages, *from, tag) : gloo()->recvAnysource(messages, tag);
  return c10::make_intrusive<Transfer>(std::move(work), messages[0], tensor, timeout);
}

}  // namespace lc::pytorch
