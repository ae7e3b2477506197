#include "faults/client/player.hpp"

#include <fmt/core.h>
#include <sys/mman.h>

#include <cstring>
#include <stdexcept>
#include <utility>

namespace lc::faults {
namespace {

// As [first, last] pairs: half of 8,192 ranks would not fit in a history one by one.
nlohmann::json ranges_of(std::span<const int> ranks) {
  std::vector<std::array<int, 2>> ranges;
  for (const int rank : ranks) {
    if (ranges.empty() || ranges.back()[1] + 1 != rank) ranges.push_back({rank, rank});
    ranges.back()[1] = rank;
  }
  return ranges;
}

// By their numbers in `failed`.
std::vector<int> ranks_left_out(lc_comm* failed, lc_comm* survivors) {
  std::vector<int> ranks;
  for (int rank = 0; survivors != nullptr && rank < lc_comm_size(failed); ++rank) {
    const int place = rank - static_cast<int>(ranks.size());
    if (lc_comm_job_rank(survivors, place) != lc_comm_job_rank(failed, rank)) ranks.push_back(rank);
  }
  return ranks;
}

off_t dump_bytes(lc_comm* comm) {
  const Fd file(memfd_create("dump", MFD_CLOEXEC));
  return lc_comm_dump(comm, file.get()) == LC_OK ? lseek(file.get(), 0, SEEK_END) : 0;
}

}  // namespace

bool play(Process& process, lc_comm* comm, std::string name, std::string load) {
  for (;; name += "_s") {
    Player player(process, comm, name, make_load(load, process.options()));
    const bool finished = player.run(process.options().cycles);
    const bool rejoined = !finished && process.rejoin(comm);
    comm = !finished && !rejoined && process.options().shrink ? player.shrink() : nullptr;
    player.leave();
    if (comm == nullptr) return finished;
    if (load == "threads") load = "step";  // The threads that it started are still at work.
  }
}

Player::Player(Process& process, lc_comm* comm, std::string name, Load load)
    : process_(process),
      comm_(comm),
      name_(std::move(name)),
      load_(std::move(load)),
      payload_(process.options(), name_, lc_comm_size(comm)),
      ring_(process.history(), name_, process.kept_calls()) {
  const int rank = lc_comm_rank(comm);
  process.history().log("join", {{"comm", name_},
                                 {"rank", rank},
                                 {"size", lc_comm_size(comm)},
                                 {"node", lc_comm_node(comm, rank)},
                                 {"load", describe(load_, process.options())}});
  for (const auto& shapes : load_.batches) {
    Batch& batch = batches_.emplace_back();
    for (const Shape& shape : shapes) batch.emplace_back(comm, payload_, shape);
  }
  vote_.emplace_back(comm, payload_, Shape{Kind::kVote, 1});
}

bool Player::run(uint32_t cycles) {
  bool going = !load_.starts_threads || start_threads();
  while (going) {
    const bool is_last = ++cycle_ == cycles;
    going = run_cycle(is_last) && !is_last && !vote_.front().vote_passed();
  }
  if (!failed_) return true;
  // An error is permanent, so this must fail too.
  const uint32_t number = start_call();
  finish_call(number, lc_barrier(comm_));
  return false;
}

bool Player::start_threads() {
  for (const bool duplicate : {true, false}) {
    std::string name;
    lc_comm* comm = derive(duplicate, name);
    if (comm == nullptr) return false;
    process_.threads().emplace_back(play, std::ref(process_), comm, name,
                                    duplicate ? "small" : "step");
  }
  return true;
}

bool Player::run_cycle(bool is_last) {
  for (uint32_t round = 0; round < load_.rounds; ++round) {
    for (Batch& batch : batches_) {
      compute();
      if (!run_batch(batch)) return false;
    }
  }
  compute();
  if (is_last && name_ == "w") process_.enter_phase("last");
  return run_batch(vote_, process_.wants_to_stop());
}

bool Player::run_batch(Batch& batch, bool vote) {
  if (!confirm()) return false;
  if (batch.front().kind() == Kind::kSplit) return run_part(/*create=*/batch.size() == 2);
  uint32_t number = next_number_;
  for (Call& call : batch) {
    check_untouched(call);
    call.prepare(number++, vote);
  }
  if (process_.options().completion == "local" && &batch != &vote_) return run_locally(batch);
  return batch.size() == 1 ? run_blocking(batch.front(), vote) : run_overlapped(batch);
}

bool Player::run_blocking(Call& call, bool vote) {
  const uint32_t number = start_call(vote);
  return take_result(call, number, finish_call(number, call.issue(nullptr)));
}

// Every other batch is waited for from its end. The earlier requests must then be complete.
bool Player::run_overlapped(Batch& batch) {
  const uint32_t first = next_number_;
  std::vector<lc_request*> requests(batch.size());
  std::vector<char> succeeded(batch.size());
  for (Call& call : batch) {
    const uint32_t number = start_call();
    const lc_status status = call.issue(&requests[number - first]);
    if (status != LC_OK) finish_call(number, status);
  }
  std::this_thread::sleep_for(std::chrono::microseconds(process_.options().overlap_us));
  const bool backwards = payload_.salt(first) >> 63 != 0;
  bool later_one_succeeded = false;
  for (size_t turn = 0; turn < batch.size(); ++turn) {
    const size_t i = backwards ? batch.size() - 1 - turn : turn;
    if (requests[i] == nullptr) continue;
    succeeded[i] = finish_call(first + i, complete(&requests[i], later_one_succeeded));
    later_one_succeeded |= backwards && succeeded[i] != 0;
  }
  for (size_t i = 0; Call & call : batch) {
    take_result(call, first + i, succeeded[i] != 0);
    ++i;
  }
  return !failed_;
}

// Every other batch is waited for at its end first. The earlier requests must then be ready.
bool Player::run_locally(Batch& batch) {
  for (Call& call : batch) {
    Unconfirmed& issued = unconfirmed_.emplace_back(Unconfirmed{&call, start_call()});
    if (call.issue(&issued.request) != LC_OK) throw std::runtime_error(lc_last_error());
  }
  const Unconfirmed& last = unconfirmed_.back();
  const bool backwards = payload_.salt(last.number) >> 63 != 0;
  const bool last_is_ready = backwards && wait_local(last.request) == LC_READY;
  const bool trapped = name_ == "w" && cycle_ == process_.options().trap_cycle;
  if (trapped && last_is_ready) process_.enter_phase("ready");
  for (Unconfirmed& each : unconfirmed_) {
    if (!take_ready(each, last_is_ready)) return confirm();
  }
  if (trapped) process_.enter_phase("ready");
  return true;
}

bool Player::take_ready(Unconfirmed& unconfirmed, bool must_be_ready) {
  if (must_be_ready && lc_test_local(unconfirmed.request) == LC_PENDING)
    report("ready_order", "a request was not ready after a later one was");
  if (wait_local(unconfirmed.request) != LC_READY) return false;
  unconfirmed.digest_so_far = digest_ = unconfirmed.call->digest(digest_);
  ring_.note_ready(unconfirmed.number, digest_);
  unconfirmed.call->reclaim();
  return true;
}

// Every other batch is confirmed as a whole first. Its requests must then be complete.
bool Player::confirm() {
  if (unconfirmed_.empty()) return true;
  const bool at_once = (payload_.salt(next_number_) >> 62 & 1) != 0;
  const bool agreed = at_once && lc_comm_agree(comm_) == LC_OK;
  for (Unconfirmed& each : std::exchange(unconfirmed_, {})) {
    const bool succeeded = finish_call(each.number, complete(&each.request, at_once));
    if (succeeded && !each.digest_so_far) report("ready_order", "a success was never ready");
    if (succeeded && each.digest_so_far) ring_.add_digest(each.number, *each.digest_so_far);
    if (!each.digest_so_far) each.call->reclaim();
  }
  if (at_once && agreed == failed_) report("order", "lc_comm_agree and lc_wait differ");
  return !failed_;
}

lc_status Player::wait(lc_request** request) const {
  const double slice_s = process_.options().wait_us * 1e-6;
  if (slice_s == 0) return lc_wait(request);
  lc_status status = LC_OK;
  for (int done = 0; done == 0 && status == LC_OK;) status = lc_wait_for(request, slice_s, &done);
  return status;
}

lc_status Player::wait_local(lc_request* request) const {
  const double slice_s = process_.options().wait_us * 1e-6;
  if (slice_s == 0) return lc_wait_local(request);
  lc_status status = LC_PENDING;
  while (status == LC_PENDING) status = lc_wait_local_for(request, slice_s);
  return status;
}

lc_status Player::complete(lc_request** request, bool must_be_done) const {
  if (!must_be_done) return wait(request);
  int done = 0;
  const lc_status status = lc_test(request, &done);
  if (*request == nullptr) return status;
  report("order", "a request was not complete after a later one had succeeded");
  return lc_wait(request);
}

bool Player::take_result(Call& call, uint32_t number, bool succeeded) {
  if (succeeded) {
    digest_ = call.digest(digest_);
    ring_.add_digest(number, digest_);
  } else {
    call.seal();
  }
  return succeeded;
}

bool Player::run_part(bool create) {
  std::string name;
  lc_comm* comm = create ? this->create(name) : derive(false, name);
  if (comm == nullptr) return false;
  Player part(process_, comm, name, make_load("part", process_.options()));
  part.run(1);
  part.leave();
  return true;
}

// A split separates odd ranks from even ones, and reverses their order.
lc_comm* Player::derive(bool duplicate, std::string& name) {
  const int rank = lc_comm_rank(comm_);
  lc_comm* child = nullptr;
  process_.enter_phase("split");
  const uint32_t number = start_call();
  name = fmt::format("{}_{}{}", name_, number, duplicate ? "d" : rank % 2 == 0 ? "p0" : "p1");
  const lc_status status =
      duplicate ? lc_comm_dup(comm_, &child) : lc_comm_split(comm_, rank % 2, -rank, &child);
  return finish_call(number, status) ? child : nullptr;
}

// Makes the same parts as a split. Each of its two meetings is an allgather on this communicator,
// and the last one made is recorded as returning when lc_comm_create does.
lc_comm* Player::create(std::string& name) {
  const int parity = lc_comm_rank(comm_) % 2;
  part_ranks_.clear();
  for (int rank = lc_comm_size(comm_) - 1; rank >= 0; --rank) {
    if (rank % 2 == parity) part_ranks_.push_back(rank);
  }
  name = fmt::format("{}_{}p{}", name_, next_number_, parity);
  const auto gather = [](const void* mine, void* all, size_t bytes, void* self) {
    return static_cast<Player*>(self)->gather_for_create(mine, all, bytes);
  };
  gathers_ = 0;
  lc_comm* part = nullptr;
  process_.enter_phase("split");
  const lc_status status =
      lc_comm_create(comm_, part_ranks_.data(), part_ranks_.size(), gather, this, &part);
  if ((status == LC_OK) != (gather_status_ == LC_OK)) throw std::runtime_error(lc_last_error());
  return finish_call(next_number_ - 1, gather_status_) ? part : nullptr;
}

int Player::gather_for_create(const void* mine, void* all, size_t bytes) {
  if (gathers_++ > 0) finish_call(next_number_ - 1, gather_status_);
  start_call();
  std::vector<char> everyone(bytes * lc_comm_size(comm_));
  gather_status_ = lc_allgather(comm_, mine, everyone.data(), bytes, LC_BYTE);
  // Now, while the text of the error is still the collective's.
  if (gather_status_ != LC_OK && !std::exchange(failed_, true)) record_failure();
  for (size_t i = 0; i < part_ranks_.size(); ++i) {
    std::memcpy(static_cast<char*>(all) + i * bytes, &everyone[part_ranks_[i] * bytes], bytes);
  }
  return gather_status_;
}

// A different rank is late each time. Once, in the world's second cycle, one is very late.
void Player::compute() {
  const Options& options = process_.options();
  const bool stalls = name_ == "w" && cycle_ == 2 && !std::exchange(stalled_, true);
  const uint64_t choice = options.late_rank < 0 ? payload_.salt(next_number_) : options.late_rank;
  const bool is_late = std::cmp_equal(choice % lc_comm_size(comm_), lc_comm_rank(comm_));
  const uint32_t late_us = stalls ? options.stall_us : options.late_us;
  const uint32_t all_us = options.compute_us + (stalls ? options.rest_us : 0);
  std::this_thread::sleep_for(std::chrono::microseconds(all_us + is_late * late_us));
  if (stalls && is_late && options.abort) {
    process_.history().log("aborting", {{"comm", name_}});
    lc_comm_abort(comm_);
  }
}

uint32_t Player::start_call(bool vote) {
  ++next_number_;
  return ring_.start(vote);
}

bool Player::finish_call(uint32_t number, lc_status status) {
  ring_.finish(number, status);
  if (status != LC_OK && !std::exchange(failed_, true)) record_failure();
  return status == LC_OK;
}

void Player::record_failure() {
  const std::string text = lc_last_error();
  lc_failure failure{};
  lc_comm_failure(comm_, &failure);
  agreed_ = failure.agreed != 0;
  lc_suspicion suspicion{};
  lc_comm_suspicion(comm_, &suspicion);
  const std::span blamed(failure.ranks, failure.rank_count);
  const std::span suspected(suspicion.ranks, suspicion.rank_count);
  const std::span named = blamed.empty() ? suspected : blamed;
  const char* host = named.empty() ? "" : lc_comm_host(comm_, named[0]);
  process_.history().log("failure", {{"comm", name_},
                                     {"cause", failure.cause},
                                     {"sequence", failure.sequence},
                                     {"in_doubt", failure.in_doubt != 0},
                                     {"agreed", failure.agreed != 0},
                                     {"blamed", ranges_of(blamed)},
                                     {"suspected", ranges_of(suspected)},
                                     {"blamed_host", host},
                                     {"text", text.substr(0, 400)},
                                     {"dump_bytes", dump_bytes(comm_)}});
}

lc_comm* Player::shrink() {
  if (agreed_ && name_ == "w") process_.dawdle();
  if (process_.quits(name_)) return nullptr;
  if (!agreed_ && process_.options().stay_with == "failed") {
    process_.stay();
    return nullptr;
  }
  process_.history().log("shrinking", {{"comm", name_}});
  process_.enter_phase("shrink");
  lc_comm* survivors = nullptr;
  const lc_status verdict = lc_comm_await_verdict(comm_);
  const lc_status status = lc_comm_shrink(comm_, &survivors);
  if (verdict != LC_OK && status == LC_OK) throw std::logic_error("a refused rank has shrunk");
  process_.history().log("shrunk", {{"comm", name_},
                                    {"status", status},
                                    {"left_out", ranges_of(ranks_left_out(comm_, survivors))}});
  return status == LC_OK ? survivors : nullptr;
}

void Player::leave() {
  for (const Batch& batch : batches_) {
    for (const Call& call : batch) check_untouched(call);
  }
  batches_.clear();
  if (failed_) {
    process_.history().log("leaving", {{"comm", name_}});
    lc_comm_free(comm_);
  } else {
    compute();
    if (name_ == "w") process_.enter_phase("free");
    const uint32_t number = ring_.start(false, true);
    ring_.finish(number, lc_comm_free(comm_));
  }
  process_.history().log("left", {{"comm", name_}});
}

void Player::check_untouched(const Call& call) const {
  if (!call.untouched()) report("buffers", "a buffer changed while it was the caller's");
}

void Player::report(const char* promise, const char* text) const {
  process_.history().log("broken", {{"comm", name_}, {"promise", promise}, {"text", text}});
}

}  // namespace lc::faults
