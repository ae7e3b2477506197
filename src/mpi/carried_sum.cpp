#include "mpi/carried_sum.hpp"

#include "base/error.hpp"
#include "mpi/held_handlers.hpp"
#include "mpi/newer_calls.hpp"
#include "mpi/right_mpi.hpp"
#include "mpi/ulfm.hpp"

namespace lc::mpi {

namespace {

// journal/carried-sums.md compares other sizes.
constexpr uint64_t kRoundBytes = kMiB;
// Below this, the widest slots cost less than another collective.
constexpr uint64_t kLeastBytesToMeasure = 32 * kKiB;
// Of a slot. Open MPI 4's component coll/sm hangs or crashes on a larger element.
constexpr size_t kMostBlockingBytes = kOurKind == MpiKind::kOpenMpi ? 4 * kKiB : SIZE_MAX;

std::unique_ptr<SlotLayout> slots_for(const FloatSum& sum, std::optional<Exponents> exponents,
                                      size_t most_bytes = SIZE_MAX) {
  if (sum.format) return std::make_unique<DigitSlots>(*sum.format, sum.count, sum.ranks, exponents);
  return std::make_unique<Slots>(sum.type, sum.count, sum.ranks, exponents, most_bytes);
}

template <typename Layout>
void add_slots(void* terms, void* sums, int* count, MPI_Datatype* slot_type) {
  int size = 0;
  PMPI_Type_size(*slot_type, &size);
  const size_t bytes = size;
  for (int i = 0; i < *count; ++i) {
    Layout::add({static_cast<const std::byte*>(terms) + i * bytes, bytes},
                {static_cast<std::byte*>(sums) + i * bytes, bytes});
  }
}

// On an intercommunicator a group gets the other's maximum, and so its own only the second time.
int agree_on(Exponents& exponents, const FloatSum& sum) {
  for (int times = sum.inter ? 2 : 1; times > 0; --times) {
    Exponents all;
    const int code = LC_REAL(Allreduce)(&exponents, &all, 2, MPI_INT, MPI_MAX, sum.comm);
    if (code != MPI_SUCCESS) return code;
    exponents = {std::max(exponents.negated_least, all.negated_least),
                 std::max(exponents.greatest, all.greatest)};
  }
  return MPI_SUCCESS;
}

// Of one number, which no rank adds or gets.
FloatSum empty_sum_on(MPI_Comm comm) { return {.comm = comm, .ranks = 1, .count = 1}; }

std::string text_of(int code) {
  char text[MPI_MAX_ERROR_STRING] = {};
  int length = 0;
  PMPI_Error_string(code, text, &length);
  return text;
}

}  // namespace

int CarriedSum::run(const FloatSum& sum, bool closes) {
  sum.require_host_buffers();
  std::unique_ptr<SlotLayout> slots = slots_for(sum, std::nullopt, kMostBlockingBytes);
  if (slots->size() * slots->bytes_each() >= kLeastBytesToMeasure && !sum.has_bystanders) {
    Exponents exponents = exponents_of(sum.format.value_or(format_of(sum.type)), sum.in);
    if (const int code = agree_on(exponents, sum); code != MPI_SUCCESS) return code;
    slots = slots_for(sum, exponents, kMostBlockingBytes);
  }
  CarriedSum self(sum, std::move(slots));
  while (self.has_rounds_to_start()) {
    Round& round = self.lay_out_next();
    self.fill(round);
    const int code = self.call_mpi(LC_REAL(Reduce), LC_REAL(Allreduce), round);
    if (code != MPI_SUCCESS) return code;
    self.deliver(round);
  }
  const int code = closes ? LC_REAL(Barrier)(sum.comm) : MPI_SUCCESS;
  if (code != MPI_SUCCESS) return code;
  if (self.error_) throw Error(LC_ERR_ARGUMENT, *self.error_);
  return MPI_SUCCESS;
}

// A bystander does nothing in a blocking call, but must count the nonblocking ones as the rest do.
CarriedSum::CarriedSum(const FloatSum& sum, std::shared_ptr<Communicator> agreeing)
    : CarriedSum(sum, slots_for(sum, std::nullopt)) {
  sum.require_host_buffers();
  if (sum.has_bystanders) slots_in_round_ = slots_->size();
  if (!agreeing || agreeing->disposition() != Disposition::kTaken) return;
  agreeing_ = std::move(agreeing);
  vote_ = Vote::kDue;
}

CarriedSum::CarriedSum(MPI_Comm comm, MPI_Request programs_call)
    : CarriedSum(empty_sum_on(comm), slots_for(empty_sum_on(comm), std::nullopt)) {
  lay_out_next().request = programs_call;
  under_way_.swap(idle_);
}

// The handles are not kept for the next sum, because the end of a session may end them.
CarriedSum::CarriedSum(const FloatSum& sum, std::unique_ptr<SlotLayout> slots)
    : sum_(sum), slots_(std::move(slots)), slots_in_round_(kRoundBytes / slots_->bytes_each()) {
  PMPI_Type_contiguous(slots_->bytes_each(), MPI_BYTE, &slot_type_);
  PMPI_Type_commit(&slot_type_);
  PMPI_Op_create(sum.format ? add_slots<DigitSlots> : add_slots<Slots>, /*commute=*/1, &add_);
}

CarriedSum::~CarriedSum() {
  if (!under_way_.empty() || barrier_state_ == Barrier::kUnderWay || mpi_code_ != MPI_SUCCESS) {
    // A collective cannot be cancelled, so MPI keeps all that it was given.
    [[maybe_unused]] static std::atomic<std::list<Round>*> abandoned;
    under_way_.splice(under_way_.end(), idle_);
    abandoned = new (std::nothrow) std::list<Round>(std::move(under_way_));
    return;
  }
  if (persistent_) LC_REAL(Request_free)(&idle_.front().request);
  if (persistent_) LC_REAL(Request_free)(&barrier_);
  PMPI_Op_free(&add_);
  PMPI_Type_free(&slot_type_);
}

template <typename Reduce, typename Allreduce, typename... More>
int CarriedSum::call_mpi(Reduce reduce, Allreduce allreduce, Round& round, More... more) const {
  const void* in = is_in_place() ? MPI_IN_PLACE : round.in.data();
  void* out = (is_in_place() ? round.in : round.out).data();
  return sum_.root ? reduce(in, out, round.slots, slot_type_, add_, *sum_.root, sum_.comm, more...)
                   : allreduce(in, out, round.slots, slot_type_, add_, sum_.comm, more...);
}

int CarriedSum::make_persistent() {
  int code = MPI_SUCCESS;
  if (has_rounds_to_start()) {
    Round& round = lay_out_next();
    code = call_mpi(LC_REAL_NEWER(Reduce_init), LC_REAL_NEWER(Allreduce_init), round, MPI_INFO_NULL,
                    &round.request);
  }
  idle_.splice(idle_.end(), under_way_);
  if (code == MPI_SUCCESS) code = LC_REAL_NEWER(Barrier_init)(sum_.comm, MPI_INFO_NULL, &barrier_);
  barrier_state_ = Barrier::kOver;
  vote_ = Vote::kNone;
  persistent_ = code == MPI_SUCCESS;
  return code;
}

void CarriedSum::rewind() {
  if (!has_ended() || mpi_code_ != MPI_SUCCESS)
    throw Error(LC_ERR_ARGUMENT, "this persistent sum has lost a rank; free it");
  next_slot_ = 0;
  barrier_state_ = Barrier::kDue;
  if (agreeing_) vote_ = Vote::kDue;
  error_.reset();
}

CarriedSum::Round& CarriedSum::lay_out_next() {
  Round& round = idle_.empty() ? idle_.emplace_back() : idle_.front();
  round.first_slot = next_slot_;
  round.slots = std::min(slots_in_round_, slots_->size() - next_slot_);
  // MPI refuses two null buffers, even where it uses neither.
  const size_t bytes = round.slots * slots_->bytes_each();
  round.in.resize(sum_.in.empty() ? 1 : bytes);
  round.out.resize(is_in_place() || (sum_.root && sum_.out.empty()) ? 1 : bytes);
  next_slot_ += round.slots;
  return round;
}

void CarriedSum::fill(Round& round) const {
  for (int i = 0; i < round.slots && !sum_.in.empty(); ++i)
    slots_->fill(round.first_slot + i, sum_.in.data(), &round.in[i * slots_->bytes_each()]);
}

void CarriedSum::deliver(const Round& round) {
  for (int i = 0; i < round.slots && !sum_.out.empty() && !error_; ++i) {
    const std::byte* slot = &(is_in_place() ? round.in : round.out)[i * slots_->bytes_each()];
    if (slots_->round(round.first_slot + i, slot, sum_.out_offset, sum_.out)) continue;
    error_ =
        "the ranks of a floating-point sum disagree. All need the same count and datatype, the "
        "shim, and the same LATECOMER_MPI_CALLS, also those that were spawned or connected";
  }
}

void CarriedSum::start_next() {
  Round& round = lay_out_next();
  fill(round);
  const int code = persistent_
                       ? LC_REAL(Start)(&round.request)
                       : call_mpi(LC_REAL(Ireduce), LC_REAL(Iallreduce), round, &round.request);
  if (code != MPI_SUCCESS) return give_up(code);
  under_way_.splice(under_way_.end(), idle_, idle_.begin());
}

void CarriedSum::start_barrier() {
  const int code =
      persistent_ ? LC_REAL(Start)(&barrier_) : LC_REAL(Ibarrier)(sum_.comm, &barrier_);
  if (code != MPI_SUCCESS) return give_up(code);
  barrier_state_ = Barrier::kUnderWay;
}

bool CarriedSum::has_succeeded(MPI_Request& request) {
  if (forbids_progress && LC_REAL_NEWER(Request_is_complete)(request) == 0) return false;
  int done = 0;
  const int code = LC_REAL(Test)(&request, &done, MPI_STATUS_IGNORE);
  if (code != MPI_SUCCESS) give_up(code);
  return code == MPI_SUCCESS && done != 0;
}

// Further rounds would each call the error handler again.
void CarriedSum::give_up(int mpi_code) {
  mpi_code_ = Ulfm::code_for_round(mpi_code);
  error_ = text_of(mpi_code_);
  next_slot_ = slots_->size();
  barrier_state_ = Barrier::kOver;
  idle_.splice(idle_.end(), under_way_);
}

void CarriedSum::refuse_agreement() {
  Vote due = Vote::kDue;
  vote_.compare_exchange_strong(due, Vote::kToRefuse);
}

void CarriedSum::enter_agreement() {
  if (error_) refuse_agreement();
  Vote found = Vote::kDue;
  if (vote_.compare_exchange_strong(found, Vote::kGiven)) {
    lc_request* request = nullptr;
    if (lc_ibarrier(agreeing_->library(), &request) != LC_OK) {
      error_ = lc_last_error();
      vote_ = Vote::kRefused;
    }
    agreement_ = request;
  } else if (found == Vote::kToRefuse) {
    vote_ = Vote::kRefused;
    // Under ULFM, the loss or the revocation reaches the others by itself.
    if (!Ulfm::is_on() || mpi_code_ == MPI_SUCCESS) lc_comm_abort(agreeing_->library());
  }
}

void CarriedSum::collect() {
  while (!under_way_.empty() && has_succeeded(under_way_.front().request)) {
    deliver(under_way_.front());
    idle_.splice(idle_.begin(), under_way_, under_way_.begin());
  }
  if (under_way_.empty() && barrier_state_ == Barrier::kUnderWay && has_succeeded(barrier_))
    barrier_state_ = Barrier::kOver;
}

void CarriedSum::advance(size_t most, bool collects) {
  const HeldHandlers held(owes_handler_);
  if (collects) collect();
  try {
    while (has_rounds_to_start() && under_way_.size() < most) start_next();
  } catch (const std::exception& error) {
    error_ = error.what();
    next_slot_ = slots_->size();
    barrier_state_ = Barrier::kOver;
  }
  if (has_rounds_to_start() || (!under_way_.empty() && most != SIZE_MAX)) return;
  if (barrier_state_ == Barrier::kDue) start_barrier();
  if (barrier_state_ == Barrier::kOver || most == SIZE_MAX) enter_agreement();
}

}  // namespace lc::mpi
