#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "mpi/calls.hpp"
#include "mpi/comm_pool.hpp"
#include "mpi/origins.hpp"

namespace lc::mpi {

// One end of an edge in a communicator's topology.
struct Neighbour {
  int rank;
  int block;  // In the call's buffer.
};

// In the order in which lc_halo matches blocks.
struct Neighbourhood {
  std::vector<Neighbour> targets;
  std::vector<Neighbour> sources;
};

// What the shim knows of one MPI communicator. MPI orders the collective calls on it, so it needs
// no lock. Requests keep it alive after the program has freed it.
class Communicator {
 public:
  // Stands for any on which no call can be taken.
  Communicator() : comm_(MPI_COMM_NULL), disposition_(Disposition::kForeignComm) {}
  // MPI_COMM_WORLD.
  explicit Communicator(lc_comm* world);
  Communicator(MPI_Comm comm, std::shared_ptr<CommPool> pool);
  Communicator(const Communicator&) = delete;
  ~Communicator();

  // Another with the members of `parent`, set up if the pool has room. Collective, and blocks.
  static std::shared_ptr<Communicator> for_one_request(const std::shared_ptr<Communicator>& parent,
                                                       std::shared_ptr<CommPool> pool);

  int rank() const { return rank_; }
  int size() const { return size_; }
  // Known without setting up, and the same on all ranks.
  bool on_one_node();
  // kTaken once there is a library communicator.
  Disposition disposition() const { return disposition_; }
  // Whether there is none, but still may be.
  bool awaits_set_up() const {
    return disposition_ == Disposition::kNotSetUp || disposition_ == Disposition::kSetUpFailed;
  }
  lc_comm* library() const { return library_; }
  // Nothing without a topology.
  const std::optional<Neighbourhood>& neighbourhood();

  // Both are collective, and block. The second is for a communicator that may never be used: it
  // leaves things as they are unless the process has few.
  void set_up(bool has_deadline);
  void set_up_if_cheap();
  // Why this rank has given up the first of those. All calls that would be taken then fail.
  const std::optional<std::string>& set_up_error() const { return set_up_error_; }

  void note_freed() { freed_ = true; }
  // Fails the library's communicator on all ranks, and those of its persistent sums. Thread-safe.
  void revoke();
  // Revokes `copy`, if that is another, once any member has revoked this one.
  void pass_revocation_to(MPI_Comm copy) const;

  MPI_Comm handle_for_errors() const { return is_freed() ? MPI_COMM_WORLD : comm_; }
  // Each calls the error handler, and returns the code for the program. The second is for a call
  // that the library has failed.
  int raise(const std::string& text) const;
  int raise_failure(const std::string& text) const;

 private:
  bool lease(size_t limit, CommPool::Venue& venue);
  bool is_freed() const { return parent_ ? parent_->freed_ : freed_; }

  MPI_Comm comm_;
  std::shared_ptr<Communicator> parent_;  // Which is told when `comm_` is freed.
  std::atomic<bool> freed_ = false;
  std::shared_ptr<CommPool> pool_;
  Origin origin_;
  int rank_ = 0;
  int size_ = 0;
  Disposition disposition_ = Disposition::kNotSetUp;
  lc_comm* library_ = nullptr;
  uint64_t meetings_ = 0;
  std::optional<std::string> set_up_error_;
  std::mutex revoking_;  // For the next two, and for setting `library_`.
  std::atomic<bool> revoked_ = false;
  std::vector<std::weak_ptr<Communicator>> children_;
  std::optional<bool> on_one_node_;
  std::optional<Neighbourhood> neighbourhood_;
};

// Null outside the world's life, when the program's free would go unnoticed.
std::shared_ptr<Communicator> known_as(MPI_Comm comm);

// Whether it ends the job.
bool is_fatal(MPI_Errhandler handler);

// Calls the error handler of `comm`, and returns `code`. A fatal one prints `text`.
int call_handler(MPI_Comm comm, int code, const std::string& text);
// The same with a code of the shim's own class, whose string is `text`.
int raise_on(MPI_Comm comm, const std::string& text);

// For a request on `comm`, which may have been freed: on the world, if there is one.
int raise_for_request(MPI_Comm comm, const std::string& text);

// With MPI_UNDEFINED for the ranks of another job.
std::vector<int> world_ranks_in(MPI_Comm comm, int size);

}  // namespace lc::mpi
