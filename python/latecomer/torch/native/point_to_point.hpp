#pragma once

// send and recv, which the library does not have. They go through a Gloo group of the same ranks.

#include <future>
#include <map>
#include <mutex>
#include <torch/csrc/distributed/c10d/Backend.hpp>

#include "tensors.hpp"

namespace lc::pytorch {

using WorkPointer = c10::intrusive_ptr<c10d::Work>;

class PointToPoint : public std::enable_shared_from_this<PointToPoint> {
 public:
  // Without `gloo`, `obstacle` says why. Gloo does not keep a `store` alive that is Python's.
  // `find_loss` takes a list of ranks. If all are lost, it returns the text of that, and those of
  // them for which it is only a guess.
  PointToPoint(c10::intrusive_ptr<c10d::Backend> gloo, int devices, std::string obstacle,
               PythonObject store, PythonObject find_loss);

  void close();
  void close_for_exit();

  WorkPointer send(const Tensor& tensor, int to, int tag, std::chrono::milliseconds timeout);
  WorkPointer receive(const Tensor& tensor, std::optional<int> from, int tag,
                      std::chrono::milliseconds timeout);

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
  // Whether a rank is still there. Each can be asked only once.
  struct Question {
    Question(c10d::Backend& gloo, int rank);
    ~Question() { send->abort(); }

    const std::chrono::steady_clock::time_point asked = std::chrono::steady_clock::now();
    WorkPointer send;
    std::shared_future<bool> answer;
  };

  c10::intrusive_ptr<c10d::Backend> gloo();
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
  std::vector<WorkPointer> answers_;  // A receive for each other rank's question.
  std::map<int, Question> questions_;
  std::map<int, Connection> connections_;
};

}  // namespace lc::pytorch
