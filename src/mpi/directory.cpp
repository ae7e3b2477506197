#include "mpi/directory.hpp"

#include <string_view>
#include <utility>

#include "mpi/newer_calls.hpp"
#include "mpi/right_mpi.hpp"

namespace lc::mpi {

namespace {

using Attribute = std::shared_ptr<Communicator>;

// A call that is freeing a communicator. Its callbacks may free others, or throw.
struct Freeing {
  ~Freeing() { innermost = outer; }

  static inline thread_local Freeing* innermost = nullptr;
  MPI_Comm comm;
  Attribute known;
  Freeing* outer = std::exchange(innermost, this);
  bool forgotten = false;
};

Freeing* freeing_of(MPI_Comm comm) {
  Freeing* freeing = Freeing::innermost;
  while (freeing && freeing->comm != comm) freeing = freeing->outer;
  return freeing;
}

// MPICH puts the callbacks off until the communicator's last request has ended. We cannot see when
// they are over, so a name tells that communicator from a new one with the same handle.
constexpr std::string_view kOverdueName = "a freed communicator";
thread_local MPI_Comm overdue_comm = MPI_COMM_NULL;

Attribute& overdue() {
  thread_local auto* const known = new Attribute;  // May be needed while the process exits.
  return *known;
}

bool is_overdue(MPI_Comm comm) {
  if (comm != overdue_comm) return false;
  char name[MPI_MAX_OBJECT_NAME] = {};
  int length = 0;
  PMPI_Comm_get_name(comm, name, &length);
  if (name == kOverdueName) return true;
  overdue_comm = MPI_COMM_NULL;
  overdue().reset();
  return false;
}

bool is_of_threads(MPI_Comm comm) {
  static const bool mpi_has_such =
      kOurKind == MpiKind::kMpich && find_newer("Comm_test_threadcomm") != nullptr;
  int is_such = 0;
  if (mpi_has_such) LC_REAL_NEWER(Comm_test_threadcomm)(comm, &is_such);
  return is_such != 0;
}

int forget(MPI_Comm comm, int /*key*/, void* attribute, void* /*context*/) {
  const std::unique_ptr<Attribute> owner(static_cast<Attribute*>(attribute));
  if (Freeing* freeing = freeing_of(comm)) {
    freeing->forgotten = true;
  } else {
    PMPI_Comm_set_name(comm, kOverdueName.data());
    overdue_comm = comm;
    overdue() = *owner;
  }
  return MPI_SUCCESS;
}

}  // namespace

Directory::Directory(std::shared_ptr<CommPool> pool)
    : pool_(std::move(pool)),
      world_(std::make_shared<Communicator>(pool_->world())),
      self_(std::make_shared<Communicator>(MPI_COMM_SELF, pool_)) {
  PMPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, forget, &key_, nullptr);
}

const std::shared_ptr<Communicator>& Directory::find(MPI_Comm comm) {
  if (comm == MPI_COMM_WORLD) return world_;
  if (comm == MPI_COMM_SELF) return self_;
  if (const Freeing* freeing = freeing_of(comm)) return freeing->known;
  if (is_overdue(comm)) return overdue();
  Attribute* attribute = nullptr;
  int found = 0;
  // Calls on a bad handle are MPI's to refuse, and it gets all those of one rank.
  if (PMPI_Comm_get_attr(comm, key_, &attribute, &found) != MPI_SUCCESS) return self_;
  if (!found) {
    if (is_of_threads(comm)) return of_threads_;
    attribute = new Attribute(std::make_shared<Communicator>(comm, pool_));
    PMPI_Comm_set_attr(comm, key_, attribute);
  }
  return *attribute;
}

int Directory::free(MPI_Comm* comm, int (*destructor)(MPI_Comm*)) {
  Freeing freeing{*comm, find(*comm)};
  const int code = destructor(comm);
  if (code == MPI_SUCCESS) {
    freeing.known->note_freed();
  } else if (freeing.forgotten && *comm != MPI_COMM_NULL) {
    PMPI_Comm_set_attr(*comm, key_, new Attribute(freeing.known));  // A callback has refused.
  }
  return code;
}

}  // namespace lc::mpi
