#pragma once

// Ranks as threads, with collectives simple enough to trust and a way to spoil their results.

#include <algorithm>
#include <barrier>
#include <functional>
#include <thread>

#include "bench/collectives.hpp"
#include "support/oracle.hpp"

namespace lc::bench {

// What one rank is about to be given.
struct Delivery {
  Rank rank;
  uint64_t turn;
  double& scalar;
  std::span<double> vector;
  std::span<const HaloBlock> halo;
};

struct ThreadJob {
  uint32_t ranks = 3;
  bool exact = true;
  bool claims_exact = true;
  std::function<void(const Delivery&)> tamper = [](const Delivery&) {};

  void run(const std::function<void(Collectives&)>& program) const;
};

inline std::vector<double> plain_sum(const test::Inputs<double>& inputs) {
  std::vector<double> sum(inputs[0].size());
  for (const auto& input : inputs) std::ranges::transform(sum, input, sum.begin(), std::plus<>());
  return sum;
}

class ThreadRank final : public Collectives {
 public:
  struct Board {
    const ThreadJob& job;
    std::barrier<> barrier{job.ranks};
    std::vector<const void*> posted = std::vector<const void*>(job.ranks);
  };

  ThreadRank(Board& board, Rank rank) : board_(board), rank_(rank) {}

  Rank rank() const override { return rank_; }
  uint32_t size() const override { return board_.job.ranks; }
  NodeId node() const override { return rank_ / 2; }
  bool sums_exactly() const override { return board_.job.claims_exact; }

  std::unique_ptr<StepExchange> prepare(const ExchangePlan& plan) override {
    return std::make_unique<ThreadExchange>(*this, plan);
  }

  void combine(std::span<int64_t> values, Combine how) override {
    const std::vector<int64_t> own(values.begin(), values.end());
    with_everyones(own, [&](const auto& of) {
      for (Rank other = 0; other < size(); ++other) {
        for (size_t i = 0; other != rank_ && i < values.size(); ++i) {
          const int64_t theirs = of(other)[i];
          values[i] = how == Combine::kSum ? values[i] + theirs : std::max(values[i], theirs);
        }
      }
    });
  }

 private:
  template <typename T, typename Reader>
  void with_everyones(const T& own, const Reader& read) {
    board_.posted[rank_] = &own;
    board_.barrier.arrive_and_wait();
    read([&](Rank rank) -> const T& { return *static_cast<const T*>(board_.posted[rank]); });
    board_.barrier.arrive_and_wait();
  }

  // The 8-byte value travels as one more element of the vector.
  class ThreadExchange final : public StepExchange {
   public:
    ThreadExchange(ThreadRank& self, const ExchangePlan& plan)
        : self_(self), plan_(plan), in_(plan.vector_count + 1), out_(in_.size()) {}

    std::span<double> input() override { return {in_.data(), plan_.vector_count}; }

    Sums run(double scalar) override {
      in_.back() = scalar;
      self_.with_everyones(*this, [&](const auto& of) {
        for (size_t block = 0; const auto& [peer, bytes] : plan_.receives) {
          std::ranges::copy(of(peer).plan_.sends[block++].bytes, bytes.begin());
        }
        test::Inputs<double> inputs;
        for (Rank rank = 0; rank < self_.size(); ++rank) inputs.push_back(of(rank).in_);
        out_ = self_.board_.job.exact ? test::exact_sum(inputs) : plain_sum(inputs);
      });
      const std::span<double> vector(out_.data(), plan_.vector_count);
      self_.board_.job.tamper({self_.rank_, turn_++, out_.back(), vector, plan_.receives});
      return {out_.back(), vector};
    }

   private:
    ThreadRank& self_;
    const ExchangePlan plan_;
    std::vector<double> in_;
    std::vector<double> out_;
    uint64_t turn_ = 0;
  };

  Board& board_;
  const Rank rank_;
};

inline void ThreadJob::run(const std::function<void(Collectives&)>& program) const {
  ThreadRank::Board board{*this};
  std::vector<std::jthread> threads;
  for (Rank rank = 0; rank < ranks; ++rank) {
    threads.emplace_back([&, rank] {
      ThreadRank self(board, rank);
      program(self);
    });
  }
}

}  // namespace lc::bench
