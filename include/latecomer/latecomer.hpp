// The C API of latecomer.h with owners, ranges and exceptions. Header only; C++20.
//
// Requests, buffers and shared results must not outlive the communicator that made them.
#pragma once

#include <algorithm>
#include <chrono>
#include <exception>
#include <memory>
#include <numeric>
#include <optional>
#include <ranges>
#include <span>
#include <stdexcept>
#include <string>
#include <type_traits>
#include <utility>
#include <vector>

#include "latecomer/extension.h"
#include "latecomer/latecomer.h"

namespace latecomer {

// Why a communicator failed: lc_failure, but still valid once the communicator is gone.
struct Failure {
  lc_cause cause;
  uint64_t sequence;
  bool in_doubt;
  bool agreed;
  std::vector<int> ranks;     // Empty unless agreed.
  std::vector<int> suspects;  // Otherwise: this rank's own guess, as by lc_comm_suspicion.
};

class Error : public std::runtime_error {
 public:
  Error(lc_status status, const std::string& text) : std::runtime_error(text), status_(status) {}
  lc_status status() const { return status_; }

 private:
  lc_status status_;
};

// The communicator has failed for good. The ranks may rejoin, or the survivors shrink it.
class Failed : public Error {
 public:
  Failed(const std::string& text, Failure failure)
      : Error(LC_ERR_FAILED, text), failure_(std::move(failure)) {}
  const Failure& failure() const { return failure_; }

 private:
  Failure failure_;
};

// A rejoin has waited in vain. The caller may try again, or shrink.
class RanksMissing : public Error {
 public:
  RanksMissing(const std::string& text, std::vector<int> ranks)
      : Error(LC_ERR_STARTUP, text), ranks_(std::move(ranks)) {}
  const std::vector<int>& ranks() const { return ranks_; }

 private:
  std::vector<int> ranks_;
};

// An element for LC_MINLOC and LC_MAXLOC.
template <typename T>
struct Indexed {
  T value;
  int32_t index;
};

namespace detail {

inline void check(lc_status status, lc_comm* comm) {
  if (status == LC_OK) return;
  const std::string text = lc_last_error();
  lc_failure why{};
  if (status != LC_ERR_FAILED || comm == nullptr || lc_comm_failure(comm, &why) != LC_OK) {
    throw Error(status, text);
  }
  lc_suspicion guess{};
  lc_comm_suspicion(comm, &guess);
  throw Failed(text, {why.cause, why.sequence, why.in_doubt != 0, why.agreed != 0,
                      std::vector<int>(why.ranks, why.ranks + why.rank_count),
                      std::vector<int>(guess.ranks, guess.ranks + guess.rank_count)});
}

template <typename T>
constexpr std::optional<lc_type> find_type() {
  if (std::is_same_v<T, double>) return LC_FLOAT64;
  if (std::is_same_v<T, float>) return LC_FLOAT32;
  if (std::is_integral_v<T> && sizeof(T) == 4) return std::is_signed_v<T> ? LC_INT32 : LC_UINT32;
  if (std::is_integral_v<T> && sizeof(T) == 8) return std::is_signed_v<T> ? LC_INT64 : LC_UINT64;
  if (std::is_same_v<T, int16_t>) return LC_INT16;
  if (std::is_same_v<T, uint16_t>) return LC_UINT16;
  if (std::is_same_v<T, int8_t>) return LC_INT8;
  if (std::is_same_v<T, uint8_t> || std::is_same_v<T, std::byte>) return LC_BYTE;
  if (std::is_same_v<T, Indexed<double>>) return LC_FLOAT64_INDEX;
  if (std::is_same_v<T, Indexed<float>>) return LC_FLOAT32_INDEX;
  if (std::is_same_v<T, Indexed<int32_t>>) return LC_INT32_INDEX;
  if (std::is_same_v<T, Indexed<int64_t>>) return LC_INT64_INDEX;
  return std::nullopt;
}

template <typename T>
constexpr lc_type type_of() {
  constexpr std::optional<lc_type> kType = find_type<T>();
  static_assert(kType.has_value(), "Latecomer cannot reduce elements of this type");
  return *kType;
}

template <typename Range>
using Element = std::ranges::range_value_t<Range>;

// Read-only elements of the same type as those of `Range`.
template <typename Range>
using InputLike = std::span<const Element<Range>>;

// A temporary container is refused: it would be gone before a request completes.
template <typename Range>
concept Array = std::ranges::contiguous_range<Range> && std::ranges::borrowed_range<Range> &&
                std::is_trivially_copyable_v<Element<Range>>;

// The same for the input of a request: a span, but not of a temporary container.
template <typename T>
struct Lasting : std::span<const T> {
  Lasting() = default;
  template <std::convertible_to<std::span<const T>> From>
    requires(std::ranges::borrowed_range<From> || !std::ranges::range<From>)
  Lasting(From&& from) : std::span<const T>(std::forward<From>(from)) {}
  template <std::contiguous_iterator First, typename Last>
  Lasting(First first, Last end_or_count) : std::span<const T>(first, end_or_count) {}
};

template <typename Range>
using LastingLike = Lasting<Element<Range>>;

}  // namespace detail

// A collective in flight. Its buffers belong to the library until it is over, so dropping a
// request waits for it; any failure then shows in the communicator's next call, and a lost
// checkpoint in its next `agree` or `restored`. But if an exception
// drops it and it does not end promptly, its communicator is aborted: the ranks that it lacks may
// be waiting for this one elsewhere. Once a request has thrown, it throws the same at every call.
class [[nodiscard]] Request {
 public:
  Request() = default;
  // If it is dropped, `untold` gets the text of a lost checkpoint.
  Request(lc_comm* comm, lc_request* request, std::shared_ptr<std::string> untold = nullptr)
      : request_(request, Drop{comm, std::uncaught_exceptions(), std::move(untold)}) {}

  void wait() {
    lc_request* request = request_.release();
    const lc_status status = lc_wait(&request);
    request_.reset(request);
    check(status);
  }

  // Whether it has completed. Does not block.
  bool test() {
    int done = 1;
    lc_request* request = request_.release();
    const lc_status status = lc_test(&request, &done);
    request_.reset(request);
    check(status);
    return done != 0;
  }

  // Local completion: the output is there and exact, but only `wait` says whether the collective
  // has succeeded. If that throws, the program must roll back. See lc_wait_local.
  void wait_local() { is_ready(lc_wait_local(request_.get())); }
  bool test_local() { return is_ready(lc_test_local(request_.get())); }

 private:
  void check(lc_status status) {
    if (error_) std::rethrow_exception(error_);
    try {
      detail::check(status, request_.get_deleter().comm);
    } catch (...) {
      error_ = std::current_exception();
      throw;
    }
  }

  bool is_ready(lc_status status) {
    check(status == LC_READY || status == LC_PENDING ? LC_OK : status);
    return status == LC_READY;
  }

  struct Drop {
    // A program that catches its exception keeps the communicator if the others are on their way.
    static constexpr std::chrono::milliseconds kPromptly{250};

    lc_comm* comm;
    int exceptions_at_start;
    std::shared_ptr<std::string> untold;
    void operator()(lc_request* request) const {
      const lc_status status = std::uncaught_exceptions() > exceptions_at_start
                                   ? end_promptly(request)
                                   : lc_wait(&request);
      if (status == LC_ERR_CHECKPOINT_LOST && untold) *untold = lc_last_error();
    }

    // One exception may drop requests of many communicators, and their waits must not add up.
    // Nothing tells one exception from the next, so this goes by when the thread last gave up.
    lc_status end_promptly(lc_request* request) const {
      using Clock = std::chrono::steady_clock;
      thread_local Clock::time_point impatient_until;
      const std::chrono::duration<double> patience = kPromptly;
      int done = 1;
      lc_status status =
          lc_wait_for(&request, Clock::now() < impatient_until ? 0 : patience.count(), &done);
      if (done != 0) return status;
      lc_comm_abort(comm);
      status = lc_wait(&request);
      impatient_until = Clock::now() + kPromptly;
      return status;
    }
  };

  std::unique_ptr<lc_request, Drop> request_;
  std::exception_ptr error_;
};

// Elements in memory that the library lends, and takes back through `GiveBack`.
template <typename T, auto GiveBack>
class Lent {
 public:
  Lent() = default;
  Lent(lc_comm* comm, T* data, size_t count) : data_(data, Return{comm}), count_(count) {}

  T* data() const { return data_.get(); }
  size_t size() const { return data_ ? count_ : 0; }
  T* begin() const { return data(); }
  T* end() const { return data() + size(); }
  T& operator[](size_t index) const { return data()[index]; }

 private:
  struct Return {
    lc_comm* comm;
    void operator()(T* data) const { GiveBack(comm, data); }
  };

  std::unique_ptr<T, Return> data_;
  size_t count_ = 0;
};

// An input that a reduction reads without a copy. Its elements start with no particular value.
template <typename T>
using Buffer = Lent<T, lc_free>;

// The one result that a node's ranks share.
template <typename T>
using SharedResult = Lent<const T, lc_release>;

// An allreduce in flight whose result will be shared.
template <typename T>
class [[nodiscard]] SharedRequest {
 public:
  SharedRequest(lc_comm* comm, detail::Lasting<T> in, lc_op op)
      : state_(std::make_unique<State>(comm, in.size())) {
    lc_request* request = nullptr;
    detail::check(lc_iallreduce_shared(comm, in.data(), &state_->result, in.size(),
                                       detail::type_of<T>(), op, &request),
                  comm);
    state_->request = Request(comm, request);
  }

  bool test() { return state_->request.test(); }
  bool test_local() { return state_->request.test_local(); }

  // The result is handed over once, by whichever of these two returns first.
  SharedResult<T> wait() {
    state_->request.wait();
    return take_result();
  }
  SharedResult<T> wait_local() {
    state_->request.wait_local();
    return take_result();
  }

 private:
  SharedResult<T> take_result() {
    const void* result = std::exchange(state_->result, nullptr);
    return {state_->comm, static_cast<const T*>(result), state_->count};
  }

  // On the heap, because the library keeps the address of `result`.
  struct State {
    State(lc_comm* of, size_t elements) : comm(of), count(elements) {}
    ~State() {
      request = {};
      if (result != nullptr) lc_release(comm, result);
    }

    lc_comm* comm;
    size_t count;
    const void* result = nullptr;
    Request request;
  };

  std::unique_ptr<State> state_;
};

template <detail::Array Block>
lc_halo_send send_to(int rank, Block&& block) {
  return {rank, std::ranges::data(block), std::span(block).size_bytes()};
}

template <detail::Array Block>
lc_halo_receive receive_from(int rank, Block&& block) {
  return {rank, std::ranges::data(block), std::span(block).size_bytes()};
}

template <detail::Array Block>
lc_tagged_send send_to(int rank, int tag, Block&& block) {
  return {rank, tag, std::ranges::data(block), std::span(block).size_bytes()};
}

template <detail::Array Block>
lc_tagged_receive receive_from(int rank, int tag, Block&& block) {
  return {rank, tag, std::ranges::data(block), std::span(block).size_bytes()};
}

// For halo_bounded. `bytes` gets the length of what has come.
template <detail::Array Room>
lc_bounded_receive receive_from(int rank, int tag, Room&& room, uint64_t& bytes) {
  return {rank, tag, std::ranges::data(room), std::span(room).size_bytes(), &bytes};
}

// As lc_checkpoint, and valid as long.
struct Checkpoint {
  int ranks;
  std::span<const lc_part> parts;
};

template <typename T>
std::span<const T> elements_of(const lc_part& part) {
  static_assert(std::is_trivially_copyable_v<T> && alignof(T) <= alignof(std::max_align_t));
  if (part.bytes % sizeof(T) != 0) throw Error(LC_ERR_ARGUMENT, "the part has another type");
  return {static_cast<const T*>(part.data), part.bytes / sizeof(T)};
}

// Of elements, by rank.
using Counts = std::span<const uint64_t>;

// Each collective is the C function of the same name. For a reduction in place, pass one range
// twice. Ranges whose sizes do not fit are refused as a null buffer would be.
class Communicator {
 public:
  // Joins the job.
  static Communicator init(const lc_config& config = LC_CONFIG_INIT) {
    lc_comm* world = nullptr;
    detail::check(lc_init(&config, &world), nullptr);
    return Communicator(world);
  }

  // Takes `comm` over. Destruction is collective, except when an exception passes: the other ranks
  // cannot know of that, so the communicator is aborted first and they get an error.
  explicit Communicator(lc_comm* comm) : comm_(comm, Free{std::uncaught_exceptions()}) {}

  // As destruction does, but throws what lc_comm_free reports. The communicator is gone either way.
  void free() { detail::check(lc_comm_free(comm_.release()), nullptr); }

  lc_comm* get() const { return comm_.get(); }
  int rank() const { return lc_comm_rank(get()); }
  int size() const { return lc_comm_size(get()); }
  uint64_t id() const { return lc_comm_id(get()); }
  int job_rank(int rank) const { return lc_comm_job_rank(get(), rank); }
  int node(int rank) const { return lc_comm_node(get(), rank); }
  const char* host(int rank) const { return lc_comm_host(get(), rank); }
  const char* transport() const { return lc_comm_transport(get()); }

  Communicator dup() { return Communicator(make(lc_comm_dup)); }
  Communicator shrink() { return Communicator(make(lc_comm_shrink)); }
  Communicator rejoin(double timeout_s = 0) {
    lc_comm* world = nullptr;
    const lc_status status = lc_comm_rejoin(get(), timeout_s, &world);
    const int* ranks = nullptr;
    size_t count = 0;
    if (status == LC_ERR_STARTUP && lc_comm_missing(get(), &ranks, &count) == LC_OK) {
      throw RanksMissing(lc_last_error(), {ranks, ranks + count});
    }
    check(status);
    return Communicator(world);
  }
  std::optional<Communicator> split(int color, int key) {
    lc_comm* part = make(lc_comm_split, color, key);
    return part != nullptr ? std::optional(Communicator(part)) : std::nullopt;
  }
  void agree() {
    check(lc_comm_agree(get()));
    tell_of_a_lost_checkpoint();
  }
  void await_verdict() { check(lc_comm_await_verdict(get())); }
  void abort() { check(lc_comm_abort(get())); }
  void dump(int fd) { check(lc_comm_dump(get(), fd)); }

  template <typename T>
  Buffer<T> allocate(size_t count) {
    static_assert(std::is_trivially_copyable_v<T>);
    if (count > SIZE_MAX / sizeof(T)) throw std::bad_array_new_length();
    void* memory = nullptr;
    check(lc_alloc(get(), count * sizeof(T), &memory));
    return {get(), static_cast<T*>(memory), count};
  }

  template <detail::Array Out>
  Request iallreduce(detail::LastingLike<Out> in, Out&& out, lc_op op = LC_SUM) {
    const size_t count = std::max(in.size(), std::ranges::size(out));
    return start(lc_iallreduce, if_sized(in, count), if_sized(out, count), count, kType<Out>, op);
  }

  template <detail::Array In>
  SharedRequest<detail::Element<In>> iallreduce_shared(In&& in, lc_op op = LC_SUM) {
    return {get(), in, op};
  }

  // `terms` is cut into equal runs, one for each of the `sums`.
  template <detail::Array Sums>
  Request isum_terms(detail::LastingLike<Sums> terms, Sums&& sums) {
    const size_t count = std::ranges::size(sums);
    const size_t each = count == 0 ? 0 : (terms.size() + count - 1) / count;
    return start(lc_isum_terms, if_sized(terms, each * count), each, std::ranges::data(sums), count,
                 kType<Sums>);
  }

  // `out` may be empty except at the root.
  template <detail::Array Out>
  Request ireduce(detail::LastingLike<Out> in, Out&& out, lc_op op, int root) {
    const size_t count = std::max(in.size(), rank() == root ? std::ranges::size(out) : 0);
    return start(lc_ireduce, if_sized(in, count), if_sized(out, count), count, kType<Out>, op,
                 root);
  }

  template <detail::Array Out>
  Request ireduce_scatter(detail::LastingLike<Out> in, Out&& out, lc_op op = LC_SUM) {
    const size_t count = std::max(share_of(in), std::ranges::size(out));
    return start(lc_ireduce_scatter, if_sized(in, count * size()), if_sized(out, count), count,
                 kType<Out>, op);
  }

  // This and all below move elements of any trivially copyable type. Those that have no
  // lc_type go as LC_BYTE.
  template <detail::Array Data>
  Request ibroadcast(Data&& data, int root) {
    return start(lc_ibroadcast, std::ranges::data(data),
                 count_to_move<Data>(std::ranges::size(data)), kTypeToMove<Data>, root);
  }

  template <detail::Array Out>
  Request iallgather(detail::LastingLike<Out> in, Out&& out) {
    const size_t count = std::max(in.size(), share_of(out));
    return start(lc_iallgather, if_sized(in, count), if_sized(out, count * size()),
                 count_to_move<Out>(count), kTypeToMove<Out>);
  }

  template <detail::Array Out>
  Request iallgatherv(detail::LastingLike<Out> in, Out&& out, Counts counts) {
    const auto list = to_move<Out>(counts, std::ranges::size(out));
    const bool fits = !list.empty() && counts[rank()] == in.size();
    return start(lc_iallgatherv, in.data(), std::ranges::data(out), fits ? list.data() : nullptr,
                 kTypeToMove<Out>);
  }

  template <detail::Array Out>
  Request ialltoall(detail::LastingLike<Out> in, Out&& out) {
    const size_t count = std::max(share_of(in), share_of(out));
    return start(lc_ialltoall, if_sized(in, count * size()), if_sized(out, count * size()),
                 count_to_move<Out>(count), kTypeToMove<Out>);
  }

  template <detail::Array Out>
  Request ialltoallv(detail::LastingLike<Out> in, Counts in_counts, Out&& out, Counts out_counts) {
    const auto sent = to_move<Out>(in_counts, in.size());
    const auto received = to_move<Out>(out_counts, std::ranges::size(out));
    return start(lc_ialltoallv, in.data(), if_sized(sent, size()), std::ranges::data(out),
                 if_sized(received, size()), kTypeToMove<Out>);
  }

  // In these four, what is used at the root only may be empty elsewhere.
  template <detail::Array Out>
  Request igather(detail::LastingLike<Out> in, Out&& out, int root) {
    const size_t count = std::max(in.size(), rank() == root ? share_of(out) : 0);
    return start(lc_igather, if_sized(in, count), if_sized(out, count * size()),
                 count_to_move<Out>(count), kTypeToMove<Out>, root);
  }

  template <detail::Array Out>
  Request igatherv(detail::LastingLike<Out> in, Out&& out, Counts out_counts, int root) {
    const auto list = to_move<Out>(out_counts, std::ranges::size(out));
    return start(lc_igatherv, in.data(), count_to_move<Out>(in.size()), std::ranges::data(out),
                 if_sized(list, size()), kTypeToMove<Out>, root);
  }

  template <detail::Array Out>
  Request iscatter(detail::LastingLike<Out> in, Out&& out, int root) {
    const size_t count = std::max(rank() == root ? share_of(in) : 0, std::ranges::size(out));
    return start(lc_iscatter, if_sized(in, count * size()), if_sized(out, count),
                 count_to_move<Out>(count), kTypeToMove<Out>, root);
  }

  template <detail::Array Out>
  Request iscatterv(detail::LastingLike<Out> in, Counts in_counts, Out&& out, int root) {
    const auto list = to_move<Out>(in_counts, in.size());
    return start(lc_iscatterv, in.data(), if_sized(list, size()), std::ranges::data(out),
                 count_to_move<Out>(std::ranges::size(out)), kTypeToMove<Out>, root);
  }

  Request ibarrier() { return start(lc_ibarrier); }

  Request ihalo(std::span<const lc_halo_send> sends, std::span<const lc_halo_receive> receives) {
    return start(lc_ihalo, sends.data(), sends.size(), receives.data(), receives.size());
  }
  Request ihalo_tagged(std::span<const lc_tagged_send> sends,
                       std::span<const lc_tagged_receive> receives) {
    return start(lc_ihalo_tagged, sends.data(), sends.size(), receives.data(), receives.size());
  }
  Request ihalo_bounded(std::span<const lc_tagged_send> sends,
                        std::span<const lc_bounded_receive> receives) {
    return start(lc_ihalo_bounded, sends.data(), sends.size(), receives.data(), receives.size());
  }

  template <detail::Array Part>
  Request isave(Part&& part) {
    return start(lc_isave, std::ranges::data(part), std::span(part).size_bytes());
  }
  Request irestore() {
    untold_ = std::make_shared<std::string>();
    lc_request* request = nullptr;
    check(lc_irestore(get(), &request));
    return {get(), request, untold_};
  }
  Checkpoint restored() const {
    tell_of_a_lost_checkpoint();
    lc_checkpoint given{};
    check(lc_restored(get(), &given));
    return {given.ranks, {given.parts, given.part_count}};
  }

  template <detail::Array Out>
  void allreduce(detail::InputLike<Out> in, Out&& out, lc_op op = LC_SUM) {
    iallreduce(in, out, op).wait();
  }
  template <typename T>
    requires(!std::ranges::range<T>)
  [[nodiscard]] T allreduce(T value, lc_op op = LC_SUM) {
    check(lc_allreduce(get(), &value, &value, 1, detail::type_of<T>(), op));
    return value;
  }
  template <detail::Array In>
  SharedResult<detail::Element<In>> allreduce_shared(In&& in, lc_op op = LC_SUM) {
    return iallreduce_shared(in, op).wait();
  }
  template <detail::Array Sums>
  void sum_terms(detail::InputLike<Sums> terms, Sums&& sums) {
    isum_terms(terms, sums).wait();
  }
  template <std::ranges::contiguous_range Terms>
  [[nodiscard]] detail::Element<Terms> sum_terms(const Terms& terms) {
    detail::Element<Terms> sum{};
    check(lc_sum_terms(get(), std::ranges::data(terms), std::ranges::size(terms), &sum, 1,
                       kType<Terms>));
    return sum;
  }
  template <detail::Array Out>
  void reduce(detail::InputLike<Out> in, Out&& out, lc_op op, int root) {
    ireduce(in, out, op, root).wait();
  }
  template <detail::Array Out>
  void reduce_scatter(detail::InputLike<Out> in, Out&& out, lc_op op = LC_SUM) {
    ireduce_scatter(in, out, op).wait();
  }
  template <detail::Array Data>
  void broadcast(Data&& data, int root) {
    ibroadcast(data, root).wait();
  }
  template <detail::Array Out>
  void allgather(detail::InputLike<Out> in, Out&& out) {
    iallgather(in, out).wait();
  }
  template <detail::Array Out>
  void allgatherv(detail::InputLike<Out> in, Out&& out, Counts counts) {
    iallgatherv(in, out, counts).wait();
  }
  template <detail::Array Out>
  void alltoall(detail::InputLike<Out> in, Out&& out) {
    ialltoall(in, out).wait();
  }
  template <detail::Array Out>
  void alltoallv(detail::InputLike<Out> in, Counts in_counts, Out&& out, Counts out_counts) {
    ialltoallv(in, in_counts, out, out_counts).wait();
  }
  template <detail::Array Out>
  void gather(detail::InputLike<Out> in, Out&& out, int root) {
    igather(in, out, root).wait();
  }
  template <detail::Array Out>
  void gatherv(detail::InputLike<Out> in, Out&& out, Counts out_counts, int root) {
    igatherv(in, out, out_counts, root).wait();
  }
  template <detail::Array Out>
  void scatter(detail::InputLike<Out> in, Out&& out, int root) {
    iscatter(in, out, root).wait();
  }
  template <detail::Array Out>
  void scatterv(detail::InputLike<Out> in, Counts in_counts, Out&& out, int root) {
    iscatterv(in, in_counts, out, root).wait();
  }
  void barrier() { check(lc_barrier(get())); }
  void halo(std::span<const lc_halo_send> sends, std::span<const lc_halo_receive> receives) {
    ihalo(sends, receives).wait();
  }
  void halo_tagged(std::span<const lc_tagged_send> sends,
                   std::span<const lc_tagged_receive> receives) {
    ihalo_tagged(sends, receives).wait();
  }
  void halo_bounded(std::span<const lc_tagged_send> sends,
                    std::span<const lc_bounded_receive> receives) {
    check(lc_halo_bounded(get(), sends.data(), sends.size(), receives.data(), receives.size()));
  }
  void save(const std::ranges::contiguous_range auto& part) { isave(part).wait(); }
  Checkpoint restore() {
    untold_.reset();
    check(lc_restore(get()));
    return restored();
  }

 private:
  struct Free {
    int exceptions_at_start;
    void operator()(lc_comm* comm) const {
      if (std::uncaught_exceptions() > exceptions_at_start) lc_comm_abort(comm);
      // A destructor cannot throw that a recording is cut short, so the exit code becomes 1.
      if (lc_comm_free(comm) == LC_ERR_RESOURCE) lc_comms_free_at_exit(nullptr, 0);
    }
  };

  template <typename Range>
  static constexpr lc_type kType = detail::type_of<detail::Element<Range>>();

  template <typename Range>
  static constexpr lc_type kTypeToMove =
      detail::find_type<detail::Element<Range>>().value_or(LC_BYTE);
  template <typename Range>
  static size_t count_to_move(size_t elements) {
    return kTypeToMove<Range> == LC_BYTE ? elements * sizeof(detail::Element<Range>) : elements;
  }

  // Empty unless there is a count for each rank, and they add up to `elements`.
  template <typename Range>
  std::vector<uint64_t> to_move(Counts counts, size_t elements) const {
    const auto fits = [&](uint64_t count) { return count <= elements; };
    if (std::cmp_not_equal(counts.size(), size()) || !std::ranges::all_of(counts, fits) ||
        std::reduce(counts.begin(), counts.end()) != elements)
      return {};
    std::vector<uint64_t> moved(counts.size());
    std::ranges::transform(counts, moved.begin(), count_to_move<Range>);
    return moved;
  }

  // Throwing here would let this rank skip a collective that the others enter. Handing the library
  // a null buffer instead makes the refused call take its place in the order.
  template <typename Range>
  static auto* if_sized(Range& range, size_t count) {
    return std::ranges::size(range) == count ? std::ranges::data(range) : nullptr;
  }

  // The elements for each rank, rounded up.
  template <typename Range>
  size_t share_of(Range& range) const {
    return (std::ranges::size(range) + size() - 1) / size();
  }

  void check(lc_status status) const { detail::check(status, get()); }

  void tell_of_a_lost_checkpoint() const {
    if (untold_ && !untold_->empty())
      throw Error(LC_ERR_CHECKPOINT_LOST, std::exchange(*untold_, {}));
  }

  template <typename Function, typename... Arguments>
  Request start(Function function, Arguments... arguments) {
    lc_request* request = nullptr;
    check(function(get(), arguments..., &request));
    return {get(), request};
  }

  template <typename Function, typename... Arguments>
  lc_comm* make(Function function, Arguments... arguments) {
    lc_comm* made = nullptr;
    check(function(get(), arguments..., &made));
    return made;
  }

  std::unique_ptr<lc_comm, Free> comm_;
  std::shared_ptr<std::string> untold_;  // Of the latest restore.
};

}  // namespace latecomer
