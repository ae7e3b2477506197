// An exact sum of sparse tensors. The ranks first learn which entries any of them has, and wait for
// that. Then those are a dense sum.

#include "backend.hpp"

namespace lc::pytorch {

void Backend::plan_sparse_sum(Collective& call, const Tensor& tensor,
                              const c10d::AllreduceOptions& options) {
  require(options.reduceOp == c10d::ReduceOp::SUM || options.reduceOp == c10d::ReduceOp::AVG,
          "sparse tensors have only SUM and AVG");
  const auto gathered = [&](const Tensor& mine) {
    const Tensor everyones = mine.new_empty({size_, mine.size(0), mine.size(1)});
    const auto plan = [&](Collective& step) {
      step.add_label(c10::str("sparse ", tensor.sizes(), " with indices: ", tensor.sparse_dim()));
      step.allgather(mine, everyones);
    };
    run(plan, options.timeout);
    return everyones;
  };
  run(&Collective::barrier, options.timeout);  // An earlier callback may still write the tensor.
  const Tensor own = tensor.detach().coalesce();
  const Tensor counts = gathered(at::full({1, 1}, own._nnz(), at::kLong)).view(-1);
  const at::IntArrayRef count_of(counts.data_ptr<int64_t>(), size_);
  const int64_t most = std::ranges::max(count_of);
  const Tensor padded =
      gathered(at::constant_pad_nd(checked(own._indices()), {0, most - own._nnz()}));
  Tensors lists;
  for (int rank = 0; rank < size_; ++rank)
    lists.push_back(padded[rank].narrow(1, 0, count_of[rank]));
  Tensor entries = at::cat(lists, 1);
  Tensor places = at::empty({0}, at::kLong);
  if (most > 0) std::tie(entries, places, std::ignore) = at::unique_dim(entries, 1, true, true);

  std::vector<int64_t> shape = own._values().sizes().vec();
  shape[0] = entries.size(1);
  const Tensor total = own._values().new_zeros(shape);
  total.index_put_({places.split_with_sizes(count_of)[rank_]}, own._values());
  call.allreduce(total, options.reduceOp);
  call.afterwards([tensor, entries, total] {
    const c10::InferenceMode like_it(tensor.is_inference());  // Or it could not be written later.
    const at::NoGradGuard no_grad;
    const Tensor sum = at::_sparse_coo_tensor_unsafe(entries.clone(), total.clone(), tensor.sizes(),
                                                     tensor.options());
    tensor.copy_(sum._coalesced_(true));
  });
}

}  // namespace lc::pytorch
