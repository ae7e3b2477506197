#include "bench/library_call.hpp"

#include <algorithm>
#include <functional>
#include <numeric>

#include "base/check.hpp"

namespace lc::bench {
namespace {

// What it has for several ranks, a rank gives as one block.
constexpr int kAll = -1;

class LibraryCall final : public SingleCall {
 public:
  LibraryCall(latecomer::Communicator& comm, std::string name, uint64_t count)
      : comm_(comm), name_(std::move(name)), count_(count) {}

  void fill(uint32_t step) override {
    step_ = step;
    root_ = step % size_;
    in_.clear();
    answer_.clear();
    call_ = {};
    plan_reduction();
    plan_copy();
    plan_blocks();
    plan_halo();
    plan_checkpoint();
    LC_CHECK(call_ != nullptr);
    out_.assign(answer_.size(), -1);
    if (name_ == "broadcast" && rank_ == root_) out_ = answer_;
  }

  void run() override { call_(); }

  int64_t count_wrong() override {
    if (name_ == "save") std::ignore = comm_.restore();
    if (name_ == "save" || name_ == "restore") {
      for (const lc_part& part : comm_.restored().parts) {
        const std::span values = latecomer::elements_of<double>(part);
        out_.assign(values.begin(), values.end());
      }
    }
    if (out_.size() != answer_.size()) return 1;
    return std::inner_product(out_.begin(), out_.end(), answer_.begin(), int64_t{0}, std::plus(),
                              std::not_equal_to());
  }

 private:
  double value(int from, int to, uint64_t index) const {
    return static_cast<double>((index * 7 + step_ + from * 31L + (to + 1) * 1009L) % 65521);
  }

  // Where the call takes unequal blocks, they have from half to all of the count.
  uint64_t append(std::vector<double>& values, int from, int to) const {
    const bool is_uneven = name_.ends_with('v') || name_ == "halo_bounded";
    const uint64_t count = count_ - (is_uneven ? count_ * ((step_ + from + to + 1) % 3) / 4 : 0);
    for (uint64_t i = 0; i < count; ++i) values.push_back(value(from, to, i));
    return count;
  }

  std::vector<double> sums_for(int to) const {
    std::vector<double> sums(count_);
    for (int from = 0; from < size_; ++from) {
      for (uint64_t i = 0; i < count_; ++i) sums[i] += value(from, to, i);
    }
    return sums;
  }

  void plan_reduction() {
    if (name_ == "reduce") {
      append(in_, rank_, kAll);
      if (rank_ == root_) answer_ = sums_for(kAll);
      call_ = [this] {
        check(lc_reduce(comm_.get(), in_.data(), out_.data(), count_, LC_FLOAT64, LC_SUM, root_));
      };
    } else if (name_ == "reduce_scatter") {
      for (int to = 0; to < size_; ++to) append(in_, rank_, to);
      answer_ = sums_for(rank_);
      call_ = [this] { comm_.reduce_scatter(in_, out_); };
    } else if (name_ == "sum_terms") {
      append(in_, rank_, kAll);
      const std::vector<double> sums = sums_for(kAll);
      answer_ = {std::reduce(sums.begin(), sums.end())};
      call_ = [this] { out_[0] = comm_.sum_terms(in_); };
    }
  }

  void plan_copy() {
    if (name_ == "barrier") {
      call_ = [this] { comm_.barrier(); };
    } else if (name_ == "broadcast") {
      append(answer_, root_, kAll);
      call_ = [this] { comm_.broadcast(out_, root_); };
    } else if (name_.starts_with("allgather")) {
      append(in_, rank_, kAll);
      for (int from = 0; from < size_; ++from) received_[from] = append(answer_, from, kAll);
      call_ = [this] {
        name_ == "allgather" ? comm_.allgather(in_, out_) : comm_.allgatherv(in_, out_, received_);
      };
    }
  }

  void plan_blocks() {
    const bool gathers = name_.starts_with("gather");
    const bool scatters = name_.starts_with("scatter");
    if (!gathers && !scatters && !name_.starts_with("alltoall")) return;
    const auto has_block = [&](int from, int to) {
      return (!gathers || to == root_) && (!scatters || from == root_);
    };
    for (int peer = 0; peer < size_; ++peer) {
      sent_[peer] = has_block(rank_, peer) ? append(in_, rank_, peer) : 0;
      received_[peer] = has_block(peer, rank_) ? append(answer_, peer, rank_) : 0;
    }
    if (name_ == "alltoall") call_ = [this] { comm_.alltoall(in_, out_); };
    if (name_ == "alltoallv") call_ = [this] { comm_.alltoallv(in_, sent_, out_, received_); };
    if (name_ == "gather") call_ = [this] { comm_.gather(in_, out_, root_); };
    if (name_ == "gatherv") call_ = [this] { comm_.gatherv(in_, out_, received_, root_); };
    if (name_ == "scatter") call_ = [this] { comm_.scatter(in_, out_, root_); };
    if (name_ == "scatterv") call_ = [this] { comm_.scatterv(in_, sent_, out_, root_); };
  }

  // A shift along the ring of ranks.
  void plan_halo() {
    if (!name_.starts_with("halo")) return;
    const int to = (rank_ + 1) % size_;
    const int from = (rank_ + size_ - 1) % size_;
    append(in_, rank_, to);
    const uint64_t count = append(answer_, from, rank_);
    answer_.resize(count_, -1);
    call_ = [=, this, is_bounded = name_ != "halo"] {
      const std::array sends{latecomer::send_to(to, 0, in_)};
      if (!is_bounded)
        return comm_.halo_tagged(sends, std::array{latecomer::receive_from(from, 0, out_)});
      uint64_t bytes = 0;
      comm_.halo_bounded(sends, std::array{latecomer::receive_from(from, 0, out_, bytes)});
      if (bytes != count * sizeof(double)) out_.clear();
    };
  }

  void plan_checkpoint() {
    if (name_ != "save" && name_ != "restore") return;
    append(answer_, rank_, kAll);
    if (name_ == "save") call_ = [this] { comm_.save(answer_); };
    if (name_ == "save") return;
    comm_.save(answer_);
    call_ = [this] { std::ignore = comm_.restore(); };
  }

  void check(lc_status status) const { latecomer::detail::check(status, comm_.get()); }

  latecomer::Communicator& comm_;
  const std::string name_;
  const uint64_t count_;
  const int rank_ = comm_.rank();
  const int size_ = comm_.size();

  uint32_t step_ = 0;
  int root_ = 0;
  std::vector<double> in_;
  std::vector<double> out_;
  std::vector<double> answer_;
  std::vector<uint64_t> sent_ = std::vector<uint64_t>(size_);
  std::vector<uint64_t> received_ = sent_;
  std::function<void()> call_;
};

}  // namespace

std::unique_ptr<SingleCall> library_call(latecomer::Communicator& comm, const std::string& name,
                                         uint64_t count) {
  return std::make_unique<LibraryCall>(comm, name, count);
}

}  // namespace lc::bench
