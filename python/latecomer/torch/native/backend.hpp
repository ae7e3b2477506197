#pragma once

// The methods that PyTorch's dispatcher calls. Python makes the communicator, and frees it.

#include "work.hpp"

namespace lc::pytorch {

using BackendPointer = c10::intrusive_ptr<c10d::Backend>;
using StorePointer = c10::intrusive_ptr<c10d::Store>;

// Set by the wrapper in which callbacks run. Only then is Python asked where a call comes from.
inline thread_local bool is_in_callback = false;
// Set by the guards round PyTorch's collectives (guard.hpp).
inline thread_local bool is_guarded = false;
// The collectives that have reached any back end of ours from this thread.
inline thread_local uint64_t calls_of_thread = 0;
// Those of them that were not refused, and its transfers.
inline thread_local uint64_t accepted_calls_of_thread = 0;

class Backend final : public c10d::Backend {
 public:
  // `group` is the Python half, a latecomer.torch._group.Group. If `reconfigurer` is not None, that
  // makes them, and there is none until then.
  Backend(int rank, int size, const py::object& group, py::object reconfigurer);
  ~Backend() override { shutdown(); }

  const std::string getBackendName() const override { return "latecomer"; }
  c10::intrusive_ptr<Options> getBackendOptions() override;
  uint64_t getSequenceNumberForGroup() override { return calls_; }
  c10d::ErrorType getError() override;
  void setTimeout(Milliseconds timeout) override { members()->gate->set_timeout(timeout); }
  void enableCollectivesTiming() override {}  // As on Gloo: it is about a GPU's events.
  void abort() override;
  void shutdown() override;  // Waits for no other rank.
  void await_all_turns() { members()->gate->await_all_turns(Signals::kHandled); }

  bool supportsSplitting() const override { return true; }
  BackendPointer split(const StorePointer& store, const std::vector<int>& ranks,
                       const c10::intrusive_ptr<Options>& options) override;
  BackendPointer merge(const StorePointer& store, const c10::intrusive_ptr<Options>& options,
                       const int& rank, const int& size) override;

  bool supportsReconfigure() const override { return true; }
  c10d::ReconfigureHandle get_reconfigure_handle() const override;
  // Blocks until the new members have met.
  WorkPointer reconfigure(const c10d::ReconfigureOptions& options) override;

  WorkPointer allreduce(Tensors& tensors, const c10d::AllreduceOptions& options) override;
  WorkPointer allreduce_sparse(Tensors& tensors, const c10d::AllreduceOptions& options) override;
  WorkPointer allreduce_coalesced(Tensors& tensors,
                                  const c10d::AllreduceCoalescedOptions& options) override;
  WorkPointer reduce(Tensors& tensors, const c10d::ReduceOptions& options) override;
  WorkPointer broadcast(Tensors& tensors, const c10d::BroadcastOptions& options) override;
  WorkPointer barrier(const c10d::BarrierOptions& options) override;

  WorkPointer allgather(std::vector<Tensors>& outputs, Tensors& inputs,
                        const c10d::AllgatherOptions& options) override;
  WorkPointer allgather_coalesced(std::vector<Tensors>& outputs, Tensors& inputs,
                                  const c10d::AllgatherOptions& options) override;
  WorkPointer all_gather_single(Tensor& output, Tensor& input,
                                const c10d::AllgatherOptions& options) override;
  WorkPointer all_gather_single_coalesced(Tensors& outputs, Tensors& inputs,
                                          const c10d::AllgatherOptions& options) override;

  WorkPointer reduce_scatter(Tensors& outputs, std::vector<Tensors>& inputs,
                             const c10d::ReduceScatterOptions& options) override;
  WorkPointer reduce_scatter_single(Tensor& output, Tensor& input,
                                    const c10d::ReduceScatterOptions& options) override;
  WorkPointer reduce_scatter_single_coalesced(Tensors& outputs, Tensors& inputs,
                                              const c10d::ReduceScatterOptions& options) override;

  WorkPointer gather(std::vector<Tensors>& outputs, Tensors& inputs,
                     const c10d::GatherOptions& options) override;
  WorkPointer gather_single(Tensor& output, Tensor& input,
                            const c10d::GatherOptions& options) override;
  WorkPointer scatter(Tensors& outputs, std::vector<Tensors>& inputs,
                      const c10d::ScatterOptions& options) override;
  WorkPointer alltoall(Tensors& outputs, Tensors& inputs,
                       const c10d::AllToAllOptions& options) override;
  WorkPointer all_to_all_single(Tensor& output, Tensor& input, std::vector<int64_t>& output_rows,
                                std::vector<int64_t>& input_rows,
                                const c10d::AllToAllOptions& options) override;

  WorkPointer send(Tensors& tensors, int to, int tag) override;
  WorkPointer recv(Tensors& tensors, int from, int tag) override;
  WorkPointer recvAnysource(Tensors& tensors, int tag) override;
  void monitoredBarrier(const c10d::BarrierOptions& options, bool waits_for_all) override;

 private:
  struct Members {
    std::shared_ptr<Gate> gate;
    std::shared_ptr<PointToPoint> point_to_point;
    PythonObject group;
  };

  std::shared_ptr<const Members> members_if_any() const;
  std::shared_ptr<const Members> members() const;
  void adopt(const py::object& group);
  const py::object& reconfigurer() const;

  // `plan` fills a Collective, and returns the tensors that the future will hold.
  WorkPointer issue(c10d::OpType type, const char* title, const auto& options, const auto& plan);
  Origin origin_of(Collective& collective) const;
  // Gives a step of a longer collective a turn of its own, and waits for it.
  void run(const std::function<void(Collective&)>& plan, Milliseconds timeout);
  void plan_allreduce(Collective& call, const Tensors& several,
                      const c10d::AllreduceOptions& options);
  void plan_sparse_sum(Collective& call, const Tensors& several,
                       const c10d::AllreduceOptions& options);

  int root_of(const auto& options) const;
  const Tensors& block_each(const Tensors& blocks) const;
  Collective::Blocks by_rank(const Tensors& blocks) const;
  Tensors split_rows(const Tensor& tensor, std::vector<int64_t> rows) const;

  const PythonObject reconfigurer_;
  mutable std::mutex mutex_;
  std::shared_ptr<const Members> members_;
  const bool library_has_deadline_ = std::getenv("LATECOMER_DEADLINE") != nullptr;
  std::atomic<uint64_t> calls_ = 0;
};

}  // namespace lc::pytorch
