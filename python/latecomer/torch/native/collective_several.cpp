// Collectives in which a rank has several tensors, as a group's methods allow. Each tensor then
// counts as a rank's would. Adding a rank's own first would round twice, so all are gathered.

#include "collective.hpp"
#include "latecomer/extension.h"

namespace lc::pytorch {

namespace {

const Tensor& first_of_alike(const Tensors& several) {
  require(!several.empty(), "the list of tensors is empty");
  for (const Tensor& each : several) {
    require(checked(each).dtype() == several[0].dtype() && each.numel() == several[0].numel(),
            "a rank's tensors must have the same type and number of elements");
  }
  return several[0];
}

void reduce_rows(const Tensor& rows, const Tensor& total, lc_op op) {
  const Elements elements = to_reduce(total.scalar_type(), total.numel());
  if (lc_reduce_rows(rows.data_ptr(), rows.size(0), total.data_ptr(), elements.count, elements.type,
                     op) != LC_OK)
    throw Error(Error::kArgument, lc_last_error());
}

}  // namespace

void Collective::allreduce(const Tensors& several, const c10d::ReduceOp& op) {
  if (several.size() == 1) return allreduce(several[0], op);
  const at::ScalarType type = first_of_alike(several).scalar_type();
  const lc_op operation = library_op(op, type);
  const Tensor rows = gathered_rows(several);
  const Tensor total = rows.new_empty({rows.size(1)});
  add_label(c10::str("reduction ", static_cast<int>(op.op_), " of ", several[0].dtype()));
  if (op == c10d::ReduceOp::PRODUCT && type != at::kBool) {
    afterwards([rows, total] { total.copy_(product_in_first_of(rows)); });
  } else {
    reduce_rows(rows, total.narrow(0, 0, 0), operation);  // Refuses it now, if it will.
    afterwards([rows, total, operation] { reduce_rows(rows, total, operation); });
  }
  for (const Tensor& each : several) copy_afterwards(total, each);
}

void Collective::broadcast(const Tensors& several, int root, int64_t index_at_root) {
  first_of_alike(several);
  require(index_at_root >= 0 && index_at_root < std::ssize(several), "there is no such rootTensor");
  const Tensor& source = several[index_at_root];
  broadcast(source, root);
  for (const Tensor& each : several)
    if (!each.is_same(source)) copy_afterwards(source, each);
}

void Collective::allgather(const Tensors& several, const std::vector<Tensors>& lists) {
  first_of_alike(several);
  const Tensor rows = gathered_rows(several);
  require(lists.size() == several.size(), "each input needs one list of outputs");
  for (const Tensors& list : lists) {
    require(std::ssize(list) == rows.size(0),
            "each list needs a tensor for each input of each rank");
    first_of_alike({several[0], first_of_alike(list)});
    for (int64_t row = 0; row < rows.size(0); ++row) copy_afterwards(rows[row], list[row]);
  }
}

Tensor Collective::gathered_rows(const Tensors& several) {
  const int64_t count = std::ssize(several);
  const Tensor rows = at::empty({size_ * count, several[0].numel()}, several[0].scalar_type());
  const Tensor own = rows.narrow(0, rank_ * count, count);
  for (int64_t row = 0; row < count; ++row)
    copy_before(several[row], own[row].view(several[row].sizes()));
  add_label(c10::str(count, " tensors"));
  allgather(own, rows);
  return rows;
}

}  // namespace lc::pytorch
