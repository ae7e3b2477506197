#pragma once

#include <stdexcept>
#include <string>

#include "latecomer/latecomer.h"
#include "recovery/sim/dice.hpp"

namespace lc::pauses {

using faultsim::Dice;

// What the test looks for.
struct Violation : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// Which calls are drawn.
enum class Repertoire {
  kBaseline,  // As kBasic, but no sum needs rounding.
  kBasic,     // The kinds up to kHalo.
  kFurther,   // Mostly those after it.
};

// What all ranks must pass alike. Every element is a word of 64 bits.
struct Shape {
  enum Kind {
    kAllreduce,
    kShared,
    kReduce,
    kReduceScatter,
    kBroadcast,
    kAllgather,
    kAllgatherv,
    kBarrier,
    kHalo,
    kBoundedHalo,
    kAlltoall,  // These three have blocks of unequal length in half of the calls.
    kGather,
    kScatter,
    kSumOfTerms
  };
  enum Data {
    kBits,        // Combined by exclusive or. The rest are doubles, and are summed.
    kWhole,       // Small whole numbers, which even a baseline sums exactly.
    kSparse,      // The same but mostly zeros, which are packed.
    kUneven,      // Their sum must be rounded.
    kCancelling,  // Two huge terms cancel, so that truncated sums are fetched again.
  };

  static Shape draw(Dice& dice, Repertoire repertoire);

  Kind kind;
  Data data;
  uint64_t words;  // About as many as the whole vector has.
};

// One rank's part in one collective: its buffers, and the answer that it must get.
class Call {
 public:
  // The values follow from `salt`. `own` decides what kind of buffers this rank uses.
  Call(lc_comm* comm, Shape shape, uint64_t salt, Dice& own);
  Call(const Call&) = delete;
  ~Call();

  // With no `request`, uses the blocking form.
  lc_status issue(lc_request** request);
  // Throws a Violation unless the output, or the shared result, is right.
  void check() const;
  // Overwrites the buffers, as a program may once they are its own again.
  void reuse_buffers();
  bool holds_shared_result() const { return shared_result_ != nullptr; }

 private:
  uint64_t word(int rank, uint64_t index) const;
  uint64_t reduced(uint64_t index) const;
  uint64_t words_from(int rank) const;
  int root() const { return mix(salt_) % size_; }
  bool is_halo() const { return shape_.kind == Shape::kHalo || is_bounded(); }
  bool is_bounded() const { return shape_.kind == Shape::kBoundedHalo; }
  bool is_of_blocks() const {
    return shape_.kind >= Shape::kAlltoall && shape_.kind <= Shape::kScatter;
  }
  bool has_equal_blocks() const { return mix(salt_, 1) % 2 == 0; }
  uint64_t block_words() const { return ceil_div(shape_.words, size_); }
  uint64_t words_between(int from, int to) const;
  uint64_t terms_of_each_sum() const { return 1 + 2 * ((rank_ + root()) % 3); }
  void plan_vector();
  void plan_halo();
  void plan_blocks();
  void plan_terms();
  void place_buffers(Dice& own);
  lc_status issue_halo(lc_request** request);
  lc_status issue_bounded_halo(lc_request** request);
  lc_status issue_blocks(lc_request** request);

  lc_comm* comm_;
  Shape shape_;
  uint64_t salt_;
  int rank_;
  int size_;

  std::vector<uint64_t> input_;
  std::vector<uint64_t> answer_;
  std::vector<lc_halo_send> sends_;
  std::vector<lc_halo_receive> receives_;

  std::vector<uint64_t> private_buffer_;
  std::span<uint64_t> buffer_;  // That, or a library buffer. It holds the next two.
  uint64_t* in_ = nullptr;
  uint64_t* out_ = nullptr;
  const void* shared_result_ = nullptr;
};

}  // namespace lc::pauses
