#include "mpi/fortran_requests.hpp"

#ifdef OPEN_MPI

#include <dlfcn.h>
#include <execinfo.h>

#include <array>
#include <cstring>

#include "base/loaded_object.hpp"
#include "mpi/real_mpi.hpp"

namespace {

thread_local MPI_Request stood_for = nullptr;

// One serves all threads, since nobody reads what the library writes there.
MPI_Request stand_in() {
  constexpr size_t kNullRequestBytes = 256;  // A part of Open MPI's binary interface.
  alignas(std::max_align_t) static std::array<std::byte, 2 * kNullRequestBytes> room;
  static void* const filled = std::memcpy(room.data(), MPI_REQUEST_NULL, kNullRequestBytes);
  return static_cast<MPI_Request>(filled);
}

// A profiler's wrappers may lie between that library and the shim. They may also make calls of
// their own within any other of its procedures.
bool fortran_library_is_in(const char* call) {
  std::array<void*, 32> frames{};
  for (const void* frame : std::span(frames).first(::backtrace(frames.data(), frames.size()))) {
    const std::optional<lc::LoadedObject> library = lc::LoadedObject::holding(frame);
    if (!library || std::strstr(::basename(library->path()), "_mpifh") == nullptr) continue;
    Dl_info procedure{};
    ::dladdr(frame, &procedure);
    return procedure.dli_sname != nullptr && ::strcasestr(procedure.dli_sname, call) != nullptr;
  }
  return false;
}

}  // namespace

void lc::mpi::give_fortran_a_stand_in(const char* call, MPI_Request* request) {
  if (!fortran_library_is_in(call)) return;
  stood_for = *request;
  *request = stand_in();
}

extern "C" [[gnu::visibility("default")]] MPI_Fint PMPI_Request_c2f(MPI_Request request) {
  return LC_REAL(Request_c2f)(request == stand_in() ? stood_for : request);
}

#endif
