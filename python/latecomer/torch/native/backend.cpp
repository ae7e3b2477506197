#include "backend.hpp"

#include <pybind11/stl.h>

#include "numbers.hpp"

namespace lc::pytorch {

namespace {

using c10d::OpType;

// PyTorch passes a list with an entry for each of this rank's devices.
template <typename Item>
const Item& only(const std::vector<Item>& items) {
  require(items.size() == 1, "this call takes one tensor for each rank");
  return items[0];
}

}  // namespace

WorkPointer Backend::issue(OpType type, const char* title, const auto& options, const auto& plan) {
  ++calls_of_thread;
  const Numbers numbers = std::exchange(given_numbers, Numbers::kUnknown);
  const WithoutGil without_gil;
  const std::shared_ptr<const Members> own = members();
  const std::shared_ptr<Gate>& gate = own->gate;
  const Milliseconds timeout =
      options.timeout == c10d::kUnsetTimeout ? gate->timeout() : options.timeout;
  Work::Description description{type, title, 0, library_has_deadline_ ? kNoTimeout : timeout};
  const Signals signals = is_guarded ? Signals::kHandled : Signals::kLeftPending;
  auto collective = std::make_unique<Collective>(rank_, size_);
  Tensors outputs;
  try {
    const Unobserved unobserved;
    outputs = plan(*collective);
    description.origin = origin_of(*collective);
    description.origin.numbers = numbers;
    description.origin.follows_a_message = own->point_to_point->has_sent_since_last_asked();
    description.messages = own->point_to_point;
  } catch (const py::error_already_set&) {
    gate->abort();  // Ctrl-C has come between two steps, and the others have seen the first.
    throw;
  } catch (...) {
    description.number = ++calls_;
    c10::make_intrusive<Work>(gate, description, nullptr, Tensors())->take_turn(false, signals);
    throw;
  }
  description.number = ++calls_;
  ++accepted_calls_of_thread;
  const bool blocks = !options.asyncOp || collective->must_end_in_its_call();
  auto work =
      c10::make_intrusive<Work>(gate, description, std::move(collective), std::move(outputs));
  work->take_turn(blocks, signals);
  return work;
}

Origin Backend::origin_of(Collective& collective) const {
  if (!is_in_callback) return {.added = 0};  // The gate knows which.
  const py::gil_scoped_acquire gil;
  const auto [label, name, insists, passes] =
      members()
          ->group->attr("origin")()
          .cast<std::tuple<std::optional<std::string>, std::string, bool, bool>>();
  if (label) collective.add_label(*label);
  return {.callback = digest_of(name), .insists = insists, .passes = passes};
}

void Backend::run(const std::function<void(Collective&)>& plan, Milliseconds timeout) {
  const c10::InferenceMode for_signal_handlers(false);
  const c10d::BarrierOptions options{.timeout = timeout, .asyncOp = false};
  issue(OpType::UNKNOWN, "latecomer:sparse_indices", options, [&](Collective& step) {
    plan(step);
    return Tensors();
  })->wait();
}

void Backend::plan_allreduce(Collective& call, const Tensors& several,
                             const c10d::AllreduceOptions& options) {
  std::ranges::any_of(several, &Tensor::is_sparse) ? plan_sparse_sum(call, several, options)
                                                   : call.allreduce(several, options.reduceOp);
}

WorkPointer Backend::allreduce(Tensors& tensors, const c10d::AllreduceOptions& options) {
  return issue(OpType::ALLREDUCE, "latecomer:all_reduce", options, [&](Collective& call) {
    plan_allreduce(call, call.writes(tensors), options);
    return tensors;
  });
}

WorkPointer Backend::allreduce_sparse(Tensors& tensors, const c10d::AllreduceOptions& options) {
  return allreduce(tensors, options);
}

WorkPointer Backend::allreduce_coalesced(Tensors& tensors,
                                         const c10d::AllreduceCoalescedOptions& options) {
  return issue(OpType::ALLREDUCE_COALESCED, "latecomer:all_reduce", options, [&](Collective& call) {
    for (const Tensor& tensor : call.writes(tensors)) plan_allreduce(call, {tensor}, options);
    return tensors;
  });
}

WorkPointer Backend::reduce(Tensors& tensors, const c10d::ReduceOptions& options) {
  return issue(OpType::REDUCE, "latecomer:reduce", options, [&](Collective& call) {
    if (root_of(options) == rank_) call.writes(tensors);
    call.reduce(only(tensors), only(tensors), options.reduceOp, root_of(options));
    return tensors;
  });
}

WorkPointer Backend::broadcast(Tensors& tensors, const c10d::BroadcastOptions& options) {
  return issue(OpType::BROADCAST, "latecomer:broadcast", options, [&](Collective& call) {
    if (root_of(options) != rank_) call.writes(tensors);
    call.broadcast(tensors, root_of(options), options.rootTensor);
    return tensors;
  });
}

WorkPointer Backend::barrier(const c10d::BarrierOptions& options) {
  return issue(OpType::BARRIER, "latecomer:barrier", options, [&](Collective& call) {
    call.barrier();
    return Tensors();
  });
}

WorkPointer Backend::allgather(std::vector<Tensors>& outputs, Tensors& inputs,
                               const c10d::AllgatherOptions& options) {
  return issue(OpType::ALLGATHER, "latecomer:all_gather", options, [&](Collective& call) {
    inputs.size() == 1 ? call.allgather(inputs[0], call.writes(block_each(only(outputs))))
                       : call.allgather(inputs, outputs);
    Tensors all;
    for (const Tensors& list : outputs) all.insert(all.end(), list.begin(), list.end());
    return all;
  });
}

// `outputs` has a list for each rank, which is like that rank's inputs.
WorkPointer Backend::allgather_coalesced(std::vector<Tensors>& outputs, Tensors& inputs,
                                         const c10d::AllgatherOptions& options) {
  return issue(OpType::ALLGATHER_COALESCED, "latecomer:all_gather", options, [&](Collective& call) {
    Tensors all;
    std::vector<Tensors> by_input(inputs.size());
    for (const Tensors& of_a_rank : outputs) {
      require(of_a_rank.size() == inputs.size(), "each rank's list must be as long as the inputs'");
      all.insert(all.end(), of_a_rank.begin(), of_a_rank.end());
      for (size_t index = 0; index < inputs.size(); ++index)
        by_input[index].push_back(of_a_rank[index]);
    }
    call.writes(all);
    for (size_t index = 0; index < inputs.size(); ++index)
      call.allgather(inputs[index], block_each(by_input[index]));
    return all;
  });
}

WorkPointer Backend::all_gather_single(Tensor& output, Tensor& input,
                                       const c10d::AllgatherOptions& options) {
  Tensors outputs{output}, inputs{input};
  return all_gather_single_coalesced(outputs, inputs, options);
}

WorkPointer Backend::all_gather_single_coalesced(Tensors& outputs, Tensors& inputs,
                                                 const c10d::AllgatherOptions& options) {
  return issue(OpType::_ALLGATHER_BASE, "latecomer:all_gather", options, [&](Collective& call) {
    require(call.writes(outputs).size() == inputs.size(), "each input needs one output");
    if (is_functional) call.copy_inputs();
    for (size_t index = 0; index < inputs.size(); ++index)
      call.allgather(inputs[index], outputs[index]);
    return outputs;
  });
}

WorkPointer Backend::reduce_scatter(Tensors& outputs, std::vector<Tensors>& inputs,
                                    const c10d::ReduceScatterOptions& options) {
  return issue(OpType::REDUCE_SCATTER, "latecomer:reduce_scatter", options, [&](Collective& call) {
    if (options.asyncOp) call.copy_inputs();  // Gloo does, and programs count on it.
    call.reduce_scatter(block_each(only(inputs)), only(call.writes(outputs)), options.reduceOp);
    return outputs;
  });
}

WorkPointer Backend::reduce_scatter_single(Tensor& output, Tensor& input,
                                           const c10d::ReduceScatterOptions& options) {
  Tensors outputs{output}, inputs{input};
  return reduce_scatter_single_coalesced(outputs, inputs, options);
}

WorkPointer Backend::reduce_scatter_single_coalesced(Tensors& outputs, Tensors& inputs,
                                                     const c10d::ReduceScatterOptions& options) {
  return issue(
      OpType::_REDUCE_SCATTER_BASE, "latecomer:reduce_scatter", options, [&](Collective& call) {
        require(call.writes(outputs).size() == inputs.size(), "each input needs one output");
        if (options.asyncOp) call.copy_inputs();
        for (size_t index = 0; index < inputs.size(); ++index)
          call.reduce_scatter(inputs[index], outputs[index], options.reduceOp);
        return outputs;
      });
}

WorkPointer Backend::gather(std::vector<Tensors>& outputs, Tensors& inputs,
                            const c10d::GatherOptions& options) {
  return issue(OpType::GATHER, "latecomer:gather", options, [&](Collective& call) {
    const Tensors blocks = root_of(options) == rank_ ? block_each(only(outputs)) : Tensors();
    call.exchange({{root_of(options), only(inputs)}}, by_rank(call.writes(blocks)));
    return blocks;
  });
}

WorkPointer Backend::gather_single(Tensor& output, Tensor& input,
                                   const c10d::GatherOptions& options) {
  return issue(OpType::GATHER, "latecomer:gather", options, [&](Collective& call) {
    const bool is_root = root_of(options) == rank_;
    const Tensors blocks = is_root ? split_rows(call.writes_parts_of(output), {}) : Tensors();
    call.exchange({{root_of(options), input}}, by_rank(call.writes(blocks)));
    return is_root ? Tensors{output} : Tensors();
  });
}

WorkPointer Backend::scatter(Tensors& outputs, std::vector<Tensors>& inputs,
                             const c10d::ScatterOptions& options) {
  return issue(OpType::SCATTER, "latecomer:scatter", options, [&](Collective& call) {
    const Tensors blocks = root_of(options) == rank_ ? block_each(only(inputs)) : Tensors();
    call.exchange(by_rank(blocks), {{root_of(options), only(call.writes(outputs))}});
    return outputs;
  });
}

WorkPointer Backend::alltoall(Tensors& outputs, Tensors& inputs,
                              const c10d::AllToAllOptions& options) {
  return issue(OpType::ALLTOALL, "latecomer:all_to_all", options, [&](Collective& call) {
    call.exchange(by_rank(block_each(inputs)), by_rank(call.writes(block_each(outputs))));
    return outputs;
  });
}

WorkPointer Backend::all_to_all_single(Tensor& output, Tensor& input,
                                       std::vector<int64_t>& output_rows,
                                       std::vector<int64_t>& input_rows,
                                       const c10d::AllToAllOptions& options) {
  return issue(OpType::ALLTOALL_BASE, "latecomer:all_to_all", options, [&](Collective& call) {
    if (is_functional) call.copy_inputs();
    call.exchange(by_rank(split_rows(call.reads_parts_of(input), input_rows)),
                  by_rank(call.writes(split_rows(call.writes_parts_of(output), output_rows))));
    return Tensors{output};
  });
}

WorkPointer Backend::send(Tensors& tensors, int to, int tag) {
  ++accepted_calls_of_thread;
  const auto own = members();
  return own->point_to_point->send(only(tensors), to, tag, own->gate->timeout());
}

WorkPointer Backend::recv(Tensors& tensors, int from, int tag) {
  ++accepted_calls_of_thread;
  const auto own = members();
  return own->point_to_point->receive(only(tensors), from, tag, own->gate->timeout());
}

WorkPointer Backend::recvAnysource(Tensors& tensors, int tag) {
  ++accepted_calls_of_thread;
  const auto own = members();
  return own->point_to_point->receive(only(tensors), std::nullopt, tag, own->gate->timeout());
}

void Backend::monitoredBarrier(const c10d::BarrierOptions& options, bool waits_for_all) {
  const auto own = members();
  const Milliseconds usual = own->gate->timeout();
  const Milliseconds timeout = options.timeout == c10d::kUnsetTimeout ? usual : options.timeout;
  rank_ == 0 ? own->point_to_point->monitor_barrier(size_, timeout, waits_for_all)
             : own->point_to_point->enter_barrier(rank_, std::max(timeout, usual));
}

int Backend::root_of(const auto& options) const {
  if (options.rootRank >= 0 && options.rootRank < size_) return static_cast<int>(options.rootRank);
  throw Error(Error::kArgument,
              c10::str("the root is ", options.rootRank, ", but the ranks are 0 to ", size_ - 1));
}

const Tensors& Backend::block_each(const Tensors& blocks) const {
  if (std::ssize(blocks) == size_) return blocks;
  throw Error(Error::kArgument, c10::str(blocks.size(), " tensors for ", size_, " ranks"));
}

Collective::Blocks Backend::by_rank(const Tensors& blocks) const {
  Collective::Blocks ranked;
  for (const Tensor& block : blocks) ranked.emplace_back(ranked.size(), block);
  return ranked;
}

Tensors Backend::split_rows(const Tensor& tensor, std::vector<int64_t> rows) const {
  const int64_t total = checked(tensor).size(0);
  if (rows.empty() && total % size_ != 0) {
    throw Error(Error::kArgument,
                c10::str("cannot cut ", total, " rows into ", size_, " equal blocks"));
  }
  if (rows.empty()) rows.assign(size_, total / size_);
  return block_each(tensor.detach().split_with_sizes(rows));
}

}  // namespace lc::pytorch
