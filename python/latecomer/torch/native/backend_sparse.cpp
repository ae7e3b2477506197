// An exact sum of sparse tensors. The ranks first learn which entries any of them has, and wait for
// that. Then those are a dense sum. The call waits for that too: its end replaces the tensor's
// indices and values, and whoever looked at the tensor just then would find one of each.

#include <ATen/native/SparseTensorUtils.h>
#include <torch/library.h>

#include <span>

#include "backend.hpp"

namespace lc::pytorch {

namespace {

// `x.data` and `x.detach()` hold the very tensors of x's indices and values. `copy_` would give
// them new ones, and leave x as it was.
void write_sparse(const Tensor& target, const Tensor& indices, const Tensor& values) {
  const c10::InferenceMode like_it(target.is_inference());  // Or it could not be written later.
  const at::NoGradGuard no_grad;
  const at::SparseTensorImpl& parts = *at::sparse::get_sparse_impl(target);
  if (parts.values().use_count() > 1 && parts.indices().use_count() > 1) {
    const Unobserved unobserved;
    parts.indices().set_(indices.clone());
    parts.values().set_(values.clone());
    target._coalesced_(true);
  } else {
    target.copy_(at::_sparse_coo_tensor_unsafe(indices.clone(), values.clone(), target.sizes(),
                                               target.options())
                     ._coalesced_(true));
  }
}

// What a real or complex view of a sparse tensor was made of. PyTorch's own record of that is
// missing in inference mode.
struct Viewed final : c10::BackendMeta {
  explicit Viewed(Tensor tensor) : base(std::move(tensor)) {}
  const Tensor base;
};

template <typename Operator>
Tensor view_that_knows_its_base(c10::DispatchKeySet keys, const Tensor& base) {
  Tensor view = Operator::redispatch(keys & kAfterBackendSelect, base);
  if (!view.is_cpu()) return view;
  if (view.is_sparse()) {
    view.unsafeGetTensorImpl()->set_backend_meta(c10::make_intrusive<Viewed>(base));
  } else if (view.is_inference()) {  // For numbers.hpp.
    view.unsafeGetTensorImpl()->set_backend_meta(c10::make_intrusive<c10::BackendMeta>());
  }
  return view;
}

Tensor values_of(const Tensor& sparse) { return at::sparse::get_sparse_impl(sparse)->values(); }

Viewed* record_of(const Tensor& view) {
  return dynamic_cast<Viewed*>(view.unsafeGetTensorImpl()->get_backend_meta());
}

Tensor like(const Tensor& model, const Tensor& values) {
  if (model.is_complex() == values.is_complex()) return values;
  return model.is_complex() ? at::view_as_complex(values) : at::view_as_real(values);
}

// Undefined unless they still share their values: `copy_` into either parts them.
Tensor base_of(const Tensor& view) {
  const auto* viewed = record_of(view);
  const bool shares = viewed && viewed->base.is_complex() != view.is_complex() &&
                      values_of(viewed->base).is_alias_of(values_of(view));
  return shares ? viewed->base : Tensor();
}

void write_with_bases(const Tensor& target, const Tensor& indices, const Tensor& values) {
  Tensors chain{target};
  for (Tensor base = base_of(target); base.defined(); base = base_of(base)) {
    // An assignment to `x.data` can close a circle.
    if (std::ranges::any_of(chain, [&](const Tensor& each) { return each.is_same(base); })) break;
    chain.push_back(base);
  }
  write_sparse(target, indices, values);
  Tensor shared = values_of(target);
  for (const Tensor& base : std::span(chain).subspan(1)) {
    const Unobserved unobserved;
    shared = like(base, shared);
    write_sparse(base, indices, shared);
    values_of(base).set_(shared);
  }
}

}  // namespace

TORCH_LIBRARY_IMPL(aten, BackendSelect, library) {
  library.impl("view_as_real", TORCH_FN(view_that_knows_its_base<at::_ops::view_as_real>));
  library.impl("view_as_complex", TORCH_FN(view_that_knows_its_base<at::_ops::view_as_complex>));
}

void Backend::plan_sparse_sum(Collective& call, const Tensors& several,
                              const c10d::AllreduceOptions& options) {
  require(options.reduceOp == c10d::ReduceOp::SUM || options.reduceOp == c10d::ReduceOp::AVG,
          "sparse tensors have only SUM and AVG");
  const Tensor& first = several[0];
  for (const Tensor& each : several) {
    require(each.is_sparse() && each.dtype() == first.dtype() && each.sizes() == first.sizes() &&
                each.sparse_dim() == first.sparse_dim(),
            "a rank's tensors must have the same layout, type and shape");
  }
  const auto gathered = [&](const Tensor& mine) {
    const Tensor everyones = mine.new_empty({size_, mine.size(0), mine.size(1)});
    const auto plan = [&](Collective& step) {
      step.add_label(c10::str("sparse ", first.sizes(), " with indices: ", first.sparse_dim()));
      step.allgather(mine, everyones);
    };
    run(plan, options.timeout);
    return everyones;
  };
  run(&Collective::barrier, options.timeout);  // An earlier callback may still write the tensor.
  Tensors values, index_lists;
  for (const Tensor& each : several) {
    const DefaultFloatModes modes;
    const Tensor own = each.detach().coalesce();
    values.push_back(own._values());
    index_lists.push_back(checked(own._indices()));
  }
  const Tensor indices = at::cat(index_lists, 1);
  const Tensor counts = gathered(at::full({1, 1}, indices.size(1), at::kLong)).view(-1);
  const at::IntArrayRef count_of(counts.data_ptr<int64_t>(), size_);
  const int64_t most = std::ranges::max(count_of);
  const Tensor padded = gathered(at::constant_pad_nd(indices, {0, most - indices.size(1)}));
  Tensors lists;
  for (int rank = 0; rank < size_; ++rank)
    lists.push_back(padded[rank].narrow(1, 0, count_of[rank]));
  Tensor entries = at::cat(lists, 1);
  Tensor places = at::zeros({entries.size(1)}, at::kLong);
  if (entries.numel() > 0) {
    std::tie(entries, places, std::ignore) = at::unique_dim(entries, 1, true, true);
  } else {
    entries = entries.slice(1, 0, 1);  // Without a sparse dimension, all are the same.
  }

  std::vector<int64_t> shape = values[0].sizes().vec();
  shape[0] = entries.size(1);
  places = places.split_with_sizes(count_of)[rank_];
  Tensors totals;
  for (const Tensor& each : values) {
    totals.push_back(each.new_zeros(shape).index_put_({places.slice(0, 0, each.size(0))}, each));
    places = places.slice(0, each.size(0));
  }
  call.allreduce(totals, options.reduceOp);
  call.end_in_its_call();
  call.afterwards([several, entries, total = totals[0]] {
    for (const Tensor& each : several) write_with_bases(each, entries, total);
  });
}

}  // namespace lc::pytorch
