#pragma once

// The library's calls for one call of a process group, and the copies before and after them. A
// dense tensor of a type that the library knows is not copied unasked.
//
// The result is as if all inputs were read first, and then the outputs written one after the other.
// So a tensor that overlaps an output goes through a copy, unless the library's call is in place.

#include <functional>

#include "borrowed.hpp"
#include "footprint.hpp"

namespace lc::pytorch {

class Collective {
 public:
  using Call = std::function<lc_status(lc_comm*, lc_request**)>;
  using Blocks = std::vector<std::pair<int, Tensor>>;  // Each with its rank.

  Collective(int rank, int size) : rank_(rank), size_(size) {}

  // Must come first, with all that this rank's call may write.
  const Tensors& writes(const Tensors& outputs);
  // Likewise. The program may then write the inputs after `read_inputs`.
  void copy_inputs() { copies_inputs_ = true; }
  // For one that gives tensors new parts, which the program's very next line may look at.
  void end_in_its_call() { must_end_in_its_call_ = true; }
  // For an argument of which only views are passed on.
  const Tensor& reads_parts_of(const Tensor& input);
  const Tensor& writes_parts_of(const Tensor& output);

  void allreduce(const Tensor& tensor, const c10d::ReduceOp& op);
  // Each gets the reduction of all of them, on all ranks.
  void allreduce(const Tensors& several, const c10d::ReduceOp& op);
  void reduce(const Tensor& source, const Tensor& target, const c10d::ReduceOp& op, int root);
  void reduce_scatter(const Tensor& source, const Tensor& target, const c10d::ReduceOp& op);
  void reduce_scatter(const Tensors& blocks, const Tensor& target, const c10d::ReduceOp& op);
  void broadcast(const Tensor& tensor, int root);
  void broadcast(const Tensors& several, int root, int64_t index_at_root);
  void allgather(const Tensor& source, const Tensor& target);
  void allgather(const Tensor& source, const Tensors& blocks);
  // Each list gets all of them, rank after rank.
  void allgather(const Tensors& several, const std::vector<Tensors>& lists);
  void exchange(const Blocks& sends, const Blocks& receives);
  void barrier() { calls_.emplace_back(lc_ibarrier); }

  // What the ranks must have alike, and the library is not told.
  void add_label(const std::string& label) {
    label_ += label + " at " + std::to_string(calls_.size()) + " ";
  }
  void afterwards(std::function<void()> step) { steps_.push_back(std::move(step)); }

  const Footprint& footprint() const { return footprint_; }
  bool must_end_in_its_call() const { return must_end_in_its_call_; }
  bool owes_copy_of_inputs() const { return copies_inputs_ && !has_read_inputs_; }

  void look_at_tensors(bool after_a_callback);  // See borrowed.hpp.
  // Makes the first copies.
  void read_inputs();
  // In its turn. Reads the inputs that are unread: a callback may write those until then.
  const std::vector<Call>& prepare();
  // Once all the calls have succeeded.
  void put_outputs_in_place();

 private:
  // What a reduction of the library takes. `out` is null if this rank gets nothing.
  struct Reduction {
    const void* in;
    void* out;
    Elements elements;
    lc_op op;
  };

  // `target` gets `count` elements of the reduced source, from `first` on. Returns nothing if the
  // library has no such reduction, and other calls have been made for it.
  std::optional<Reduction> reduction(const Tensor& source, const Tensor* target,
                                     const c10d::ReduceOp& op, int64_t first, int64_t count);
  void multiply(const Tensor& source, const Tensor* target, int64_t first, int64_t count);
  // Will have a row for each of these on each rank.
  Tensor gathered_rows(const Tensors& several);
  void require_a_block_each(const Tensor& whole, const Tensor& block) const;
  void label_type(const Tensor& tensor);
  Call comparison_of_labels() const;

  // The number of outputs that it may share memory with.
  ptrdiff_t overlaps(const Tensor& tensor) const;
  void copy_before(const Tensor& source, const Tensor& target);
  Tensor copy_of(const Tensor& tensor);
  void copy_afterwards(const Tensor& source, const Tensor& target);
  // The memory to give to the library.
  std::byte* input(const Tensor& tensor, const void* in_place_at = nullptr);
  std::byte* output(const Tensor& tensor);
  std::byte* keep(const Tensor& tensor, Extents& use);

  int rank_;
  int size_;
  c10::SmallVector<uintptr_t, 2> firsts_;  // These two hold the outputs' extents, each ascending.
  c10::SmallVector<uintptr_t, 2> ends_;
  Borrowed until_read_;
  Borrowed until_the_end_;
  Footprint footprint_;
  bool copies_inputs_ = false;
  bool has_read_inputs_ = false;
  bool must_end_in_its_call_ = false;
  std::vector<std::pair<Tensor, Tensor>> copies_;  // Each a source and its target.
  std::string label_;
  std::vector<Call> calls_;
  std::vector<std::function<void()>> steps_;
};

}  // namespace lc::pytorch
