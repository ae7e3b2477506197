#include "pauses/call.hpp"

#include <fmt/format.h>

#include <bit>
#include <cmath>
#include <utility>

#include "protocol/plan/planner.hpp"

namespace lc::pauses {

namespace {

constexpr uint64_t kOperationWords = protocol::kOperationBytes / 8;
constexpr uint64_t kWordsForASumOfTerms = 64;  // Each travels in a long form.
constexpr std::array kNeighbours{1, 1, 0, 2};  // How many ranks further on.
// A double of the same size as the others, so that a sum which takes it in still looks sound.
constexpr uint64_t kRubbish = std::bit_cast<uint64_t>(12345.0);

// Each range takes a path of its own through the library.
uint64_t draw_words(Dice& dice) {
  return dice.one_of({uint64_t{1}, dice.between(0, 32), dice.between(33, 600),
                      dice.between(600, kOperationWords), kOperationWords,
                      kOperationWords * dice.between(1, 3) + dice.between(0, 2),
                      dice.between(kOperationWords, 6 * kOperationWords)});
}

}  // namespace

Shape Shape::draw(Dice& dice, Repertoire repertoire) {
  if (repertoire == Repertoire::kFurther && dice.percent(75)) {
    const auto kind = static_cast<Kind>(dice.between(kBoundedHalo, kSumOfTerms));
    const auto data = static_cast<Data>(dice.between(kWhole, kCancelling));
    return {kind, kind == kSumOfTerms ? data : kBits, draw_words(dice)};
  }
  const bool exact = repertoire != Repertoire::kBaseline;
  const Kind kind = dice.percent(50) ? dice.one_of({kAllreduce, kShared})
                                     : static_cast<Kind>(dice.between(kAllreduce, kHalo));
  const auto data = static_cast<Data>(dice.between(kBits, exact ? kCancelling : kSparse));
  return {kind, data, draw_words(dice)};
}

Call::Call(lc_comm* comm, Shape shape, uint64_t salt, Dice& own)
    : comm_(comm),
      shape_(shape),
      salt_(salt),
      rank_(lc_comm_rank(comm)),
      size_(lc_comm_size(comm)) {
  if (is_halo())
    plan_halo();
  else if (is_of_blocks())
    plan_blocks();
  else if (shape.kind == Shape::kSumOfTerms)
    plan_terms();
  else
    plan_vector();
  place_buffers(own);
}

Call::~Call() {
  if (shared_result_ != nullptr) lc_release(comm_, shared_result_);
  if (private_buffer_.empty()) lc_free(comm_, buffer_.data());
}

uint64_t Call::word(int rank, uint64_t index) const {
  const uint64_t bits = mix(salt_ + (index << 8) + rank);
  if (shape_.data == Shape::kBits) return bits;
  double term = static_cast<int16_t>(bits);
  if (shape_.data == Shape::kSparse && bits >> 59 != 0) term = 0;
  if (shape_.data == Shape::kUneven) term *= uint64_t{1} << (bits >> 58);
  if (shape_.data == Shape::kCancelling && size_ > 2 && index % 700 == salt_ % 700)
    term = rank == 0 ? 0x1p600 : rank + 1 == size_ ? -0x1p600 : term;
  return std::bit_cast<uint64_t>(term);
}

uint64_t Call::reduced(uint64_t index) const {
  uint64_t bits = 0;
  __int128 sum = 0;
  for (int rank = 0; rank < size_; ++rank) {
    const uint64_t given = word(rank, index);
    const auto term = std::bit_cast<double>(given);
    bits ^= given;
    if (shape_.data != Shape::kBits && std::abs(term) < 0x1p100) sum += static_cast<__int128>(term);
  }
  return shape_.data == Shape::kBits ? bits : std::bit_cast<uint64_t>(static_cast<double>(sum));
}

uint64_t Call::words_from(int rank) const {
  const uint64_t block = block_words();
  switch (shape_.kind) {
    case Shape::kReduceScatter:
      return block * size_;
    case Shape::kBroadcast:
      return rank == root() ? shape_.words : 0;
    case Shape::kAllgather:
      return block;
    case Shape::kAllgatherv:
      return block * ((rank + root()) % 3);
    case Shape::kBarrier:
      return 0;
    default:
      return shape_.words;
  }
}

void Call::plan_vector() {
  for (uint64_t i = 0; i < words_from(rank_); ++i) input_.push_back(word(rank_, i));
  if (shape_.kind >= Shape::kBroadcast) {
    for (int rank = 0; rank < size_; ++rank) {
      for (uint64_t i = 0; i < words_from(rank); ++i) answer_.push_back(word(rank, i));
    }
  } else if (shape_.kind == Shape::kReduceScatter) {
    const uint64_t block = input_.size() / size_;
    for (uint64_t i = 0; i < block; ++i) answer_.push_back(reduced(rank_ * block + i));
  } else if (shape_.kind != Shape::kReduce || rank_ == root()) {
    for (uint64_t i = 0; i < input_.size(); ++i) answer_.push_back(reduced(i));
  }
}

void Call::plan_halo() {
  for (uint64_t way = 0; way < kNeighbours.size(); ++way) {
    const auto append_block = [&](int sender, std::vector<uint64_t>& words) {
      const uint64_t count = shape_.words * (mix(salt_, sender, way) % 4) / 8;
      for (uint64_t i = 0; i < count; ++i) words.push_back(word(sender, way << 32 | i));
      return 8 * count;
    };
    const int to = (rank_ + kNeighbours[way]) % size_;
    const int from = (rank_ + 2 * size_ - kNeighbours[way]) % size_;
    sends_.push_back({to, nullptr, append_block(rank_, input_)});
    receives_.push_back({from, nullptr, append_block(from, answer_)});
    // A word of room that must stay as it is, and the place for the block's length.
    if (is_bounded()) answer_.insert(answer_.end(), {kRubbish, receives_.back().bytes});
  }
}

uint64_t Call::words_between(int from, int to) const {
  if (shape_.kind != Shape::kAlltoall && (shape_.kind == Shape::kGather ? to : from) != root())
    return 0;
  return block_words() * (has_equal_blocks() ? 1 : mix(salt_, from, to) % 3);
}

void Call::plan_blocks() {
  const auto append_block = [&](int from, int to, std::vector<uint64_t>& words) {
    for (uint64_t i = 0; i < words_between(from, to); ++i)
      words.push_back(word(from, uint64_t(to) << 32 | i));
  };
  for (int other = 0; other < size_; ++other) {
    append_block(rank_, other, input_);
    append_block(other, rank_, answer_);
  }
}

// A rank's further terms cancel in pairs, between which a plain sum would lose its word.
void Call::plan_terms() {
  for (uint64_t sum = 0; sum < ceil_div(shape_.words, kWordsForASumOfTerms); ++sum) {
    const uint64_t pairs = terms_of_each_sum() / 2;
    input_.insert(input_.end(), pairs, std::bit_cast<uint64_t>(0x1p90));
    input_.push_back(word(rank_, sum));
    input_.insert(input_.end(), pairs, std::bit_cast<uint64_t>(-0x1p90));
    answer_.push_back(reduced(sum));
  }
}

void Call::place_buffers(Dice& own) {
  const size_t words = input_.size() + answer_.size() + 1;
  void* data = nullptr;
  if (own.percent(50)) {
    private_buffer_.resize(words);
    data = private_buffer_.data();
  } else if (lc_alloc(comm_, 8 * words, &data) != LC_OK) {
    throw Violation(lc_last_error());
  }
  buffer_ = {static_cast<uint64_t*>(data), words};
  reuse_buffers();

  out_ = buffer_.data();
  in_ = out_ + answer_.size();
  if (shape_.kind == Shape::kBroadcast || (!is_halo() && own.percent(40))) {
    in_ = out_;
    if (shape_.kind == Shape::kReduceScatter && own.percent(50)) out_ += rank_ * answer_.size();
    const bool gathers_all = shape_.kind == Shape::kAllgather || shape_.kind == Shape::kAllgatherv;
    for (int rank = 0; gathers_all && rank < rank_; ++rank) in_ += words_from(rank);
  }
  std::ranges::copy(input_, in_);
}

// Calls lc_NAME, or lc_iNAME if there is a request.
#define LC_ISSUE(name, ...)                                         \
  (request == nullptr ? lc_##name(comm_ __VA_OPT__(, ) __VA_ARGS__) \
                      : lc_i##name(comm_, __VA_ARGS__ __VA_OPT__(, ) request))

lc_status Call::issue(lc_request** request) {
  const lc_type type = shape_.data == Shape::kBits ? LC_UINT64 : LC_FLOAT64;
  const lc_op op = shape_.data == Shape::kBits ? LC_BIT_XOR : LC_SUM;
  std::vector<uint64_t> counts;
  switch (shape_.kind) {
    case Shape::kAllreduce:
      return LC_ISSUE(allreduce, in_, out_, shape_.words, type, op);
    case Shape::kShared:
      return LC_ISSUE(allreduce_shared, in_, &shared_result_, shape_.words, type, op);
    case Shape::kReduce:
      return LC_ISSUE(reduce, in_, out_, shape_.words, type, op, root());
    case Shape::kReduceScatter:
      return LC_ISSUE(reduce_scatter, in_, out_, answer_.size(), type, op);
    case Shape::kBroadcast:
      return LC_ISSUE(broadcast, out_, shape_.words, type, root());
    case Shape::kAllgather:
      return LC_ISSUE(allgather, in_, out_, input_.size(), type);
    case Shape::kAllgatherv:
      for (int rank = 0; rank < size_; ++rank) counts.push_back(words_from(rank));
      return LC_ISSUE(allgatherv, in_, out_, counts.data(), type);
    case Shape::kBarrier:
      return LC_ISSUE(barrier);
    case Shape::kHalo:
      return issue_halo(request);
    case Shape::kBoundedHalo:
      return issue_bounded_halo(request);
    case Shape::kSumOfTerms:
      return LC_ISSUE(sum_terms, in_, terms_of_each_sum(), out_, answer_.size(), type);
    default:
      return issue_blocks(request);
  }
}

lc_status Call::issue_blocks(lc_request** request) {
  std::vector<uint64_t> sent;
  std::vector<uint64_t> received;
  for (int other = 0; other < size_; ++other) {
    sent.push_back(words_between(rank_, other));
    received.push_back(words_between(other, rank_));
  }
  const bool equal = has_equal_blocks();
  switch (shape_.kind) {
    case Shape::kAlltoall:
      return equal ? LC_ISSUE(alltoall, in_, out_, block_words(), LC_UINT64)
                   : LC_ISSUE(alltoallv, in_, sent.data(), out_, received.data(), LC_UINT64);
    case Shape::kGather:
      return equal
                 ? LC_ISSUE(gather, in_, out_, block_words(), LC_UINT64, root())
                 : LC_ISSUE(gatherv, in_, input_.size(), out_, received.data(), LC_UINT64, root());
    default:
      return equal ? LC_ISSUE(scatter, in_, out_, block_words(), LC_UINT64, root())
                   : LC_ISSUE(scatterv, in_, sent.data(), out_, answer_.size(), LC_UINT64, root());
  }
}

lc_status Call::issue_bounded_halo(lc_request** request) {
  std::vector<lc_tagged_send> sends;
  std::vector<lc_bounded_receive> receives;
  uint64_t* in = in_;
  uint64_t* out = out_;
  for (int way = 0; way < std::ssize(kNeighbours); ++way) {
    const uint64_t room = receives_[way].bytes / 8 + 1;
    sends.push_back({sends_[way].rank, way, in, sends_[way].bytes});
    receives.push_back({receives_[way].rank, way, out, 8 * room, out + room});
    in += sends_[way].bytes / 8;
    out += room + 1;
  }
  return LC_ISSUE(halo_bounded, sends.data(), sends.size(), receives.data(), receives.size());
}

lc_status Call::issue_halo(lc_request** request) {
  const auto lay_out = [](auto& blocks, uint64_t* next) {
    for (auto& block : blocks) block.data = std::exchange(next, next + block.bytes / 8);
  };
  lay_out(sends_, in_);
  lay_out(receives_, out_);
  return LC_ISSUE(halo, sends_.data(), sends_.size(), receives_.data(), receives_.size());
}

void Call::check() const {
  const uint64_t* output =
      shape_.kind == Shape::kShared ? static_cast<const uint64_t*>(shared_result_) : out_;
  const auto [right, wrong] = std::mismatch(answer_.begin(), answer_.end(), output);
  if (right == answer_.end()) return;
  throw Violation(fmt::format(
      "word {} of {} is {:#x}, not {:#x}, in a call of kind {} with data {}, {} buffers{}",
      right - answer_.begin(), answer_.size(), *wrong, *right, +shape_.kind, +shape_.data,
      private_buffer_.empty() ? "library" : "private", in_ == out_ ? ", in place" : ""));
}

void Call::reuse_buffers() { std::ranges::fill(buffer_, kRubbish); }

}  // namespace lc::pauses
