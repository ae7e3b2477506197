#pragma once

// Allgathers that a rank can give up, among ranks that have no library communicator yet.
//
// MPI can neither interrupt a collective nor cancel one, and one that some ranks have left would
// match their next. So the members send each other *letters*, on a communicator of the shim's own.
// Each letter names its meeting and step, so one that comes too late matches nothing. In step k a
// member passes all that it has to the one that is 2^k places before it (Bruck's algorithm). One
// that gives up tells those same members why, and so do they.

#include <functional>
#include <list>
#include <map>
#include <mutex>
#include <optional>
#include <string>

#include "base/clock.hpp"
#include "base/types.hpp"
#include "mpi/real_mpi.hpp"

namespace lc::mpi {

// Thread-safe.
class Mailbox {
 public:
  static constexpr int kTag = 0;

  struct Address {
    uint64_t meeting;
    uint64_t step;
    auto operator<=>(const Address&) const = default;
  };

  // `comm` has the ranks of the world, and returns its errors.
  explicit Mailbox(MPI_Comm comm) : comm_(comm) {}

  void send(int rank, Address address, ByteView text);
  // Whether MPI still has to move a letter of that meeting.
  bool is_sending(uint64_t meeting);
  std::optional<Bytes> take(Address address);
  void poll();

 private:
  struct Letter {
    Bytes bytes;  // The address comes first.
    bool is_incoming = false;
    MPI_Request request = MPI_REQUEST_NULL;
  };

  MPI_Comm comm_;
  std::mutex mutex_;
  std::list<Letter> under_way_;
  std::map<Address, Bytes> arrived_;
};

class Meeting {
 public:
  // Words for a loss that ends the meeting, of which all members hear by themselves.
  using Loss = std::function<std::optional<std::string>()>;

  // `members` are ranks of the world, and `name` is theirs for this meeting alone. They have
  // `deadline` to come, unless that is zero.
  Meeting(Mailbox& mailbox, uint64_t name, std::vector<int> members, Duration deadline, Loss loss);

  // An lc_allgather_fn, whose context is a Meeting.
  static int allgather(const void* mine, void* all, size_t bytes, void* context);
  // Why this rank has given up.
  const std::optional<std::string>& error() const { return error_; }

 private:
  int member_at(int distance) const;
  std::optional<Bytes> exchange(int distance, ByteView own);
  void look_for_an_end(int awaited);
  void give_up(const std::string& reason);

  Mailbox& mailbox_;
  uint64_t name_;
  std::vector<int> members_;
  Duration deadline_;
  Loss loss_;
  int place_ = 0;
  uint64_t steps_ = 0;
  Time last_look_ = monotonic_now();
  Duration waited_{0};
  std::optional<std::string> error_;
};

}  // namespace lc::mpi
