#include "mpi/persistent_sum.hpp"

#include "mpi/blocking_call.hpp"
#include "mpi/bystanders.hpp"
#include "mpi/carried_sum.hpp"

namespace lc::mpi {

namespace {

// `rewound()` gives the sum, or throws.
template <typename Rewound>
int start_carried(MPI_Comm comm, const std::shared_ptr<Communicator>& programs,
                  MPI_Request* request, Rewound rewound) {
  try {
    *request =
        Process::instance().requests().start(rewound(), Session::current() ? programs : nullptr);
    return MPI_SUCCESS;
  } catch (const std::exception& error) {
    return raise_for_request(comm, error.what());
  }
}

class PersistentSum : public Persistent {
 public:
  PersistentSum(const ReductionCall& call, const FloatSum& sum)
      : call_(call.call), type_and_op_(call.type_and_op), sum_(sum), programs_comm_(sum.comm) {}
  ~PersistentSum() override {
    if (sum_.comm == programs_comm_) return;
    Backlog::flush();
    LC_REAL(Comm_free)(&sum_.comm);
  }

  // Collective. Returns MPI's code, or throws.
  int set_up() {
    disposition_ = lease();
    if (disposition_ == Disposition::kTaken) return MPI_SUCCESS;
    restarted_ = std::make_shared<CarriedSum>(sum_, own_comm_);
    if (restarted_->has_one_round()) return restarted_->make_persistent();
    restarted_.reset();
    // MPI_Comm_dup would run the callbacks of the program's attributes.
    MPI_Comm copy = MPI_COMM_NULL;
    const int code = LC_REAL(Comm_split)(programs_comm_, 0, 0, &copy);
    if (code == MPI_SUCCESS) sum_.comm = copy;
    return code;
  }

  int start(MPI_Request* request) override {
    if (own_comm_ && own_comm_->library() && !Session::current())
      return raise_on(MPI_COMM_WORLD, "a persistent sum cannot start this late in MPI_Finalize");
    return LC_METERED(kTaken, sum_.in.size(), take_or_carry(request));
  }

 private:
  int take_or_carry(MPI_Request* request) const {
    InterceptedCall intercepted(call_, own_comm_, disposition_, request, type_and_op_);
    if (intercepted.open()) return *take(intercepted);
    intercepted.note_carried();
    return start_carried(sum_.comm, programs_, request, [&] {
      if (restarted_) restarted_->rewind();
      return restarted_ ? restarted_ : std::make_shared<CarriedSum>(sum_, own_comm_);
    });
  }

  // A sum of a type that the library lacks needs it for its agreement.
  Disposition lease() {
    if (programs_)
      own_comm_ = Communicator::for_one_request(programs_, Session::current()->request_pool());
    if (sum_.format) return Disposition::kDatatype;
    return own_comm_ ? own_comm_->disposition() : Disposition::kNoWorld;
  }

  MaybeStatus take(InterceptedCall& intercepted) const {
    const auto issue = [&](lc_comm* ours, Staging& staging, lc_request** request) {
      const void* in = sum_.in.data();
      void* out = sum_.out.empty() ? nullptr : sum_.out.data();
      if (sum_.root)
        return lc_ireduce(ours, in, out, sum_.count, sum_.type, LC_SUM, *sum_.root, request);
      void* whole = staging.target_around(out, sum_.out.size(), sum_.out_offset, sum_.bytes(), {});
      return lc_iallreduce(ours, in, whole, sum_.count, sum_.type, LC_SUM, request);
    };
    return intercepted.take(sum_.chosen_bytes, issue);
  }

  Call call_;
  TypeAndOp type_and_op_;  // Predefined, so the program cannot free them.
  FloatSum sum_;
  MPI_Comm programs_comm_;
  Disposition disposition_ = Disposition::kNoWorld;
  std::shared_ptr<Communicator> own_comm_;
  std::shared_ptr<Communicator> programs_ = known_as(programs_comm_);
  std::shared_ptr<CarriedSum> restarted_;
};

// A reduce beside bystanders that is no carried sum.
class ClosedReduce : public Persistent {
 public:
  explicit ClosedReduce(ReductionCall call) : call_(std::move(call)) {}

  int set_up() { return init_reduce_and_close(call_, reduce_); }

  int start(MPI_Request* request) override {
    return start_carried(comm, programs_, request, [&] {
      reduce_->rewind();
      return reduce_;
    });
  }

 private:
  ReductionCall call_;
  std::shared_ptr<Communicator> programs_ = known_as(call_.comm);
  std::shared_ptr<CarriedSum> reduce_;
};

template <typename Kind>
int set_up(const std::shared_ptr<Kind>& persistent, MPI_Comm comm, MPI_Request* request) {
  Requests& requests = Process::instance().requests();
  const int code = block_in_mpi([&] {
    requests.finish_copies(comm);
    const int made = persistent->set_up();
    requests.finish_copies();
    return made;
  });
  return code != MPI_SUCCESS ? code : requests.add(persistent, comm, request);
}

}  // namespace

MaybeStatus make_persistent_sum(const ReductionCall& call, MPI_Request* request) {
  Process& process = Process::instance();
  if (!request || !process.has_started()) return std::nullopt;
  try {
    *request = MPI_REQUEST_NULL;
    const std::optional<FloatSum> sum = FloatSum::of(call);
    if (sum && process.choice().disposition(call.call, Case::kExactSum, sum->chosen_bytes) ==
                   Disposition::kTaken)
      return set_up(std::make_shared<PersistentSum>(call, *sum), call.comm, request);
    if (!must_be_closed(call)) return std::nullopt;
    return set_up(std::make_shared<ClosedReduce>(call), call.comm, request);
  } catch (const std::exception& error) {
    return raise_on(call.comm, error.what());
  }
}

}  // namespace lc::mpi
