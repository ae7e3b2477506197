#include <unistd.h>

#include <cstdlib>

#include "base/log_file.hpp"
#include "latecomer/extension.h"
#include "runtime/api_support.hpp"

using namespace lc::runtime;

namespace {

using Comms = std::vector<lc_comm*>;

// All at once, because the other ranks may be freeing them in any order.
void free_all(int exit_status, void* context) {
  const std::unique_ptr<Comms> comms(static_cast<Comms*>(context));
  const auto free_one = [exit_status](lc_comm* comm) {
    if (exit_status != 0) lc_comm_abort(comm);
    lc_comm_free(comm);
  };
  guarded(__func__, nullptr, [&] {
    std::vector<lc::BackgroundThread> threads(comms->size());
    for (size_t index = 0; index < threads.size(); ++index) {
      guarded("free_all", nullptr,
              [&] { threads[index].start("lc-free", [&, index] { free_one((*comms)[index]); }); });
    }
    for (lc::BackgroundThread& thread : threads) {
      if (thread.joinable()) thread.join();
    }
  });
  // Every rank's program has ended by now. glibc goes on with the other handlers.
  if (exit_status == 0 && lc::LogLosses::any_unknown_to_launcher()) std::exit(EXIT_FAILURE);
}

struct BackgroundFree {
  lc_comm* comm;
  std::weak_ptr<Keeper> keeper;
  pid_t process = ::getpid();
  lc::BackgroundThread thread;
};

void await_free(int exit_status, void* context) {
  auto& [comm, keeper, process, thread] = *static_cast<BackgroundFree*>(context);
  if (process != ::getpid() || !thread.joinable()) return;
  if (const auto held = exit_status != 0 ? keeper.lock() : nullptr) lc_comm_abort(comm);
  thread.join();
}

}  // namespace

lc_status lc_comm_free_in_background(lc_comm* comm) {
  return guarded(__func__, nullptr, [&] {
    auto free = std::make_unique<BackgroundFree>();
    free->comm = comm;
    free->keeper = unwrap(comm).keeper();
    if (::on_exit(await_free, free.get()) != 0) throw std::bad_alloc();
    free.release()->thread.start("lc-free", [comm] { lc_comm_free(comm); });
  });
}

int lc_is_recording_cut(lc_comm* comm) {
  guarded(__func__, nullptr, [&] {
    if (Trace* trace = unwrap(comm).process()->trace()) trace->flush();
  });
  return lc::LogLosses::any_unknown_to_launcher() ? 1 : 0;
}

lc_status lc_comms_free_at_exit(lc_comm* const* comms, size_t count) {
  return guarded(__func__, nullptr, [&] {
    if (::on_exit(free_all, new Comms(comms, comms + count)) != 0) throw std::bad_alloc();
  });
}
