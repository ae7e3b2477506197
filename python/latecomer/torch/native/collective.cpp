#include "collective.hpp"

#include <ATen/MemoryOverlap.h>

#include <algorithm>

#include "place.hpp"

namespace lc::pytorch {

namespace {

// A list of blocks that are smaller than this is copied into one tensor, to save a call a rank.
constexpr size_t kSmallBlockBytes = 64 * 1024;
// The lists of a halo exchange must match, so labels travel as the tags of empty blocks. The lower
// the tag, the shorter the list that may have it.
constexpr int kFirstLabelTag = 16384;
constexpr int kBitsInLabelTag = 14;
constexpr int kTagsInLabel = 6;

bool are_small_and_alike(const Tensors& blocks) {
  return std::ranges::all_of(blocks, [&](const Tensor& block) {
    return checked(block).dtype() == blocks[0].dtype() && block.numel() == blocks[0].numel() &&
           block.nbytes() < kSmallBlockBytes;
  });
}

struct HaloCall {
  lc_status operator()(lc_comm* comm, lc_request** request) const {
    return lc_ihalo_tagged(comm, sends.data(), sends.size(), receives.data(), receives.size(),
                           request);
  }

  std::vector<lc_tagged_send> sends;
  std::vector<lc_tagged_receive> receives;
};

void add_block(auto& list, int rank, std::byte* data, const Tensor& tensor) {
  list.push_back({rank, 0, data, tensor.nbytes()});
  // One type can be told by having no label.
  if (tensor.numel() > 0 && tensor.scalar_type() != at::kFloat)
    list.push_back({rank, kFirstLabelTag + static_cast<int>(tensor.scalar_type()), nullptr, 0});
}

}  // namespace

const Tensors& Collective::writes(const Tensors& outputs) {
  for (const Tensor& each : outputs) {
    if (each.is_sparse() || checked(each).numel() == 0) continue;
    require(at::has_internal_overlap(each) != at::MemOverlap::Yes,
            "an expanded tensor has no room for a result: pass its .contiguous()");
    const auto [first, end] = extent_of(each);
    firsts_.push_back(first);
    ends_.push_back(end);
  }
  std::ranges::sort(firsts_);
  std::ranges::sort(ends_);
  return outputs;
}

const Tensor& Collective::reads_parts_of(const Tensor& input) {
  until_read_.add(checked(input));
  return input;
}

const Tensor& Collective::writes_parts_of(const Tensor& output) {
  until_the_end_.add(checked(output));
  return output;
}

void Collective::allreduce(const Tensor& tensor, const c10d::ReduceOp& op) {
  const std::optional<Reduction> how = reduction(tensor, &tensor, op, 0, tensor.numel());
  if (!how) return;
  calls_.emplace_back([is = *how](lc_comm* comm, lc_request** request) {
    return lc_iallreduce(comm, is.in, is.out, is.elements.count, is.elements.type, is.op, request);
  });
}

void Collective::reduce(const Tensor& source, const Tensor& target, const c10d::ReduceOp& op,
                        int root) {
  const std::optional<Reduction> how =
      reduction(source, root == rank_ ? &target : nullptr, op, 0, source.numel());
  if (!how) return add_label(c10::str("reduce to ", root));
  calls_.emplace_back([is = *how, root](lc_comm* comm, lc_request** request) {
    return lc_ireduce(comm, is.in, is.out, is.elements.count, is.elements.type, is.op, root,
                      request);
  });
}

void Collective::reduce_scatter(const Tensor& source, const Tensor& target,
                                const c10d::ReduceOp& op) {
  require_a_block_each(source, target);
  const std::optional<Reduction> how =
      reduction(source, &target, op, rank_ * target.numel(), target.numel());
  if (!how) return add_label("reduce_scatter");
  calls_.emplace_back([is = *how](lc_comm* comm, lc_request** request) {
    return lc_ireduce_scatter(comm, is.in, is.out, is.elements.count, is.elements.type, is.op,
                              request);
  });
}

void Collective::reduce_scatter(const Tensors& blocks, const Tensor& target,
                                const c10d::ReduceOp& op) {
  if (!are_small_and_alike(blocks)) {
    for (int rank = 0; rank < size_; ++rank) reduce(blocks[rank], target, op, rank);
    return;
  }
  const Tensor whole = blocks[0].new_empty({size_, blocks[0].numel()});
  for (int rank = 0; rank < size_; ++rank)
    copy_before(blocks[rank], whole[rank].view(blocks[rank].sizes()));
  reduce_scatter(whole, target, op);
}

void Collective::broadcast(const Tensor& tensor, int root) {
  std::byte* data = root == rank_ ? input(tensor) : output(tensor);
  label_type(tensor);
  calls_.emplace_back([data, moved = to_move(tensor), root](lc_comm* comm, lc_request** request) {
    return lc_ibroadcast(comm, data, moved.count, moved.type, root, request);
  });
}

void Collective::allgather(const Tensor& source, const Tensor& target) {
  require_a_block_each(target, checked(source));
  std::byte* out = output(target);
  const std::byte* in = input(source, out + rank_ * source.nbytes());
  label_type(source);
  calls_.emplace_back([in, out, moved = to_move(source)](lc_comm* comm, lc_request** request) {
    return lc_iallgather(comm, in, out, moved.count, moved.type, request);
  });
}

void Collective::allgather(const Tensor& source, const Tensors& blocks) {
  require(
      checked(source).dtype() == blocks[rank_].dtype() && source.numel() == blocks[rank_].numel(),
      "the input differs in type or size from this rank's output");
  if (are_small_and_alike(blocks)) {
    const Tensor whole = source.new_empty({size_, source.numel()});
    allgather(source, whole);
    for (int rank = 0; rank < size_; ++rank) copy_afterwards(whole[rank], blocks[rank]);
    return;
  }
  const Tensor own = overlaps(source) > 0 ? copy_of(source) : source;
  for (int rank = 0; rank < size_; ++rank) {
    broadcast(rank == rank_ ? own : blocks[rank], rank);
    if (rank == rank_) copy_afterwards(own, blocks[rank]);
  }
}

void Collective::exchange(const Blocks& sends, const Blocks& receives) {
  HaloCall call;
  for (const auto& [rank, tensor] : sends) add_block(call.sends, rank, input(tensor), tensor);
  for (const auto& [rank, tensor] : receives)
    add_block(call.receives, rank, output(tensor), tensor);
  calls_.emplace_back(std::move(call));
}

void Collective::look_at_tensors(bool after_a_callback) {
  until_read_.look(after_a_callback);
  until_the_end_.look(after_a_callback);
}

void Collective::read_inputs() {
  if (copies_.empty()) return;
  const Unobserved unobserved;
  for (const auto& [source, target] : copies_) copy_values(source, target);
  has_read_inputs_ = true;
}

const std::vector<Collective::Call>& Collective::prepare() {
  until_the_end_.require_same_memory();
  if (!has_read_inputs_) {
    until_read_.require_same_memory();
    read_inputs();
  }
  if (!label_.empty()) calls_.insert(calls_.begin(), comparison_of_labels());
  return calls_;
}

void Collective::put_outputs_in_place() {
  for (const auto& step : steps_) {
    const Unobserved unobserved;
    step();
  }
}

std::optional<Collective::Reduction> Collective::reduction(const Tensor& source,
                                                           const Tensor* target,
                                                           const c10d::ReduceOp& op, int64_t first,
                                                           int64_t count) {
  require(!target || (target->dtype() == source.dtype() && target->numel() == count),
          "the output must have the input's type and number of elements");
  const at::ScalarType type = checked(source).scalar_type();
  const Elements elements = to_reduce(type, count);
  const lc_op operation = library_op(op, type);
  if (op == c10d::ReduceOp::PRODUCT && type != at::kBool) {
    multiply(source, target, first, count);
    return std::nullopt;
  }
  std::byte* out = target ? output(*target) : nullptr;
  const std::byte* in = input(source, out ? out - first * c10::elementSize(type) : nullptr);
  label_type(source);
  return Reduction{in, out, elements, operation};
}

// The library has no exact product. In the order of the ranks it is at least always the same.
void Collective::multiply(const Tensor& source, const Tensor* target, int64_t first,
                          int64_t count) {
  const Tensor factors = source.new_empty({size_, source.numel()});
  add_label("product");
  allgather(source, factors);
  if (!target) return;
  afterwards([rows = factors.narrow(1, first, count)] { product_in_first_of(rows); });
  copy_afterwards(factors[0].narrow(0, first, count), checked(*target));
}

void Collective::require_a_block_each(const Tensor& whole, const Tensor& block) const {
  if (whole.dtype() == block.dtype() && whole.numel() == size_ * block.numel()) return;
  throw Error(Error::kArgument, c10::str(whole.numel(), " x ", whole.dtype(), " is not ", size_,
                                         " blocks of ", block.numel(), " x ", block.dtype()));
}

void Collective::label_type(const Tensor& tensor) {
  if (!library_type(tensor.scalar_type())) add_label(c10::toString(tensor.scalar_type()));
}

// A ring, which succeeds only if all ranks have the same label.
Collective::Call Collective::comparison_of_labels() const {
  HaloCall call;
  for (int count = 0; count < kTagsInLabel; ++count) {
    const int64_t digest = digest_of(std::to_string(count) + label_);
    const int tag = kFirstLabelTag + static_cast<int>(digest % (1 << kBitsInLabelTag));
    call.sends.push_back({(rank_ + 1) % size_, tag, nullptr, 0});
    call.receives.push_back({(rank_ + size_ - 1) % size_, tag, nullptr, 0});
  }
  return call;
}

ptrdiff_t Collective::overlaps(const Tensor& tensor) const {
  if (checked(tensor).numel() == 0) return 0;
  const auto [first, end] = extent_of(tensor);
  return (std::ranges::lower_bound(firsts_, end) - firsts_.begin()) -
         (std::ranges::upper_bound(ends_, first) - ends_.begin());
}

// These copies keep views of their own, since the program may change its tensor's, as by `t_()`.
void Collective::copy_before(const Tensor& source, const Tensor& target) {
  until_read_.add(source);
  footprint_.read_before.add(source);
  copies_.emplace_back(source.variable_data(), target);
}

Tensor Collective::copy_of(const Tensor& tensor) {
  const Tensor copy = at::empty(tensor.sizes(), tensor.scalar_type());
  copy_before(tensor, copy);
  return copy;
}

void Collective::copy_afterwards(const Tensor& source, const Tensor& target) {
  until_the_end_.add(source);
  until_the_end_.add(target);
  footprint_.read_after.add(source);
  footprint_.written_after.add(target);
  afterwards([from = source.variable_data(), to = target.variable_data()] {
    copy_values(from.reshape(to.sizes()), to);
  });
}

std::byte* Collective::input(const Tensor& tensor, const void* in_place_at) {
  const bool serves = !copies_inputs_ && is_plain(tensor) &&
                      overlaps(tensor) <= (tensor.data_ptr() == in_place_at ? 1 : 0);
  return keep(serves ? tensor : copy_of(tensor), footprint_.inputs);
}

std::byte* Collective::output(const Tensor& tensor) {
  if (is_plain(tensor) && overlaps(tensor) <= 1) return keep(tensor, footprint_.outputs);
  const Tensor plain = at::empty(tensor.sizes(), tensor.scalar_type());
  copy_afterwards(plain, tensor);
  return keep(plain, footprint_.outputs);
}

std::byte* Collective::keep(const Tensor& tensor, Extents& use) {
  until_the_end_.add(tensor);
  use.add(tensor);
  return static_cast<std::byte*>(tensor.data_ptr());
}

}  // namespace lc::pytorch
