#pragma once

// A floating-point sum that Latecomer cannot take is *carried*: MPI reduces slots (slots.hpp) with
// an operation of ours, and each rank rounds what it gets. So it has the bits of a sum that is
// taken.
//
// A long vector goes in *rounds*, each one collective of MPI's, so that only a few of them need
// memory at a time. backlog.hpp says who starts the later rounds of a nonblocking sum.
//
// MPI lets a rank leave once its own part is done, even if the root is lost. So a barrier *closes*
// the sum. A rank enters that when its rounds have ended, and so one that succeeds knows that all
// have their result. But MPI's barrier can itself end on some ranks only. So where the library has
// a communicator of these ranks, its barrier comes last: the *agreement*. A rank that has an error
// refuses that, and then none succeeds. Any other error is *in doubt*.

#include <atomic>
#include <list>
#include <memory>
#include <string>

#include "mpi/communicator.hpp"
#include "mpi/float_sum.hpp"
#include "mpi/slots.hpp"

namespace lc::mpi {

// Only one thread may use it at a time.
class CarriedSum {
 public:
  // A blocking sum. Returns MPI's code, or throws. Unless it `closes`, the caller must.
  static int run(const FloatSum& sum, bool closes);

  // The others cannot wait to learn the range of the data, and so need the widest slots.
  // The agreement is on `agreeing`, if that is set up.
  CarriedSum(const FloatSum& sum, std::shared_ptr<Communicator> agreeing);
  // One whose only round is the program's own call, which MPI has begun or has made persistent.
  CarriedSum(MPI_Comm comm, MPI_Request programs_call);
  CarriedSum(const CarriedSum&) = delete;
  ~CarriedSum();

  MPI_Comm comm() const { return sum_.comm; }
  bool has_one_round() const { return slots_in_round_ >= slots_->size(); }

  // Collective, and only with one round, which becomes a persistent request of MPI's, as does the
  // barrier. Returns MPI's code. The sum can then be rewound whenever it has ended.
  int make_persistent();
  bool is_persistent() const { return persistent_; }
  void rewind();

  // Collects what has ended, and starts more until `most` rounds are under way. With SIZE_MAX, the
  // barrier and the agreement do not wait for the rounds either, and then show only that all ranks
  // have begun. Unless it `collects`, MPI makes no progress.
  void advance(size_t most, bool collects = true);
  // At once, since it must come before the library's next call on that communicator.
  void enter_agreement();
  bool has_rounds_to_start() const { return next_slot_ < slots_->size(); }
  bool has_calls_of_mpi_to_start() const {
    return has_rounds_to_start() || barrier_state_ == Barrier::kDue;
  }
  bool has_started_all() const {
    return !has_calls_of_mpi_to_start() && vote_ != Vote::kDue && vote_ != Vote::kToRefuse;
  }
  // But for the agreement.
  bool has_ended() const {
    return has_started_all() && under_way_.empty() && barrier_state_ == Barrier::kOver;
  }
  const std::optional<std::string>& error() const { return error_; }
  // MPI's code, if the error is MPI's, and whether the program's handler has yet to hear of it.
  int mpi_code() const { return mpi_code_; }
  bool owes_handler() const { return owes_handler_; }

  // Any thread may call these four.
  const std::shared_ptr<Communicator>& agreeing() const { return agreeing_; }
  // Null unless this rank has entered it. The caller must wait for it.
  lc_request* take_agreement() { return agreement_.exchange(nullptr); }
  // If it has not entered it yet.
  void refuse_agreement();
  bool may_succeed_elsewhere() const { return vote_ == Vote::kNone || vote_ == Vote::kGiven; }

  // While this is set, only the backlog may use the rest.
  std::atomic<bool> in_backlog = false;

 private:
  struct Round {
    uint64_t first_slot = 0;
    int slots = 0;
    Bytes in;
    Bytes out;  // Unless it is reduced in place.
    MPI_Request request = MPI_REQUEST_NULL;
  };

  enum class Barrier : uint8_t { kDue, kUnderWay, kOver };
  // This rank's part in the agreement.
  enum class Vote : uint8_t { kNone, kDue, kGiven, kToRefuse, kRefused };

  CarriedSum(const FloatSum& sum, std::unique_ptr<SlotLayout> slots);

  bool is_in_place() const { return !sum_.root && !sum_.inter; }
  // In the first idle round.
  Round& lay_out_next();
  void fill(Round& round) const;
  void collect();
  void start_next();
  void start_barrier();
  // Gives up if it has failed.
  bool has_succeeded(MPI_Request& request);
  void give_up(int mpi_code);
  void deliver(const Round& round);
  template <typename Reduce, typename Allreduce, typename... More>
  int call_mpi(Reduce reduce, Allreduce allreduce, Round& round, More... more) const;

  FloatSum sum_;
  std::unique_ptr<SlotLayout> slots_;
  uint64_t slots_in_round_;
  MPI_Datatype slot_type_ = MPI_DATATYPE_NULL;
  MPI_Op add_ = MPI_OP_NULL;
  bool persistent_ = false;
  uint64_t next_slot_ = 0;
  std::list<Round> under_way_;  // The oldest first.
  std::list<Round> idle_;
  Barrier barrier_state_ = Barrier::kDue;
  MPI_Request barrier_ = MPI_REQUEST_NULL;
  std::shared_ptr<Communicator> agreeing_;
  std::atomic<Vote> vote_ = Vote::kNone;
  std::atomic<lc_request*> agreement_ = nullptr;
  std::optional<std::string> error_;
  int mpi_code_ = MPI_SUCCESS;
  bool owes_handler_ = false;
};

}  // namespace lc::mpi
