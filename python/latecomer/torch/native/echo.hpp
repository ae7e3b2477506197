#pragma once

// Asks another rank for a sign of life, which comes whatever its program is doing.
//
// Gloo sends only once the receiver's thread has said that it has room, and for a receive from any
// rank it says that only on request. So a send's end shows that the rank can be reached. As the
// word shares the connection, all that the rank has sent before has arrived by then.

#include <ATen/record_function.h>

#include <future>
#include <map>
#include <thread>
#include <torch/csrc/distributed/c10d/Backend.hpp>

#include "tensors.hpp"

namespace lc::pytorch {

using WorkPointer = c10::intrusive_ptr<c10d::Work>;

// Gloo cannot withdraw it, so it must be kept until it is answered, or the group is closed.
struct Question {
  Question(c10d::Backend& gloo, int rank, int tag) {
    const Unobserved unobserved;
    const at::DisableRecordFunctionGuard unrecorded;
    Tensors message{at::zeros({1}, at::kByte)};
    send = gloo.send(message, rank, tag);
    answer = std::async(std::launch::async, [this] { return send->wait(std::chrono::years(1)); });
  }
  ~Question() { send->abort(); }

  // Also if the connection has closed.
  bool is_over(std::chrono::steady_clock::time_point limit = {}) const {
    return answer.wait_until(limit) == std::future_status::ready;
  }

  const std::chrono::steady_clock::time_point asked = std::chrono::steady_clock::now();
  WorkPointer send;
  std::shared_future<bool> answer;
};

// Questions that may be asked again and again, since a thread for each device makes room for them.
class Echo {
 public:
  // As long as the library's default patience. No rank is waited for beyond that.
  static constexpr std::chrono::milliseconds kSilence{1450};

  Echo(c10::intrusive_ptr<c10d::Backend> gloo, int devices, int first_tag)
      : gloo_(std::move(gloo)), first_tag_(first_tag) {
    for (int device = 0; device < devices; ++device)
      threads_.emplace_back([this, device](std::stop_token stop) { answer(device, stop); });
  }

  // Returns once all has arrived that these ranks have sent so far, unless one is silent or gone.
  void await_messages_from(const std::vector<int>& ranks) {
    const auto start = std::chrono::steady_clock::now();
    for (int round = 0; round < 2; ++round) {  // The first may only see older questions out.
      std::vector<std::shared_ptr<const Question>> open;
      for (const int rank : ranks) {
        for (int device = 0; device < std::ssize(threads_); ++device)
          open.push_back(question_for(rank, device, start));
      }
      for (const auto& each : open) each && each->is_over(each->asked + kSilence);
    }
  }

  // For the bytes of each send, as it starts and as it has ended.
  void note_send(int rank, size_t bytes, bool has_ended) {
    const std::lock_guard lock(mutex_);
    (has_ended ? sent_[rank].ended : sent_[rank].started) += bytes;
  }

  // To be called again and again, since it must have asked. Never if the question may be queued
  // behind this rank's own messages.
  bool is_silent(int rank) {
    constexpr size_t kMostBytesAhead = 64 * 1024;
    constexpr std::chrono::milliseconds kBetweenQuestions(100);
    const auto now = std::chrono::steady_clock::now();
    const auto question = question_for(rank, 0, now - kBetweenQuestions);
    const std::lock_guard lock(mutex_);
    return question && !question->is_over() && question->asked + kSilence < now &&
           sent_[rank].started - sent_[rank].arrived <= kMostBytesAhead;
  }

 private:
  // All the bytes for one rank so far.
  struct Sent {
    size_t started = 0;
    size_t ended = 0;
    size_t ended_before_question = 0;
    size_t arrived = 0;  // Those that had ended before a question which is over.
  };

  // One that is open, or not older than that. Null if the rank has gone.
  std::shared_ptr<const Question> question_for(int rank, int device,
                                               std::chrono::steady_clock::time_point oldest) try {
    const std::lock_guard lock(mutex_);
    std::shared_ptr<const Question>& latest = questions_[{rank, device}];
    if (latest && !(latest->is_over() && latest->asked < oldest)) return latest;
    latest = std::make_shared<Question>(*gloo_, rank, first_tag_ + device);
    if (Sent& sent = sent_[rank]; device == 0)
      sent.arrived = std::exchange(sent.ended_before_question, sent.ended);
    return latest;
  } catch (const std::exception&) {
    return nullptr;
  }

  void answer(int device, const std::stop_token& stop) {
    const Unobserved unobserved;
    const at::DisableRecordFunctionGuard unrecorded;
    Tensors room{at::empty({1}, at::kByte)};
    try {
      while (!stop.stop_requested()) {
        const WorkPointer receive = gloo_->recvAnysource(room, first_tag_ + device);
        const std::stop_callback on_stop(stop, [&] { receive->abort(); });
        receive->wait(std::chrono::years(1));
      }
    } catch (const std::exception&) {  // A rank was lost as it asked. Gloo would stick to that one.
    }
  }

  const c10::intrusive_ptr<c10d::Backend> gloo_;
  const int first_tag_;
  std::mutex mutex_;
  std::map<std::pair<int, int>, std::shared_ptr<const Question>> questions_;
  std::map<int, Sent> sent_;
  std::vector<std::jthread> threads_;
};

}  // namespace lc::pytorch
