#pragma once

// send and recv, which the library does not have. They go through a Gloo group of the same ranks.

#include <map>
#include <mutex>
#include <torch/csrc/distributed/c10d/Backend.hpp>

#include "echo.hpp"

namespace lc::pytorch {

class PointToPoint : public std::enable_shared_from_this<PointToPoint> {
 public:
  // Without `gloo`, `obstacle` says why. Gloo does not keep a `store` alive that is Python's.
  // `find_loss` takes a list of ranks, and whether they are silent. If all are lost, it returns the
  // text of that, and those of them for which it is only a guess.
  PointToPoint(c10::intrusive_ptr<c10d::Backend> gloo, int devices, std::string obstacle,
               PythonObject store, PythonObject find_loss);

  void close();
  void close_for_exit();

  WorkPointer send(const Tensor& tensor, int to, int tag, std::chrono::milliseconds timeout);
  WorkPointer receive(const Tensor& tensor, std::optional<int> from, int tag,
                      std::chrono::milliseconds timeout);

  // Gloo's collectives come behind its messages, so they leave earlier receives filled. For ours to
  // do so, each asks the first as it is called, and calls the second as it ends if any rank has.
  bool has_sent_since_last_asked() { return has_sent_.exchange(false); }
  void deliver_all_that_was_sent();

  // The two sides of monitored_barrier: rank 0's, and the others'. Gloo's own would use tags that
  // the program may, and wait only for as long as it had to connect.
  void monitor_barrier(int size, std::chrono::milliseconds timeout, bool waits_for_all);
  void enter_barrier(int rank, std::chrono::milliseconds timeout);

 private:
  class Transfer;
  // Gloo tells of a connection's end only to a receive that names its rank.
  struct Connection {
    std::vector<WorkPointer>
        receives;  // One on each device, until it fails. Nothing is sent to them.
    std::chrono::steady_clock::time_point closed;
  };

  c10::intrusive_ptr<c10d::Backend> gloo();
  std::shared_ptr<Echo> echo();
  void note_send(int to, const Tensor& message, bool has_ended);
  std::vector<c10::intrusive_ptr<Transfer>> open_receives();
  // For these three, no rank means all.
  std::vector<c10::intrusive_ptr<Transfer>> receives_begun_by(std::optional<int> rank);
  bool is_arriving_from(std::optional<int> rank);
  std::optional<std::string> loss_of(std::optional<int> rank);
  std::vector<int> connected_ranks();
  bool any_may_answer(const std::vector<int>& ranks);

  PythonObject store_;
  PythonObject find_loss_;
  std::mutex mutex_;
  c10::intrusive_ptr<c10d::Backend> gloo_;
  std::string obstacle_;
  std::vector<c10::weak_intrusive_ptr<c10d::Work>> receives_;  // The open ones, oldest first.
  std::shared_ptr<Echo> echo_;
  std::atomic<bool> has_sent_ = false;
  // A loss can end the echo. So each rank may also ask each other one question that has its room.
  std::vector<WorkPointer> answers_;
  std::map<int, Question> questions_;
  std::map<int, Connection> connections_;
};

}  // namespace lc::pytorch
