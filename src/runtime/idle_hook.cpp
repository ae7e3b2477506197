#include "runtime/idle_hook.hpp"

#include <dlfcn.h>
#include <link.h>

#include <algorithm>
#include <array>
#include <string_view>

#include "base/host_memory.hpp"
#include "base/loader_walks.hpp"
#include "base/mpi_kind.hpp"
#include "runtime/float_modes.hpp"

namespace lc::runtime {

namespace {

// An interpreter may have loaded one of these without making its symbols global.
constexpr std::array kLibraries{"libmpi.so.40", "libmpi.so.12", "libmpich.so.12",
                                "libmpi_abi.so.1"};

template <typename Function>
bool find(void* library, const char* name, Function& function) {
  function = reinterpret_cast<Function>(::dlsym(library, name));
  return function != nullptr;
}

int answer_of(int (*query)(int*)) {
  int answer = 0;
  query(&answer);
  return answer;
}

// Whether an MPI is there, if anything was loaded since `loads_seen`. Unlike dlopen and dlsym, this
// does not wait for another thread's loading, which can take seconds.
bool mpi_may_be_new(uint64_t& loads_seen) {
  struct Search {
    uint64_t before;
    uint64_t& now;
  } search{loads_seen, loads_seen};
  const auto visit = [](dl_phdr_info* object, size_t, void* context) {
    auto& [before, now] = *static_cast<Search*>(context);
    now = object->dlpi_adds;
    if (now == before) return -1;
    return std::string_view(object->dlpi_name).find("/libmpi") != std::string_view::npos ? 1 : 0;
  };
  const auto lock = try_lock_for_walk();
  return lock && ::dl_iterate_phdr(visit, &search) > 0;
}

}  // namespace

IdleHook::IdleHook(const lc_config& config) : given_(config.idle), context_(config.idle_context) {
  if (given_ != nullptr) return;
  has_mpi_ = find_mpi(RTLD_DEFAULT);
  // A `dlopen` of what is not there searches the disk, and a child that is forked then may crash.
  if (!has_mpi_ && mpi_may_be_new(loads_seen_)) look_for_mpi();
}

void IdleHook::look_for_mpi() {
  has_mpi_ = find_mpi(RTLD_DEFAULT) || std::ranges::any_of(kLibraries, [&](const char* name) {
               // Never closed, since we keep its functions.
               void* library = ::dlopen(name, RTLD_LAZY | RTLD_NOLOAD);
               return library != nullptr && find_mpi(library);
             });
}

bool IdleHook::find_mpi(void* library) {
  const std::optional<MpiKind> kind = mpi_kind_of(library);
  if (!kind) return false;
  if (kind == MpiKind::kOpenMpi) {
    // Under ULFM, a probe of the world would fail once a rank is lost.
    const auto self = reinterpret_cast<uintptr_t>(::dlsym(library, "ompi_mpi_comm_self"));
    abi_ = {.comm = self, .any_source = -1, .ignored_status = 0, .funneled = 1, .multiple = 3};
  } else if (kind == MpiKind::kMpich) {
    abi_ = {
        .comm = 0x4400'0000, .any_source = -2, .ignored_status = 1, .funneled = 1, .multiple = 3};
  } else {
    abi_ = {
        .comm = 0x101, .any_source = -1, .ignored_status = 0, .funneled = 1024, .multiple = 4096};
  }
  return find(library, "PMPI_Initialized", initialized_) &&
         find(library, "PMPI_Finalized", finalized_) &&
         find(library, "PMPI_Query_thread", thread_level_) &&
         find(library, "PMPI_Is_thread_main", is_main_thread_) &&
         find(library, "PMPI_Iprobe", probe_);
}

// With MPI_THREAD_SERIALIZED, another thread may be inside MPI, and only the program knows.
bool IdleHook::may_call_mpi() const {
  if (!answer_of(initialized_) || answer_of(finalized_)) return false;
  const int level = answer_of(thread_level_);
  return level == abi_.multiple || (level <= abi_.funneled && answer_of(is_main_thread_));
}

// The hook may itself test or wait, and is then not called again. But on a fibre it may be the
// scheduler's yield, and the thread's other fibres need it meanwhile.
void IdleHook::call(std::atomic<bool>* in_test) {
  thread_local std::atomic<bool> on_own_stack = false;
  std::atomic<bool>* is_running =
      stack_bytes_above(__builtin_frame_address(0)) > 0 ? &on_own_stack : in_test;
  if (is_running == nullptr) return run();
  if (is_running->exchange(true)) return;
  struct Return {
    std::atomic<bool>& is_running;
    ~Return() { is_running = false; }
  } const on_return{*is_running};
  run();
}

void IdleHook::run() {
  const auto modes = FloatModes::of_program();
  if (given_ != nullptr) return given_(context_);
  if (!has_mpi_) {
    const std::unique_lock lock(looking_, std::try_to_lock);
    if (lock && !has_mpi_ && mpi_may_be_new(loads_seen_)) look_for_mpi();
  }
  int found = 0;
  if (is_wanted()) probe_(abi_.any_source, kRareTag, abi_.comm, &found, abi_.ignored_status);
}

}  // namespace lc::runtime
