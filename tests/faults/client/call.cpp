#include "faults/client/call.hpp"

#include <algorithm>
#include <stdexcept>

namespace lc::faults {
namespace {

constexpr int kSealValue = 77;

void require(lc_status status) {
  if (status != LC_OK) throw std::runtime_error(lc_last_error());
}

// Calls the blocking or the request form of a collective.
template <typename Blocking, typename Nonblocking, typename... Args>
lc_status either(Blocking blocking, Nonblocking nonblocking, lc_request** request, Args... args) {
  return request == nullptr ? blocking(args...) : nonblocking(args..., request);
}

}  // namespace

Call::Call(lc_comm* comm, const Payload& payload, Shape shape)
    : comm_(comm),
      payload_(payload),
      shape_(shape),
      rank_(lc_comm_rank(comm)),
      size_(lc_comm_size(comm)) {
  const uint64_t words = shape.words;
  switch (shape.kind) {
    case Kind::kSum:
    case Kind::kAverage:
    case Kind::kReduce:
    case Kind::kReduceScatter:
      own_terms_.resize(shape.kind == Kind::kReduceScatter ? words * size_ : words);
      terms_ = own_terms_;
      own_sums_.resize(words);
      sums_ = own_sums_;
      break;
    case Kind::kSumInPlace:
      own_sums_.resize(words);
      sums_ = own_sums_;
      terms_ = sums_;
      break;
    case Kind::kSumShared:
    case Kind::kSumInLibraryBuffer: {
      void* buffer = nullptr;
      require(lc_alloc(comm, words * sizeof(double), &buffer));
      terms_ = {static_cast<double*>(buffer), words};
      if (shape.kind == Kind::kSumInLibraryBuffer) sums_ = terms_;
      break;
    }
    case Kind::kSumOfTerms:
      own_terms_.resize(words * terms_of_each_sum());
      terms_ = own_terms_;
      own_sums_.resize(words);
      sums_ = own_sums_;
      break;
    case Kind::kAlltoall:
    case Kind::kGather:
    case Kind::kScatter:
      sent_.resize(shape.kind == Kind::kGather ? words : words * size_);
      received_.resize(shape.kind == Kind::kScatter ? words : words * size_);
      break;
    case Kind::kHalo:
    case Kind::kBoundedHalo:
      sent_.resize(kNeighbours * (words + kNeighbours));
      received_.resize(sent_.size());
      break;
    case Kind::kAllgatherv:
      sent_.resize(2 * words);
      received_.resize(2 * words * size_);
      break;
    default:
      sent_.resize(words);
      received_.resize(shape.kind == Kind::kAllgather ? words * size_ : words);
  }
}

Call::~Call() {
  release();
  if (has_library_buffer()) require(lc_free(comm_, terms_.data()));
}

void Call::release() {
  if (shared_result_ != nullptr) require(lc_release(comm_, shared_result_));
  shared_result_ = nullptr;
}

// The ranks lie on a helix, which is a periodic three-dimensional grid for any number of them.
int Call::neighbour(int direction) const {
  int side = 1;
  while (side * side * side < size_) ++side;
  const int distance = std::array{1, side, side * side}[direction / 2] % size_;
  return (rank_ + (direction % 2 == 0 ? distance : size_ - distance)) % size_;
}

std::span<uint64_t> Call::halo_block(std::vector<uint64_t>& words, int direction) const {
  return std::span(words).subspan(direction * (shape_.words + kNeighbours),
                                  shape_.words + direction);
}

std::span<const double> Call::shared_result() const {
  return {static_cast<const double*>(shared_result_), shape_.words};
}

void Call::prepare(uint32_t number, bool vote) {
  release();
  sealed_ = false;
  number_ = number;
  kind() == Kind::kSumOfTerms ? write_terms_of_sums() : payload_.write_terms(number, rank_, terms_);
  if (kind() == Kind::kVote) sent_[0] = vote;
  if (is_of_halves()) payload_.write_halves(number, rank_, sent_);
  if (kind() == Kind::kAllgather || kind() == Kind::kAllgatherv || kind() == Kind::kGather)
    payload_.write_block(number, rank_, 0, sent_);
  if (kind() == Kind::kBroadcast) payload_.write_block(number, rank_, 0, received_);
  if (kind() == Kind::kAlltoall || kind() == Kind::kScatter) write_blocks_for_all();
  for (int direction = 0; is_halo() && direction < kNeighbours; ++direction) {
    payload_.write_block(number, rank_, direction, halo_block(sent_, direction));
  }
  lengths_ = {};
}

void Call::write_blocks_for_all() {
  for (int to = 0; to < size_; ++to) {
    payload_.write_block(number_, rank_, 8 * size_ * to,
                         std::span(sent_).subspan(to * shape_.words, shape_.words));
  }
}

// A plain sum would lose the rank's term between the two that cancel.
void Call::write_terms_of_sums() {
  std::vector<double> own(shape_.words);
  payload_.write_terms(number_, rank_, own);
  auto next = terms_.begin();
  for (const double term : own) {
    if (terms_of_each_sum() > 1) *next++ = term * 0x1p60;
    *next++ = term;
    if (terms_of_each_sum() > 1) *next++ = term * -0x1p60;
  }
}

lc_status Call::issue_bounded_halo(lc_request** request) {
  std::array<lc_tagged_send, kNeighbours> sends;
  std::array<lc_bounded_receive, kNeighbours> receives;
  for (int direction = 0; direction < kNeighbours; ++direction) {
    const auto out = halo_block(sent_, direction);
    sends[direction] = {neighbour(direction), direction, out.data(), out.size_bytes()};
    receives[direction] = {neighbour(direction ^ 1), direction,
                           halo_block(received_, direction).data(),
                           8 * (shape_.words + kNeighbours), &lengths_[direction]};
  }
  return either(lc_halo_bounded, lc_ihalo_bounded, request, comm_, sends.data(), sends.size(),
                receives.data(), receives.size());
}

bool Call::has_right_lengths() {
  for (int direction = 0; direction < kNeighbours; ++direction) {
    if (lengths_[direction] != halo_block(received_, direction).size_bytes()) return false;
  }
  return true;
}

lc_status Call::issue_halo(lc_request** request) {
  std::array<lc_halo_send, kNeighbours> sends;
  std::array<lc_halo_receive, kNeighbours> receives;
  for (int direction = 0; direction < kNeighbours; ++direction) {
    const auto out = halo_block(sent_, direction);
    const auto in = halo_block(received_, direction);
    sends[direction] = {neighbour(direction), out.data(), out.size_bytes()};
    receives[direction] = {neighbour(direction ^ 1), in.data(), in.size_bytes()};
  }
  return either(lc_halo, lc_ihalo, request, comm_, sends.data(), sends.size(), receives.data(),
                receives.size());
}

lc_status Call::issue_allreduce(lc_request** request) {
  const auto allreduce = [&](auto... args) {
    return either(lc_allreduce, lc_iallreduce, request, comm_, args...);
  };
  const uint64_t words = shape_.words;
  const lc_op op = kind() == Kind::kAverage || kind() == Kind::kAverageBfloat16 ? LC_AVG : LC_SUM;
  if (!is_of_halves()) return allreduce(terms_.data(), sums_.data(), words, LC_FLOAT64, op);
  const lc_type type = kind() == Kind::kSumFloat16 ? LC_FLOAT16 : LC_BFLOAT16;
  return allreduce(sent_.data(), received_.data(), 4 * words, type, op);
}

lc_status Call::issue_allgatherv(lc_request** request) {
  std::vector<uint64_t> counts(size_);
  for (int rank = 0; rank < size_; ++rank) counts[rank] = words_given_by(rank);
  return either(lc_allgatherv, lc_iallgatherv, request, comm_, sent_.data(), received_.data(),
                counts.data(), LC_UINT64);
}

lc_status Call::issue(lc_request** request) {
  const uint64_t words = shape_.words;
  switch (kind()) {
    case Kind::kSum:
    case Kind::kSumInPlace:
    case Kind::kSumInLibraryBuffer:
    case Kind::kAverage:
    case Kind::kSumFloat16:
    case Kind::kAverageBfloat16:
      return issue_allreduce(request);
    case Kind::kAllgatherv:
      return issue_allgatherv(request);
    case Kind::kSumShared:
      return either(lc_allreduce_shared, lc_iallreduce_shared, request, comm_, terms_.data(),
                    &shared_result_, words, LC_FLOAT64, LC_SUM);
    case Kind::kReduce:
      return either(lc_reduce, lc_ireduce, request, comm_, terms_.data(), sums_.data(), words,
                    LC_FLOAT64, LC_SUM, root());
    case Kind::kReduceScatter:
      return either(lc_reduce_scatter, lc_ireduce_scatter, request, comm_, terms_.data(),
                    sums_.data(), words, LC_FLOAT64, LC_SUM);
    case Kind::kHalo:
      return issue_halo(request);
    case Kind::kBoundedHalo:
      return issue_bounded_halo(request);
    case Kind::kAlltoall:
      return either(lc_alltoall, lc_ialltoall, request, comm_, sent_.data(), received_.data(),
                    words, LC_UINT64);
    case Kind::kGather:
      return either(lc_gather, lc_igather, request, comm_, sent_.data(), received_.data(), words,
                    LC_UINT64, root());
    case Kind::kScatter:
      return either(lc_scatter, lc_iscatter, request, comm_, sent_.data(), received_.data(), words,
                    LC_UINT64, root());
    case Kind::kSumOfTerms:
      return either(lc_sum_terms, lc_isum_terms, request, comm_, terms_.data(), terms_of_each_sum(),
                    sums_.data(), words, LC_FLOAT64);
    case Kind::kBroadcast:
      return either(lc_broadcast, lc_ibroadcast, request, comm_, received_.data(), words, LC_UINT64,
                    root());
    case Kind::kAllgather:
      return either(lc_allgather, lc_iallgather, request, comm_, sent_.data(), received_.data(),
                    words, LC_UINT64);
    case Kind::kVote:
      return either(lc_allreduce, lc_iallreduce, request, comm_, sent_.data(), received_.data(),
                    words, LC_UINT64, LC_MAX);
    default:
      return either(lc_barrier, lc_ibarrier, request, comm_);
  }
}

uint32_t Call::digest(uint32_t so_far) {
  switch (kind()) {
    case Kind::kSumShared:
      shared_digest_ = digest_sums(0, shared_result());
      return digest_word(so_far, shared_digest_);
    case Kind::kReduce:
      return rank_ == root() ? digest_word(so_far, digest_sums(0, sums_)) : so_far;
    case Kind::kVote:
      return digest_word(so_far, received_[0]);
    case Kind::kBarrier:
      return so_far;
    case Kind::kSumFloat16:
    case Kind::kAverageBfloat16:
      return digest_word(so_far, digest_halves(0, received_));
    case Kind::kAllgatherv:
      return digest_word(so_far, digest_unequal_blocks());
    case Kind::kBoundedHalo:
      return digest_word(so_far, has_right_lengths() ? digest_blocks() : 0);
    case Kind::kGather:
      return rank_ == root() ? digest_word(so_far, digest_blocks()) : so_far;
    case Kind::kHalo:
    case Kind::kAlltoall:
    case Kind::kScatter:
    case Kind::kBroadcast:
    case Kind::kAllgather:
      return digest_word(so_far, digest_blocks());
    default:
      return digest_word(so_far, digest_sums(0, sums_));
  }
}

uint32_t Call::digest_unequal_blocks() const {
  uint32_t digest = 0;
  std::span<const uint64_t> rest = received_;
  for (int rank = 0; rank < size_; ++rank) {
    const uint64_t words = words_given_by(rank);
    if (words != 0) digest = digest_block(digest, rest.first(words));
    rest = rest.subspan(words);
  }
  return digest;
}

uint32_t Call::digest_blocks() {
  uint32_t digest = 0;
  const size_t blocks = is_halo() ? kNeighbours : received_.size() / shape_.words;
  for (size_t block = 0; block < blocks; ++block) {
    digest = digest_block(
        digest, is_halo() ? halo_block(received_, block)
                          : std::span(received_).subspan(block * shape_.words, shape_.words));
  }
  return digest;
}

void Call::seal() {
  std::ranges::fill(sums_, kSealValue);
  std::ranges::fill(received_, kSealValue);
  sealed_ = true;
}

void Call::reclaim() {
  std::ranges::fill(terms_, kSealValue);
  std::ranges::fill(sent_, kSealValue);
  release();
  seal();
}

bool Call::untouched() const {
  if (shared_result_ != nullptr) return digest_sums(0, shared_result()) == shared_digest_;
  const auto holds_seal = [](auto value) { return value == kSealValue; };
  return !sealed_ ||
         (std::ranges::all_of(sums_, holds_seal) && std::ranges::all_of(received_, holds_seal));
}

}  // namespace lc::faults
