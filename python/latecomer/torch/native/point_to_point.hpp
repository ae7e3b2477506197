#pragma once

// send and recv, which the library does not have. They go through a Gloo group of the same ranks.

#include <list>
#include <mutex>
#include <torch/csrc/distributed/c10d/Backend.hpp>

#include "tensors.hpp"

namespace lc::pytorch {

using WorkPointer = c10::intrusive_ptr<c10d::Work>;

class PointToPoint : public std::enable_shared_from_this<PointToPoint> {
 public:
  // Without `gloo`, `obstacle` says why. Gloo does not keep a `store` alive that is Python's.
  // `find_loss` is a function from a rank, or None for any, to the text of its loss, or None.
  PointToPoint(c10::intrusive_ptr<c10d::Backend> gloo, std::string obstacle, PythonObject store,
               PythonObject find_loss)
      : store_(std::move(store)),
        find_loss_(std::move(find_loss)),
        gloo_(std::move(gloo)),
        obstacle_(std::move(obstacle)) {}

  void close();

  WorkPointer send(const Tensor& tensor, int to, int tag, std::chrono::milliseconds timeout);
  WorkPointer receive(const Tensor& tensor, std::optional<int> from, int tag,
                      std::chrono::milliseconds timeout);

  // The two sides of monitored_barrier: rank 0's, and the others'. Gloo's own would use tags that
  // the program may, and wait only for as long as it had to connect.
  void monitor_barrier(int size, std::chrono::milliseconds timeout, bool waits_for_all);
  void enter_barrier(int rank, std::chrono::milliseconds timeout);

 private:
  struct Receive {
    int from;
    int tag;
    uint64_t number;
    c10::weak_intrusive_ptr<c10d::Work> work;
  };

  c10::intrusive_ptr<c10d::Backend> gloo();
  // Those of one rank and tag arrive in order, and Gloo would have filled their tensors by now.
  void deliver_before(int from, int tag, uint64_t number);

  PythonObject store_;
  PythonObject find_loss_;
  std::mutex mutex_;
  c10::intrusive_ptr<c10d::Backend> gloo_;
  std::string obstacle_;
  std::list<Receive> receives_;  // The open ones from a named rank, oldest first.
  std::atomic<uint64_t> receive_count_ = 0;
};

}  // namespace lc::pytorch
