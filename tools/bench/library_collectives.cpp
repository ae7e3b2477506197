#include "bench/library_collectives.hpp"

#include <unistd.h>

#include "baselines/communicator.hpp"
#include "bench/library_call.hpp"
#include "bench/victim.hpp"
#include "latecomer/extension.h"
#include "latecomer/latecomer.hpp"
#include "status/finder.hpp"

namespace lc::bench {
namespace {

using latecomer::Communicator;
using latecomer::Request;
using workload::Buffers;

class LibraryExchange final : public StepExchange {
 public:
  LibraryExchange(Communicator& comm, const ExchangePlan& plan)
      : comm_(comm),
        plan_(plan),
        parts_(plan.vector_count > 0 ? plan.parts : 0),
        sums_(parts_.size()) {
    for (const auto& [peer, bytes] : plan.sends) sends_.push_back(latecomer::send_to(peer, bytes));
    for (const auto& [peer, bytes] : plan.receives) {
      receives_.push_back(latecomer::receive_from(peer, bytes));
    }
    if (plan.vector_count == 0) return;
    input_ = allocate(plan.buffers != Buffers::kPrivate);
    if (plan.buffers != Buffers::kShared) other_ = allocate(plan.buffers == Buffers::kInPlace);
  }

  std::span<double> input() override { return input_; }

  Sums run(double scalar) override {
    confirm();
    scalar_ = scalar;
    for (size_t part = 0; part + 1 < parts_.size(); ++part) {
      start_part(part);
      plan_.work_on_part();
    }
    if (!sends_.empty()) halo_ = in_order(comm_.ihalo(sends_, receives_));
    if (plan_.has_scalar)
      small_ = in_order(comm_.iallreduce({&scalar_, 1}, std::span(&scalar_, 1)));
    if (!parts_.empty()) start_part(parts_.size() - 1);
    if (plan_.phases) await_each_phase();
    // Collectives complete in order, so waiting for the vector first loses nothing.
    for (size_t part = 0; part < parts_.size(); ++part) {
      if (part > 0) plan_.work_on_part();
      await_part(part);
    }
    await(small_);
    await(halo_);
    // The next input must not overwrite these sums before they have been checked.
    if (plan_.buffers == Buffers::kInPlace) std::swap(input_, other_);
    return sums_.empty() ? Sums{scalar_} : Sums{scalar_, sums_[0], std::span(sums_).subspan(1)};
  }

  void confirm() override {
    for (Part& part : parts_) {
      if (part.shared) std::exchange(part.shared, std::nullopt)->wait();
      part.request.wait();
    }
    for (Request* request : {&small_, &halo_}) request->wait();
  }

  void release() override {
    for (Part& part : parts_) part.shared_result = {};
  }

 private:
  // The requests are the latest step's, until it is confirmed.
  struct Part {
    latecomer::SharedResult<double> shared_result;
    std::optional<latecomer::SharedRequest<double>> shared;
    Request request;
  };

  std::span<double> allocate(bool from_library) {
    if (from_library)
      return library_buffers_.emplace_back(comm_.allocate<double>(plan_.vector_count));
    return private_buffers_.emplace_back(plan_.vector_count);
  }

  template <typename AnyRequest>
  auto await(AnyRequest& request) const -> decltype(request.wait()) {
    return plan_.completion == workload::Completion::kLocal ? request.wait_local() : request.wait();
  }

  void await_each_phase() {
    plan_.phases->note(Phase::kPosted);
    await(halo_);
    plan_.phases->note(Phase::kHalo);
    await(small_);
    plan_.phases->note(Phase::kScalar);
  }

  Request in_order(Request request) const {
    if (plan_.order == workload::Order::kBlocking) await(request);
    return request;
  }

  std::span<double> part_of(std::span<double> vector, size_t part) const {
    const size_t first = workload::start_of_part(part, plan_.parts, vector.size());
    return vector.first(workload::start_of_part(part + 1, plan_.parts, vector.size()))
        .subspan(first);
  }

  void start_part(size_t part) {
    const std::span<double> in = part_of(input_, part);
    if (plan_.buffers == Buffers::kShared) {
      parts_[part].shared.emplace(comm_.iallreduce_shared(in));
      return;
    }
    const std::span<double> out = plan_.buffers == Buffers::kInPlace ? in : part_of(other_, part);
    parts_[part].request = comm_.iallreduce(in, out);
    sums_[part] = out;
  }

  void await_part(size_t index) {
    Part& part = parts_[index];
    if (!part.shared) return await(part.request);
    sums_[index] = part.shared_result = await(*part.shared);
  }

  Communicator& comm_;
  const ExchangePlan plan_;
  std::vector<lc_halo_send> sends_;
  std::vector<lc_halo_receive> receives_;
  std::vector<latecomer::Buffer<double>> library_buffers_;
  std::vector<std::vector<double>> private_buffers_;
  std::span<double> input_;
  std::span<double> other_;  // The output, or in place the input of the step before.
  double scalar_ = 0;
  Request halo_;
  Request small_;
  std::vector<Part> parts_;
  std::vector<std::span<const double>> sums_;  // By part.
};

class LibraryCollectives final : public Collectives {
 public:
  explicit LibraryCollectives(const workload::PlayOptions& options) : world_(Communicator::init()) {
    if (options.baseline.empty()) return;
    lc_comm* baseline = nullptr;
    latecomer::detail::check(baselines::dup(world_.get(), options.baseline, &baseline),
                             world_.get());
    baseline_.emplace(baseline);
    exact_ = is_agreed(baselines::named(options.baseline));
  }

  Rank rank() const override { return world_.rank(); }
  uint32_t size() const override { return world_.size(); }
  NodeId node() const override { return world_.node(world_.rank()); }
  bool sums_exactly() const override { return exact_; }

  std::unique_ptr<StepExchange> prepare(const ExchangePlan& plan) override {
    return std::make_unique<LibraryExchange>(baseline_ ? *baseline_ : world_, plan);
  }

  std::unique_ptr<SingleCall> prepare_call(const std::string& name, uint64_t count) override {
    return baseline_ ? nullptr : library_call(world_, name, count);
  }

  void combine(std::span<int64_t> values, Combine how) override {
    world_.allreduce(values, values, how == Combine::kSum ? LC_SUM : LC_MAX);
  }

  void flush_paths() override { lc_flush_paths(world_.get()); }

  std::vector<record::RelievedRow> relieved_nodes() const override {
    std::vector<record::RelievedRow> rows;
    for (const status::Job& job : status::find_jobs(getpid())) {
      for (const status::RelievedHost& host : job.front().relieved)
        rows.push_back({host.node, std::string(host.reason()), host.operations, host.slowdown});
    }
    return rows;
  }

  // On the lowest rank of each node, whose engine also carries the step.
  void start_victim(Duration pause) override {
    Rank lowest = 0;
    while (world_.node(lowest) != world_.node(rank())) ++lowest;
    if (auto comm = world_.split(lowest == rank() ? 0 : -1, 0))
      victim_.emplace(std::move(*comm), pause);
  }

  std::vector<Duration> finish_victim() override {
    std::vector<Duration> times = victim_ ? victim_->finish() : std::vector<Duration>();
    victim_.reset();
    return times;
  }

 private:
  Communicator world_;
  std::optional<Communicator> baseline_;
  bool exact_ = true;
  std::optional<Victim> victim_;
};

}  // namespace

std::unique_ptr<Collectives> join_through_library(const workload::PlayOptions& options) {
  return std::make_unique<LibraryCollectives>(options);
}

}  // namespace lc::bench
