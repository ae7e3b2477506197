#pragma once

// Keeps another library moving while a thread waits in ours.
//
// MPI makes progress only inside its own calls. So a rank that has posted a receive and then waits
// for one of our collectives would hold up the sender, who then never enters that collective.
// Unless the caller has given a hook of its own, a waiting thread therefore probes the process's
// MPI, if there is one. The library is not linked with any, and finds it by its symbols,
// whenever it is loaded.

#include <atomic>
#include <cstdint>
#include <mutex>

#include "latecomer/latecomer.h"

namespace lc::runtime {

class IdleHook {
 public:
  // A probe that finds a message returns without making progress, so this is a tag that programs
  // are unlikely to use. Probing takes nothing away from one that does.
  static constexpr int kRareTag = 32'717;

  explicit IdleHook(const lc_config& config);

  // Whether the calling thread has anything to keep moving.
  bool is_wanted() const { return given_ != nullptr || (has_mpi_ && may_call_mpi()); }
  // A test, or a wait with a limit, passes its communicator's flag that the hook is running for
  // one.
  void call(std::atomic<bool>* in_test);

 private:
  // The constants that differ between MPIs. A handle is an int or a pointer, and either travels in
  // one register.
  struct Abi {
    uintptr_t comm;  // The world, unless a probe of one rank polls the network too.
    int any_source;
    uintptr_t ignored_status;
    int funneled;
    int multiple;
  };
  using Query = int (*)(int* answer);

  void run();
  void look_for_mpi();
  bool find_mpi(void* library);
  bool may_call_mpi() const;

  void (*given_)(void* context);
  void* context_;

  std::mutex looking_;
  uint64_t loads_seen_ = 0;           // Of shared objects.
  std::atomic<bool> has_mpi_{false};  // From then on, the rest is constant.
  Abi abi_{};
  int (*probe_)(int source, int tag, uintptr_t comm, int* found, uintptr_t status) = nullptr;
  Query initialized_ = nullptr;
  Query finalized_ = nullptr;
  Query thread_level_ = nullptr;
  Query is_main_thread_ = nullptr;
};

}  // namespace lc::runtime
