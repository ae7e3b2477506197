#pragma once

// After Python's end, a rank stays until the others have freed its groups. Those who wait for it in
// Gloo would see no sign of that, so it closes Gloo's connections, as the end of its process would.

#include <ATen/record_function.h>

#include <mutex>
#include <thread>
#include <torch/csrc/distributed/c10d/Backend.hpp>

#include "tensors.hpp"

namespace lc::pytorch {

class HangUp {
 public:
  static HangUp& instance() {
    static auto* only = new HangUp;
    return *only;
  }

  // For Python's exit handlers. The group stays usable, and may be destroyed.
  void add(c10d::Backend& gloo) {
    const Unobserved unobserved;
    const at::DisableRecordFunctionGuard unrecorded;
    Tensors room{at::empty({1}, at::kByte)};
    try {
      for (int device = 0; device < kMostDevices; ++device)
        receives_.push_back(gloo.recvAnysource(room, kFirstUnusedTag + device));
    } catch (const std::exception&) {  // It has failed already.
    }
  }

  static void after_python() {
    Py_AtExit([] {
      try {
        std::thread(&HangUp::close_all, &instance()).detach();
      } catch (const std::exception&) {  // The others are left to their timeout.
      }
    });
    // This runs once the rank has stayed, and before PyTorch's variables are destroyed.
    std::atexit([] { std::ignore = instance().closing_.try_lock_for(kDelay); });
  }

 private:
  static constexpr std::chrono::milliseconds kDelay{500};  // Most exits are over by then.
  static constexpr int kFirstUnusedTag = 0x7a7ec100;
  static constexpr int kMostDevices = 8;  // Gloo shares the tags out among them.

  // Gloo has no call for that, but does it when a wait times out.
  void close_all() {
    std::this_thread::sleep_for(kDelay);
    const std::lock_guard lock(closing_);
    for (const auto& receive : receives_) {
      try {
        receive->wait(std::chrono::milliseconds(1));
      } catch (const std::exception&) {
      }
    }
  }

  std::vector<c10::intrusive_ptr<c10d::Work>> receives_;
  std::timed_mutex closing_;
};

}  // namespace lc::pytorch
