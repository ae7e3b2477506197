#include "mpi/held_handlers.hpp"

#include <array>
#include <atomic>
#include <bit>

#include "mpi/group_calls.hpp"
#include "mpi/real_mpi.hpp"

namespace {

using Handler = MPI_Comm_errhandler_function*;

// A handler has no context, so each function needs a stand-in of its own.
constexpr size_t kMostFunctions = 64;
constinit std::array<std::atomic<Handler>, kMostFunctions> functions{};

// No MPI passes more than two further arguments, and they travel in registers as named ones do.
template <size_t Index>
void stand_in(MPI_Comm* comm, int* code, void* first, void* second) {
  if (lc::mpi::HeldHandlers::holds_back()) return;
  lc::mpi::GroupCall::forget_those_of_this_thread();
  functions[Index].load()(comm, code, first, second);
}

template <size_t... Indices>
Handler stand_in_for(Handler function, std::index_sequence<Indices...> /*all*/) {
  constexpr std::array kStandIns{stand_in<Indices>...};
  for (size_t index = 0; function && index < kStandIns.size(); ++index) {
    Handler found = nullptr;
    if (functions[index].compare_exchange_strong(found, function) || found == function)
      return std::bit_cast<Handler>(kStandIns[index]);
  }
  return function;
}

}  // namespace

LC_INTERPOSE(Comm_create_errhandler, Handler function, MPI_Errhandler* made) {
  return LC_REAL(Comm_create_errhandler)(
      stand_in_for(function, std::make_index_sequence<kMostFunctions>()), made);
}
