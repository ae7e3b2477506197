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

// The storages whose latest handle has failed, for as long as they last.
class Failures {
 public:
  static Failures& instance() {
    static auto* only = new Failures;
    return *only;
  }

  // Returns the one that it replaces. Either may be null.
  std::exception_ptr exchange(const Tensor& tensor, const std::exception_ptr& failure) {
    std::vector<std::exception_ptr> dropped;  // Their end takes the GIL.
    const std::lock_guard lock(mutex_);
    std::exception_ptr earlier;
    std::erase_if(all_, [&](const auto& each) {
      const bool is_own =
          each.first._unsafe_get_target() == tensor.storage().unsafeGetStorageImpl();
      if (is_own) earlier = each.second;
      dropped.push_back(each.second);
      return is_own || each.first.expired();
    });
    if (failure) all_.emplace_back(tensor.storage().getWeakStorageImpl(), failure);
    return earlier;
  }

 private:
  std::mutex mutex_;
  std::vector<std::pair<c10::weak_intrusive_ptr<c10::StorageImpl>, std::exception_ptr>> all_;
};

using ListedWorks = std::vector<c10::intrusive_ptr<ListedWork>>;

struct Listing {
  const Tensor& tensor;
  const ListedWork* ended;
  ListedWorks works;
};

thread_local Listing* listing = nullptr;

// Ours, which stay registered, but for the one that has `ended`. Other back ends' are waited for.
ListedWorks handles_of(const Tensor& tensor, const ListedWork* ended = nullptr) {
  Listing own{tensor, ended, {}};
  listing = &own;
  const auto restore = c10::make_scope_exit([] { listing = nullptr; });
  c10d::wait_tensor(tensor);
  return std::move(own.works);
}

// PyTorch forgets a tensor's handles before it waits for them. If that wait raised, or ran a
// signal's handler, the next would find none, and succeed. So each of ours stays until it has
// ended, and its failure until the tensor has another.
Tensor wait_tensor_until_done(const Tensor& tensor) {
  const ListedWorks works = handles_of(tensor);
  std::exception_ptr failure = Failures::instance().exchange(tensor, nullptr);
  if (!works.empty()) failure = nullptr;
  for (auto work = works.begin(); work != works.end() && !failure; ++work) {
    try {
      (*work)->wait_with(Signals::kHandled, kNoTimeout);
    } catch (const py::error_already_set&) {
      throw;
    } catch (...) {
      failure = std::current_exception();
      handles_of(tensor, work->get());
    }
  }
  if (!failure) return works.empty() ? tensor : c10d::wait_tensor(tensor);
  Failures::instance().exchange(tensor, failure);
  std::rethrow_exception(failure);
}

}  // namespace

TORCH_LIBRARY_IMPL(_c10d_functional, CPU, library) {
  library.impl("wait_tensor", TORCH_FN(wait_tensor_until_done));
}

bool ListedWork::wait(Milliseconds timeout) {
  if (!listing) return wait_with(Signals::kLeftPending, timeout);
  if (this == listing->ended) return true;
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
