// The step player over Gloo's TCP transport. The ranks find each other through Latecomer, so any
// launcher of ours will do; that communicator is gone before anything is timed.

#include <gloo/allreduce.h>
#include <gloo/allreduce_halving_doubling.h>
#include <gloo/allreduce_ring_chunked.h>
#include <gloo/rendezvous/context.h>
#include <gloo/transport/tcp/device.h>
#include <gloo/types.h>

#include <CLI/CLI.hpp>
#include <deque>
#include <iostream>
#include <map>

#include "bench/bench.hpp"
#include "latecomer/latecomer.hpp"
#include "vector_buffers.hpp"
#include "workload/plain_numbers.hpp"

namespace lc::peers {
namespace {

using namespace bench;
using Context = std::shared_ptr<gloo::Context>;

// Every rank sets as many keys as any other before it gets one, so a set can be an allgather.
class AllgatherStore final : public gloo::rendezvous::Store {
 public:
  explicit AllgatherStore(latecomer::Communicator& world) : world_(world) {}

  void set(const std::string& key, const std::vector<char>& data) override {
    const auto keys = gather({key.begin(), key.end()});
    const auto values = gather(data);
    for (size_t rank = 0; rank < keys.size(); ++rank) entries_[keys[rank]] = values[rank];
  }
  std::vector<char> get(const std::string& key) override {
    return entries_.at({key.begin(), key.end()});
  }
  using Store::wait;
  void wait(const std::vector<std::string>& /*keys*/) override {}

 private:
  std::vector<std::vector<char>> gather(std::vector<char> own) {
    const size_t own_length = own.size();
    std::vector<size_t> lengths(world_.size());
    world_.allgather({&own_length, 1}, lengths);
    own.resize(std::ranges::max(lengths));
    std::vector<char> padded(own.size() * lengths.size());
    world_.allgather(own, padded);
    std::vector<std::vector<char>> all;
    for (auto start = padded.begin(); const size_t length : lengths) {
      all.emplace_back(start, start + length);
      start += own.size();
    }
    return all;
  }

  latecomer::Communicator& world_;
  std::map<std::vector<char>, std::vector<char>> entries_;
};

using Reduce = void (*)(void*, const void*, const void*, size_t);

template <typename T>
void allreduce_in_place(const Context& context, std::span<T> values, Reduce reduce,
                        gloo::AllreduceOptions::Algorithm algorithm) {
  gloo::AllreduceOptions options(context);
  options.setOutput(values.data(), values.size());
  options.setReduceFunction(reduce);
  options.setAlgorithm(algorithm);
  gloo::allreduce(options);
}

// Sums one buffer in place each time that it is called. Gloo has two generations of algorithms:
// objects that are bound to a buffer, and the function that PyTorch uses.
std::function<void()> make_sum(const Context& context, const std::string& algorithm,
                               std::span<double> values) {
  if (values.empty()) return [] {};
  const auto bound = [](auto object) { return [object] { object->run(); }; };
  const std::vector<double*> buffers = {values.data()};
  if (algorithm == "halving-doubling") {
    return bound(
        std::make_shared<gloo::AllreduceHalvingDoubling<double>>(context, buffers, values.size()));
  }
  if (algorithm == "ring-chunked") {
    return bound(
        std::make_shared<gloo::AllreduceRingChunked<double>>(context, buffers, values.size()));
  }
  using Algorithm = gloo::AllreduceOptions::Algorithm;
  const Algorithm choice = algorithm == "ring" ? Algorithm::RING : Algorithm::BCUBE;
  return [=] { allreduce_in_place(context, values, gloo::sum<double>, choice); };
}

// Gloo aborts if a notification reaches an algorithm object that is gone, so these outlive the
// exchange that they were made for.
struct BoundSums {
  BoundSums(const Context& context, const std::string& algorithm, size_t count)
      : vector(count, /*in_place=*/true),
        sum_scalar(make_sum(context, algorithm, {&scalar, 1})),
        sum_vector{make_sum(context, algorithm, vector.buffer(0)),
                   make_sum(context, algorithm, vector.buffer(1))} {}

  double scalar = 0;
  VectorBuffers vector;
  std::function<void()> sum_scalar;
  std::array<std::function<void()>, 2> sum_vector;
};

// Gloo's allreduces always block, so overlapped order can only keep the halo in flight.
class GlooExchange final : public StepExchange {
 public:
  GlooExchange(const Context& context, const ExchangePlan& plan, BoundSums& sums)
      : plan_(plan), rank_(context->rank), sums_(sums) {
    const auto wrap = [&](const HaloBlock& block) {
      return context->createUnboundBuffer(block.bytes.data(), block.bytes.size());
    };
    for (const HaloBlock& block : plan.sends) sends_.push_back(wrap(block));
    for (const HaloBlock& block : plan.receives) receives_.push_back(wrap(block));
  }

  std::span<double> input() override { return sums_.vector.input(); }

  Sums run(double scalar) override {
    const bool blocking = plan_.order == workload::Order::kBlocking;
    start_halo();
    if (blocking) finish_halo();
    sums_.scalar = scalar;
    if (plan_.has_scalar) sums_.sum_scalar();
    sums_.sum_vector[sums_.vector.turn()]();
    if (!blocking) finish_halo();
    return {sums_.scalar, sums_.vector.finish_step()};
  }

 private:
  // Gloo cannot send to oneself. On a grid, whoever does so also receives from itself.
  bool is_local(size_t block) const { return plan_.sends[block].peer == rank_; }

  void start_halo() {
    constexpr uint8_t kPrefixUnusedByGloo = 0x80;
    for (size_t block = 0; block < sends_.size(); ++block) {
      if (is_local(block)) {
        std::ranges::copy(plan_.sends[block].bytes, plan_.receives[block].bytes.begin());
        continue;
      }
      const auto slot = gloo::Slot::build(kPrefixUnusedByGloo, block);
      receives_[block]->recv(plan_.receives[block].peer, slot);
      sends_[block]->send(plan_.sends[block].peer, slot);
    }
  }

  void finish_halo() {
    for (size_t block = 0; block < sends_.size(); ++block) {
      if (is_local(block)) continue;
      receives_[block]->waitRecv();
      sends_[block]->waitSend();
    }
  }

  const ExchangePlan plan_;
  const Rank rank_;
  BoundSums& sums_;
  std::vector<std::unique_ptr<gloo::transport::UnboundBuffer>> sends_;
  std::vector<std::unique_ptr<gloo::transport::UnboundBuffer>> receives_;
};

class GlooCollectives final : public Collectives {
 public:
  GlooCollectives(std::string algorithm, const std::string& interface)
      : algorithm_(std::move(algorithm)) {
    auto world = latecomer::Communicator::init();
    node_ = world.node(world.rank());
    gloo::transport::tcp::attr where{};
    where.iface = interface;
    where.ai_family = AF_INET;
    auto device = gloo::transport::tcp::CreateDevice(where);
    auto context = std::make_shared<gloo::rendezvous::Context>(world.rank(), world.size());
    context->setTimeout(std::chrono::minutes(5));
    AllgatherStore store(world);
    context->connectFullMesh(store, device);
    context_ = context;
  }

  Rank rank() const override { return context_->rank; }
  uint32_t size() const override { return context_->size; }
  NodeId node() const override { return node_; }
  bool sums_exactly() const override { return false; }

  std::unique_ptr<StepExchange> prepare(const ExchangePlan& plan) override {
    return std::make_unique<GlooExchange>(
        context_, plan, sums_.emplace_back(context_, algorithm_, plan.vector_count));
  }

  // Not the ring, whose two hops for each rank would take minutes in all on 1,000 machines.
  void combine(std::span<int64_t> values, Combine how) override {
    const Reduce sum = gloo::sum<int64_t>;
    const Reduce max = gloo::max<int64_t>;
    allreduce_in_place(context_, values, how == Combine::kSum ? sum : max,
                       gloo::AllreduceOptions::Algorithm::BCUBE);
  }

 private:
  const std::string algorithm_;
  NodeId node_ = 0;
  Context context_;
  std::deque<BoundSums> sums_;
};

}  // namespace
}  // namespace lc::peers

int main(int argc, char** argv) {
  lc::bench::BenchOptions options;
  options.play.baseline = PEER_NAME;
  options.play.buffers = lc::workload::Buffers::kPrivate;
  std::string algorithm = "halving-doubling";
  std::string interface = "lo";
  CLI::App app("`latecomer bench` over Gloo. Start it with `latecomer run`.");
  lc::workload::add_step_options(app, options.play);
  lc::bench::add_bench_options(app, options);
  app.add_option("--algorithm", algorithm, "[halving-doubling]")
      ->check(CLI::IsMember({"halving-doubling", "ring-chunked", "ring", "bcube"}));
  app.add_option("--interface", interface, "The network interface to use [lo]");
  lc::workload::read_plain_numbers(app);
  CLI11_PARSE(app, argc, argv);

  lc::peers::GlooCollectives job(algorithm, interface);
  return lc::bench::run_bench(job, options, std::cout, std::cerr);
}
