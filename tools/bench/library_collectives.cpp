#include "bench/library_collectives.hpp"

#include <unistd.h>

#include "bench/victim.hpp"
#include "latecomer/baseline.h"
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
      : comm_(comm), plan_(plan), shared_(plan.buffers == Buffers::kShared) {
    for (const auto& [peer, bytes] : plan.sends) sends_.push_back(latecomer::send_to(peer, bytes));
    for (const auto& [peer, bytes] : plan.receives) {
      receives_.push_back(latecomer::receive_from(peer, bytes));
    }
    if (plan.vector_count == 0) return;
    if (shared_) {
      library_input_ = comm.allocate<double>(plan.vector_count);
    } else {
      private_input_.resize(plan.vector_count);
      private_result_.resize(plan.vector_count);
    }
  }

  std::span<double> input() override {
    return shared_ ? std::span(library_input_) : std::span(private_input_);
  }

  Sums run(double scalar) override {
    confirm();
    scalar_ = scalar;
    if (!sends_.empty()) halo_ = in_order(comm_.ihalo(sends_, receives_));
    if (plan_.has_scalar)
      small_ = in_order(comm_.iallreduce({&scalar_, 1}, std::span(&scalar_, 1)));
    // Collectives complete in order, so waiting for the last first loses nothing.
    const std::span<const double> vector = sum_vector();
    await(small_);
    await(halo_);
    return {scalar_, vector};
  }

  void confirm() override {
    if (shared_vector_) std::exchange(shared_vector_, std::nullopt)->wait();
    for (Request* request : {&vector_, &small_, &halo_}) request->wait();
  }

  void release() override { shared_result_ = {}; }

 private:
  template <typename AnyRequest>
  auto await(AnyRequest& request) const -> decltype(request.wait()) {
    return plan_.completion == workload::Completion::kLocal ? request.wait_local() : request.wait();
  }

  Request in_order(Request request) const {
    if (plan_.order == workload::Order::kBlocking) await(request);
    return request;
  }

  std::span<const double> sum_vector() {
    if (plan_.vector_count == 0) return {};
    if (shared_)
      return shared_result_ =
                 await(shared_vector_.emplace(comm_.iallreduce_shared(library_input_)));
    await(vector_ = comm_.iallreduce(private_input_, private_result_));
    return private_result_;
  }

  Communicator& comm_;
  const ExchangePlan plan_;
  const bool shared_;
  std::vector<lc_halo_send> sends_;
  std::vector<lc_halo_receive> receives_;
  latecomer::Buffer<double> library_input_;
  latecomer::SharedResult<double> shared_result_;
  std::vector<double> private_input_;
  std::vector<double> private_result_;
  double scalar_ = 0;
  // The latest step's, until it is confirmed.
  Request halo_;
  Request small_;
  Request vector_;
  std::optional<latecomer::SharedRequest<double>> shared_vector_;
};

class LibraryCollectives final : public Collectives {
 public:
  explicit LibraryCollectives(const workload::PlayOptions& options) : world_(Communicator::init()) {
    if (options.baseline.empty()) return;
    lc_comm* baseline = nullptr;
    latecomer::detail::check(
        lc_comm_dup_baseline(world_.get(), options.baseline.c_str(), &baseline), world_.get());
    baseline_.emplace(baseline);
    exact_ = options.baseline == "grid-agreed";
  }

  Rank rank() const override { return world_.rank(); }
  uint32_t size() const override { return world_.size(); }
  NodeId node() const override { return world_.node(world_.rank()); }
  bool sums_exactly() const override { return exact_; }

  std::unique_ptr<StepExchange> prepare(const ExchangePlan& plan) override {
    return std::make_unique<LibraryExchange>(baseline_ ? *baseline_ : world_, plan);
  }

  void combine(std::span<int64_t> values, Combine how) override {
    world_.allreduce(values, values, how == Combine::kSum ? LC_SUM : LC_MAX);
  }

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
