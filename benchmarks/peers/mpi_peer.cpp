// The step player over plain MPI. Errors end the job, as MPI's default handler has it.

#define OMPI_SKIP_MPICXX
#define MPICH_SKIP_MPICXX
#include <mpi.h>

#include <CLI/CLI.hpp>
#include <bit>
#include <climits>
#include <iostream>
#include <thread>

#include "bench/bench.hpp"
#include "vector_buffers.hpp"
#include "workload/plain_numbers.hpp"

namespace lc::peers {
namespace {

using namespace bench;
using namespace std::chrono_literals;

int mpi_count(size_t count) {
  if (count > INT_MAX) throw std::length_error("a buffer is too long for MPI's counts");
  return static_cast<int>(count);
}

class MpiExchange final : public StepExchange {
 public:
  MpiExchange(const ExchangePlan& plan, bool in_place)
      : plan_(plan), in_place_(in_place), vector_(plan.vector_count, in_place) {}

  std::span<double> input() override { return vector_.input(); }

  Sums run(double scalar) override {
    double scalar_sum = 0;
    start_halo();
    if (blocking()) wait_for_all();
    if (plan_.has_scalar) sum(&scalar, {&scalar_sum, 1});
    if (plan_.vector_count != 0) sum(in_place_ ? MPI_IN_PLACE : input().data(), vector_.output());
    wait_for_all();
    return {scalar_sum, vector_.finish_step()};
  }

 private:
  bool blocking() const { return plan_.order == workload::Order::kBlocking; }

  void start_halo() {
    for (int tag = 0; const auto& [peer, bytes] : plan_.receives) {
      MPI_Irecv(bytes.data(), mpi_count(bytes.size()), MPI_BYTE, peer, tag++, MPI_COMM_WORLD,
                &requests_.emplace_back());
    }
    for (int tag = 0; const auto& [peer, bytes] : plan_.sends) {
      MPI_Isend(bytes.data(), mpi_count(bytes.size()), MPI_BYTE, peer, tag++, MPI_COMM_WORLD,
                &requests_.emplace_back());
    }
  }

  void sum(const void* in, std::span<double> out) {
    if (blocking()) {
      MPI_Allreduce(in, out.data(), mpi_count(out.size()), MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
    } else {
      MPI_Iallreduce(in, out.data(), mpi_count(out.size()), MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD,
                     &requests_.emplace_back());
    }
  }

  void wait_for_all() {
    if (requests_.empty()) return;
    MPI_Waitall(mpi_count(requests_.size()), requests_.data(), MPI_STATUSES_IGNORE);
    requests_.clear();
  }

  const ExchangePlan plan_;
  const bool in_place_;
  VectorBuffers vector_;
  std::vector<MPI_Request> requests_;
};

class MpiCollectives final : public Collectives {
 public:
  explicit MpiCollectives(bool in_place) : in_place_(in_place) {
    MPI_Init(nullptr, nullptr);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank_);
    MPI_Comm_size(MPI_COMM_WORLD, &size_);
    MPI_Comm node = MPI_COMM_NULL;
    MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &node);
    MPI_Allreduce(&rank_, &first_rank_of_node_, 1, MPI_INT, MPI_MIN, node);
    MPI_Comm_free(&node);
  }

  // MPICH 4.0 over UCX's TCP transport hangs in MPI_Finalize unless all traffic has died down, and
  // on a busy machine sometimes even then.
  void leave(int exit_code, std::chrono::milliseconds time_limit) {
    MPI_Barrier(MPI_COMM_WORLD);
    std::thread([exit_code, time_limit] {
      std::this_thread::sleep_for(time_limit);
      std::_Exit(exit_code);
    }).detach();
    std::this_thread::sleep_for(100ms);
    MPI_Finalize();
  }

  Rank rank() const override { return rank_; }
  uint32_t size() const override { return size_; }
  NodeId node() const override { return first_rank_of_node_; }
  bool sums_exactly() const override { return false; }

  std::unique_ptr<StepExchange> prepare(const ExchangePlan& plan) override {
    return std::make_unique<MpiExchange>(plan, in_place_);
  }

  // Out of place and padded, because Open MPI 4.1's hierarchical allreduce crashes on large vectors
  // in place, and corrupts the heap if the last of its segments is short.
  void combine(std::span<int64_t> values, Combine how) override {
    std::vector<int64_t> own(std::bit_ceil(values.size()));
    std::vector<int64_t> all(own.size());
    std::ranges::copy(values, own.begin());
    MPI_Allreduce(own.data(), all.data(), mpi_count(own.size()), MPI_INT64_T,
                  how == Combine::kSum ? MPI_SUM : MPI_MAX, MPI_COMM_WORLD);
    std::copy_n(all.begin(), values.size(), values.begin());
  }

 private:
  const bool in_place_;
  int rank_ = 0;
  int size_ = 0;
  int first_rank_of_node_ = 0;
};

}  // namespace
}  // namespace lc::peers

int main(int argc, char** argv) {
  lc::bench::BenchOptions options;
  options.play.baseline = PEER_NAME;
  options.play.buffers = lc::workload::Buffers::kPrivate;
  // Can save MPI a copy. Measured in single runs: 3,644 us against 3,796 on Open MPI, and 3,819
  // against 4,129 on MPICH. Off because it is one of the settings that compare.py tries, and keeps
  // where it pays. Turn it on to repeat such a run. See journal/benchmark-method.md.
  bool in_place = false;
  uint32_t finalize_ms = 5000;
  CLI::App app("`latecomer bench` over MPI. Overlapped order uses its nonblocking calls.");
  lc::workload::add_step_options(app, options.play);
  lc::bench::add_bench_options(app, options);
  app.add_flag("--in-place", in_place, "Sum the vector with MPI_IN_PLACE");
  app.add_option("--finalize-ms", finalize_ms, "Exit if MPI_Finalize takes longer [5000]");
  lc::workload::read_plain_numbers(app);
  CLI11_PARSE(app, argc, argv);

  lc::peers::MpiCollectives job(in_place);
  const int code = lc::bench::run_bench(job, options, std::cout, std::cerr);
  job.leave(code, std::chrono::milliseconds(finalize_ms));
  return code;
}
