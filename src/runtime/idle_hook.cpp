#include "runtime/idle_hook.hpp"

#include <dlfcn.h>

#include <array>

namespace lc::runtime {

namespace {

// An interpreter may have loaded one of these without making its symbols global.
constexpr std::array kLibraries{"libmpi.so.40", "libmpi.so.12", "libmpich.so.12"};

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

}  // namespace

IdleHook::IdleHook(const lc_config& config) : given_(config.idle), context_(config.idle_context) {
  if (given_ != nullptr || find_mpi(RTLD_DEFAULT)) return;
  for (const char* name : kLibraries) {
    // Never closed, since we keep its functions.
    void* library = ::dlopen(name, RTLD_LAZY | RTLD_NOLOAD);
    if (library != nullptr && find_mpi(library)) return;
  }
}

bool IdleHook::find_mpi(void* library) {
  if (const void* world = ::dlsym(library, "ompi_mpi_comm_world")) {
    abi_ = {.world = reinterpret_cast<uintptr_t>(world), .any_source = -1, .ignored_status = 0};
  } else if (::dlsym(library, "MPIR_Dup_fn") != nullptr) {
    // MPICH, whose ABI is also that of Intel MPI, Cray MPICH and MVAPICH.
    abi_ = {.world = 0x4400'0000, .any_source = -2, .ignored_status = 1};
  } else {
    return false;
  }
  return find(library, "PMPI_Initialized", initialized_) &&
         find(library, "PMPI_Finalized", finalized_) &&
         find(library, "PMPI_Query_thread", thread_level_) &&
         find(library, "PMPI_Is_thread_main", is_main_thread_) &&
         find(library, "PMPI_Iprobe", probe_);
}

// With MPI_THREAD_SERIALIZED, another thread may be inside MPI, and only the program knows.
bool IdleHook::may_call_mpi() const {
  constexpr int kFunneled = 1;
  constexpr int kMultiple = 3;
  if (!answer_of(initialized_) || answer_of(finalized_)) return false;
  const int level = answer_of(thread_level_);
  return level == kMultiple || (level <= kFunneled && answer_of(is_main_thread_));
}

void IdleHook::call() const {
  if (given_ != nullptr) return given_(context_);
  int found = 0;
  if (is_wanted()) probe_(abi_.any_source, kRareTag, abi_.world, &found, abi_.ignored_status);
}

}  // namespace lc::runtime
