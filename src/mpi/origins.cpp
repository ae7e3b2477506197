#include "mpi/origins.hpp"

#include <map>
#include <mutex>

#include "base/fingerprint.hpp"

namespace lc::mpi {

namespace {

// No rank has this number, so its copies are not named like the communicators that ranks name.
constexpr uint64_t kWorldsName = UINT64_MAX;

struct Entry {
  Origin origin;
  uint64_t copies = 0;
};

struct Table {
  std::mutex mutex;
  std::map<MPI_Comm, Entry> entries{{MPI_COMM_WORLD, {.origin = {.name = kWorldsName}}}};
};

// Never destroyed: a program may call MPI in a handler that runs at its exit.
Table& table() {
  static auto* const only = new Table;
  return *only;
}

}  // namespace

Origin origin_of(MPI_Comm comm) {
  const std::lock_guard lock(table().mutex);
  const auto found = table().entries.find(comm);
  return found == table().entries.end() ? Origin{} : found->second.origin;
}

void note_origin(MPI_Comm made, Origin origin) {
  const std::lock_guard lock(table().mutex);
  table().entries[made] = {origin};
}

void note_copy(MPI_Comm parent, MPI_Comm made) {
  const std::lock_guard lock(table().mutex);
  Entry& source = table().entries[parent];
  Origin origin = source.origin;
  if (origin.name != 0) origin.name = fingerprint_of(origin.name, ++source.copies);
  table().entries[made] = {origin};
}

void forget_origin(MPI_Comm comm) {
  const std::lock_guard lock(table().mutex);
  table().entries.erase(comm);
}

}  // namespace lc::mpi
