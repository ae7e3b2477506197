#include "functional.hpp"

#include <c10/util/ScopeExit.h>
#include <torch/library.h>

#include <torch/csrc/distributed/c10d/ProcessGroup.hpp>

namespace lc::pytorch {

namespace {

struct Gates {
  std::mutex mutex;
  std::vector<std::weak_ptr<Gate>> all;
};

Gates& gates() {
  static auto* only = new Gates;  // Threads may outlast the exit's destructors.
  return *only;
}

std::vector<std::weak_ptr<Gate>> all_gates() {
  const std::lock_guard lock(gates().mutex);
  return gates().all;
}

void call_functional(const c10::OperatorHandle& handle, c10::DispatchKeySet keys,
                     torch::jit::Stack* stack) {
  const std::vector<c10::Argument>& parameters = handle.schema().arguments();
  const c10::IValue input = torch::jit::peek(*stack, 0, parameters.size());
  if (!parameters[0].alias_info()) {  // One that works in place is ordered like any collective.
    for (const Tensor& each : input.isTensor() ? Tensors{input.toTensor()} : input.toTensorVector())
      await_writers_of(each);
  }
  const auto restore =
      c10::make_scope_exit([was = std::exchange(is_functional, true)] { is_functional = was; });
  handle.redispatchBoxed(keys & kAfterBackendSelect, stack);
}

struct Listing {
  const Tensor& tensor;
  std::vector<c10::intrusive_ptr<ListedWork>> works;
};

thread_local Listing* listing = nullptr;

// PyTorch forgets a tensor's handles before it waits for them. If that wait raised, or ran a
// signal's handler, the next would find none, and succeed. So ours stay until they have succeeded,
// or until the program, which knows of their failure, has used the tensor for another call.
Tensor wait_tensor_until_done(const Tensor& tensor) {
  Listing own{tensor, {}};
  {
    listing = &own;
    const auto restore = c10::make_scope_exit([] { listing = nullptr; });
    c10d::wait_tensor(tensor);
  }
  for (const auto& work : own.works) {
    if (work->has_raised_in_wait_tensor && work != own.works.back()) {
      c10d::unregister_work(work);
      continue;
    }
    try {
      work->wait_with(Signals::kHandled, kNoTimeout);
    } catch (const py::error_already_set&) {
      throw;
    } catch (...) {
      work->has_raised_in_wait_tensor = true;
      throw;
    }
  }
  return own.works.empty() ? tensor : c10d::wait_tensor(tensor);
}

}  // namespace

TORCH_LIBRARY_IMPL(_c10d_functional, CPU, library) {
  library.impl("wait_tensor", TORCH_FN(wait_tensor_until_done));
}

bool ListedWork::wait(Milliseconds timeout) {
  if (!listing) return wait_with(Signals::kLeftPending, timeout);
  c10d::register_work(listing->tensor, listing->works.emplace_back(
                                           c10::intrusive_ptr<ListedWork>::reclaim_copy(this)));
  return true;
}

void read_inputs_at_the_line(const std::string& space, const std::string& name) {
  auto* for_good = new torch::Library(torch::Library::IMPL, space, c10::DispatchKey::BackendSelect,
                                      __FILE__, __LINE__);
  for_good->impl(name.c_str(), torch::CppFunction::makeFromBoxedFunction<call_functional>());
}

void note_gate(const std::shared_ptr<Gate>& gate) {
  const std::lock_guard lock(gates().mutex);
  std::erase_if(gates().all, [](const auto& each) { return each.expired(); });
  gates().all.push_back(gate);
}

void await_writers_of(const Tensor& tensor) {
  if (!has_plain_memory(tensor)) return;
  const WithoutGil without_gil;
  Extents memory;
  memory.add(tensor);
  for (const std::weak_ptr<Gate>& each : all_gates())
    if (const std::shared_ptr<Gate> gate = each.lock()) gate->await_writers_of(memory);
}

}  // namespace lc::pytorch
