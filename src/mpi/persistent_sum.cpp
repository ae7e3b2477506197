#include "mpi/persistent_sum.hpp"

#include "mpi/blocking_call.hpp"
#include "mpi/carried_sum.hpp"

namespace lc::mpi {

namespace {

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
    restarted_ = std::make_shared<CarriedSum>(sum_);
    if (restarted_->has_one_round()) return restarted_->make_persistent();
    restarted_.reset();
    // MPI_Comm_dup would run the callbacks of the program's attributes.
    MPI_Comm copy = MPI_COMM_NULL;
    const int code = LC_REAL(Comm_split)(programs_comm_, 0, 0, &copy);
    if (code == MPI_SUCCESS) sum_.comm = copy;
    if (Session* session = Session::current()) copied_ = session->directory().find(programs_comm_);
    return code;
  }

  int start(MPI_Request* request) override {
    if (disposition_ == Disposition::kTaken && !Session::current())
      return raise_on(MPI_COMM_WORLD, "a persistent sum cannot start this late in MPI_Finalize");
    return LC_METERED(kTaken, sum_.in.size(), take_or_carry(request));
  }

 private:
  int take_or_carry(MPI_Request* request) const {
    InterceptedCall intercepted(call_, own_comm_, disposition_, request, type_and_op_);
    return *(intercepted.open() ? take(intercepted) : intercepted.carry(sum_, restarted_, copied_));
  }

  Disposition lease() {
    if (sum_.format) return Disposition::kDatatype;
    Session* session = Session::current();
    if (!session) return Disposition::kNoWorld;
    own_comm_ = Communicator::for_one_request(session->directory().find(programs_comm_),
                                              session->request_pool());
    return own_comm_->disposition();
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
  std::shared_ptr<Communicator> copied_;
  std::shared_ptr<CarriedSum> restarted_;
};

}  // namespace

MaybeStatus make_persistent_sum(const ReductionCall& call, MPI_Request* request) {
  Process& process = Process::instance();
  if (!request || !process.has_started()) return std::nullopt;
  try {
    *request = MPI_REQUEST_NULL;
    const std::optional<FloatSum> sum = FloatSum::of(call);
    if (!sum || process.choice().disposition(call.call, Case::kExactSum, sum->chosen_bytes) !=
                    Disposition::kTaken)
      return std::nullopt;
    const auto persistent = std::make_shared<PersistentSum>(call, *sum);
    const int code = LC_BLOCKING(persistent->set_up());
    return code != MPI_SUCCESS ? code : process.requests().add(persistent, call.comm, request);
  } catch (const std::exception& error) {
    return raise_on(call.comm, error.what());
  }
}

}  // namespace lc::mpi
