#pragma once

// A nonblocking call that is taken or carried returns one of MPI's own *generalised* requests, so
// that it can be converted for Fortran and stand in any array. Each wait or test first *settles*
// those of ours that it is given, by telling MPI that they are complete, and then lets the real MPI
// do the rest. The library advances a request by itself, so a rank may block in any other MPI call
// meanwhile.
//
// A generalised request cannot be persistent. So the program holds a persistent request of MPI's
// that is never started, and each start makes a generalised one. A wait or test puts that in the
// other's place while it lasts.
//
// Open MPI makes MPI_Comm_idup out of nonblocking collectives on the parent, which it starts
// whenever it makes progress. They match whatever else a rank starts there, so all ranks must start
// that before any progress. So while a *copy is open*, the shim makes no progress in a call in
// which MPI would make none, and leaves no collective for later.

#include <atomic>
#include <mutex>
#include <unordered_map>
#include <unordered_set>

#include "base/clock.hpp"
#include "mpi/communicator.hpp"
#include "mpi/meter.hpp"
#include "mpi/staging.hpp"

namespace lc::mpi {

class CarriedSum;
class Requests;

struct Pending {
  enum class WaitMode : uint8_t { kTest, kWait, kWaitUntilALoss };

  void settle(WaitMode mode);
  bool is_settled() const { return !request && !carried; }
  // Calls the error handler with `error`, and returns the code for the program.
  int raise() const;

  // If it is taken, and for the agreement of one that is carried.
  std::shared_ptr<Communicator> comm;
  Staging staging;
  lc_request* request = nullptr;  // Null once settled.

  // If it is carried.
  MPI_Comm carrier = MPI_COMM_NULL;
  std::shared_ptr<Communicator> programs;  // The carrier, or what that is a copy of. May be null.
  std::shared_ptr<CarriedSum> carried;     // Null once settled.
  int mpi_code = MPI_SUCCESS;              // For these two, see CarriedSum.
  bool owes_handler = false;
  Time gives_up_at = kNever;  // After a loss.

  std::optional<std::string> error;
  // Only one thread at a time may wait for a request, but MPICH's tasks may look at it meanwhile.
  enum class User : uint8_t { kNone, kLooker, kWaiter };
  std::atomic<User> user = User::kNone;
  Requests* owner = nullptr;
  MPI_Request handle = MPI_REQUEST_NULL;
};

class Persistent {
 public:
  virtual ~Persistent() = default;
  // Makes a nonblocking call, and returns MPI's code.
  virtual int start(MPI_Request* request) = 0;

  MPI_Comm comm = MPI_COMM_NULL;
  MPI_Request started = MPI_REQUEST_NULL;  // Null while it is inactive.
};

// The requests that MPI has not freed yet. Thread-safe.
class Requests {
 public:
  MPI_Request add(const std::shared_ptr<Pending>& pending);
  // For `programs`, see Pending.
  MPI_Request start(std::shared_ptr<CarriedSum> sum, std::shared_ptr<Communicator> programs);
  // Returns MPI's code.
  int add(const std::shared_ptr<Persistent>& persistent, MPI_Comm comm, MPI_Request* handle);
  bool has_persistent() const { return has_persistent_; }
  // Both give null for a request that is not ours. The second also forgets a send.
  std::shared_ptr<Persistent> find_persistent(MPI_Request handle);
  std::shared_ptr<Persistent> remove_persistent(MPI_Request handle);
  // One of MPI's own that advances only while it is waited for, as collective file access does.
  void add_polled_request(MPI_Request handle);

  void add_copy(MPI_Request handle, MPI_Comm parent);
  bool has_open_copies() const { return has_open_copies_; }
  // For a collective on `parent` that waits for the other ranks, though MPI's would not. Without a
  // parent, the others may not have begun the copies, so it waits for each only once, and briefly.
  void finish_copies(MPI_Comm parent = MPI_COMM_NULL);

  // A persistent request does not tell what it sends. Its bytes are kept only for the meter.
  void add_persistent_send(MPI_Request handle, int64_t bytes);
  int64_t bytes_sent_by(std::span<const MPI_Request> handles);
  void note_buffered_send() { has_buffered_sends_ = true; }
  bool has_buffered_sends() const { return has_buffered_sends_; }

 private:
  friend class Batch;

  struct Copy {
    MPI_Comm parent;
    bool was_awaited = false;
  };

  static int forget(void* pending);
  void recount() {
    count_ = by_handle_.size() + persistent_.size() + polled_requests_.size() + copies_.size() +
             tested_since_.size();
    has_open_copies_ = !copies_.empty();
  }

  std::mutex mutex_;
  std::unordered_map<MPI_Request, std::shared_ptr<Pending>> by_handle_;
  std::unordered_map<MPI_Request, std::shared_ptr<Persistent>> persistent_;
  std::unordered_multiset<MPI_Request> polled_requests_;  // MPI may reuse one before we drop it.
  std::unordered_multimap<MPI_Request, Copy> copies_;
  std::unordered_map<MPI_Request, Time> tested_since_;  // In vain, and after a loss.
  std::atomic<size_t> count_ = 0;                       // Of all five.
  std::atomic<bool> has_open_copies_ = false;
  std::atomic<bool> has_persistent_ = false;
  std::unordered_map<MPI_Request, int64_t> sent_bytes_;
  std::atomic<bool> has_buffered_sends_ = false;
};

// What the shim knows of the arguments of one wait or test. Its members are those that are ours.
class Batch {
 public:
  Batch(Requests& requests, int count, MPI_Request* handles, bool advances = true);
  Batch(const Batch&) = delete;
  ~Batch();

  bool empty() const { return members_.empty(); }
  // Whether it has members, and nothing else.
  bool is_all_ours() const;
  // The indices of those from `add_polled_request`, ascending.
  std::vector<int> polled_requests() const;
  // Of those that are not members.
  std::vector<int> other_requests() const;
  void settle(Pending::WaitMode mode);
  bool is_settled() const;
  bool has_failure() const;

  // For a test that has found nothing after a loss. Returns whether tests of these requests have
  // done so for `patience`, in which case the time starts again.
  bool has_been_tested_for(Duration patience) const;

  // Each takes the real call's code and returns the program's, after raising the failures among the
  // requests that the call has freed...
  int conclude_one(int code) const;
  // ...where `indices` lists them if they are not all, and `statuses` follows that list.
  int conclude_many(int code, int completed, const int* indices, MPI_Status* statuses) const;
  // For a call that has reported completion but frees nothing.
  int conclude_kept(int code) const;

 private:
  // A persistent request whose place its started one has.
  struct Replaced {
    int index;
    MPI_Request handle;
    std::shared_ptr<Persistent> persistent;
  };

  Meter::Scope metered_{Route::kPointToPoint};
  Requests* requests_;
  std::span<MPI_Request> handles_;
  Time tested_since_ = kNever;
  std::vector<std::pair<int, MPI_Request>> polled_;
  std::vector<std::pair<int, MPI_Request>> copies_;
  std::vector<Replaced> replaced_;
  std::vector<std::pair<int, std::shared_ptr<Pending>>> members_;  // With their indices.
};

}  // namespace lc::mpi
