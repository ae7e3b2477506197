#pragma once

#include <array>
#include <vector>

#include "faults/client/load.hpp"
#include "faults/client/payload.hpp"
#include "latecomer/latecomer.h"

namespace lc::faults {

// One collective of a load with its buffers, issued again in every round.
class Call {
 public:
  Call(lc_comm* comm, const Payload& payload, Shape shape);
  Call(const Call&) = delete;
  Call& operator=(const Call&) = delete;
  ~Call();

  Kind kind() const { return shape_.kind; }

  // Writes the input of the communicator's call `number`.
  void prepare(uint32_t number, bool vote);
  // With no `request`, uses the blocking form.
  lc_status issue(lc_request** request);
  // After a success: extends the digest with the result.
  uint32_t digest(uint32_t so_far);
  bool vote_passed() const { return received_[0] != 0; }

  // After a failure the output is the caller's again. This fills it with a known value.
  void seal();
  // The same for a call that is ready or has failed, and its input and shared result go as well.
  void reclaim();
  // False if a sealed output, or a shared result not yet released, has changed since.
  bool untouched() const;

 private:
  static constexpr int kNeighbours = 6;

  int root() const { return number_ % size_; }
  int neighbour(int direction) const;
  // Blocks differ in size, so that one in the wrong place shows.
  std::span<uint64_t> halo_block(std::vector<uint64_t>& words, int direction) const;
  bool is_halo() const { return kind() == Kind::kHalo || kind() == Kind::kBoundedHalo; }
  lc_status issue_halo(lc_request** request);
  lc_status issue_bounded_halo(lc_request** request);
  bool has_right_lengths();
  void write_blocks_for_all();
  uint64_t terms_of_each_sum() const { return rank_ % 2 == 0 ? 1 : 3; }
  void write_terms_of_sums();
  bool has_library_buffer() const {
    return kind() == Kind::kSumShared || kind() == Kind::kSumInLibraryBuffer;
  }
  bool is_of_halves() const {
    return kind() == Kind::kSumFloat16 || kind() == Kind::kAverageBfloat16;
  }
  lc_status issue_allreduce(lc_request** request);
  uint64_t words_given_by(int rank) const { return shape_.words * ((rank + number_) % 3); }
  lc_status issue_allgatherv(lc_request** request);
  uint32_t digest_unequal_blocks() const;
  uint32_t digest_blocks();
  std::span<const double> shared_result() const;
  void release();

  lc_comm* comm_;
  const Payload& payload_;
  Shape shape_;
  int rank_;
  int size_;
  uint32_t number_ = 0;

  std::vector<double> own_terms_;
  std::span<double> terms_;  // own_terms_, or a library buffer.
  std::vector<double> own_sums_;
  std::span<double> sums_;  // own_sums_, or the same library buffer.
  std::vector<uint64_t> sent_;
  std::vector<uint64_t> received_;
  std::array<uint64_t, kNeighbours> lengths_{};  // Of a bounded halo's blocks.
  const void* shared_result_ = nullptr;
  uint32_t shared_digest_ = 0;
  bool sealed_ = false;
};

}  // namespace lc::faults
