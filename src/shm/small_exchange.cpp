#include "shm/small_exchange.hpp"

#include <cstring>

#include "base/cache.hpp"
#include "base/check.hpp"
#include "shm/exchange.hpp"
#include "shm/mismatch.hpp"

namespace lc::shm {

using protocol::Call;
using protocol::Operation;

SmallExchange::SmallExchange(CommMemory& memory, const CommInfo& info)
    : memory_(memory),
      info_(info),
      self_(info.layout->local_index(info.rank)),
      in_use_(info.exchanges_small_values()),
      most_bytes_(memory.long_input_bytes()),
      operands_(in_use_ ? memory.local_ranks() : 0),
      result_(in_use_ ? most_bytes_ : 0) {}

std::byte* SmallExchange::input_place(Seq seq, uint32_t local_index, uint64_t bytes) const {
  Post& post = memory_.posts(seq)[local_index];
  return bytes <= post.input.size() ? post.input.data() : memory_.long_input(seq, local_index);
}

void SmallExchange::post(Seq seq, const Call& call, ByteView input, Time now, Duration stride) {
  const std::span<Post> posts = memory_.posts(seq);
  Post& own = posts[self_];
  const Seq completed = memory_.rank_state(self_).completed.load(std::memory_order_relaxed);
  if (!input.empty())
    std::memcpy(input_place(seq, self_, input.size()), input.data(), input.size());
  // A late rank asks for the others' lines while it waits for its own.
  for (const Post& other : posts) {
    if (&other != &own) __builtin_prefetch(&other);
  }
  own.stride = stride;
  own.call = call;
  own.entered = now;
  own.completed = completed;
  own.seq.store(seq);
}

// Reads them all, so that the misses overlap.
bool SmallExchange::all_entered(Seq seq) const {
  bool all = true;
  for (const Post& post : memory_.posts(seq)) all &= post.seq.load() == seq;
  return all;
}

bool SmallExchange::all_agree(Seq seq) const {
  const std::span<Post> posts = memory_.posts(seq);
  const auto agrees = [&](const Post& post) { return post.call == posts[self_].call; };
  return all_entered(seq) && std::ranges::all_of(posts, agrees);
}

std::optional<protocol::Complaint> SmallExchange::complaint(Seq seq) const {
  if (!in_use_ || !all_entered(seq)) return std::nullopt;
  if (all_agree(seq)) return find_local_mismatch(memory_, info_, seq);
  std::vector<Operation> operations;
  for (const Post& post : memory_.posts(seq)) operations.push_back({post.call});
  return mismatch_among(info_.local_ranks(), operations);
}

bool SmallExchange::decide(Seq seq) {
  if (!all_agree(seq)) return false;
  const bool is_halo = memory_.posts(seq)[self_].call.kind == protocol::Kind::kHalo;
  if (is_halo && !exchanges_are_done(memory_.slot(seq))) return false;
  if (memory_.ledger().decide_alone(self_, seq)) {
    last_decided_ = seq;
    return true;
  }
  memory_.ledger().freeze();  // Whoever began that may have been paused.
  return false;
}

ByteView SmallExchange::result(Seq seq, const Operation& operation) {
  const std::span<Post> posts = memory_.posts(seq);
  completed_by_all_ = std::ranges::min_element(posts, {}, &Post::completed)->completed;
  const std::span out = std::span(result_).first(operation.bytes());
  if (out.empty()) return out;
  if (operation.call.gathers()) {
    gather(seq, operation);
    return out;
  }
  for (uint32_t index = 0; index < posts.size(); ++index) {
    const std::byte* input = input_place(seq, index, out.size());
    operands_[index] = {sum::Form::kRaw, {input, out.size()}};
    if (out.size() > kInputBytesInFirstLine) prefetch(input, out.size() + kCacheLineBytes - 1);
  }
  LC_CHECK(sum::combine(info_.reduction(operation.call), operation.count, operands_,
                        sum::Form::kRaw, out));
  return out;
}

void SmallExchange::gather(Seq seq, const Operation& operation) {
  for (Rank rank = 0; rank < memory_.local_ranks(); ++rank) {
    const protocol::ElementRange part = operation.call.input_of(rank, memory_.local_ranks());
    if (part.count > 0)
      std::memcpy(&result_[part.first], input_place(seq, rank, part.count), part.count);
  }
}

std::optional<protocol::Arrivals> SmallExchange::own_lateness(Seq seq) const {
  const std::span<Post> posts = memory_.posts(seq);
  const Post& own = posts[self_];
  protocol::Arrivals arrivals{.last = own.entered, .stride = own.stride, .rank = self_};
  for (const Post& other : posts) {
    if (&other == &own) continue;
    const Duration lead = own.entered - other.entered;
    if (lead < Duration(0) || (lead == Duration(0) && &other > &own)) return std::nullopt;
    arrivals.after_ranks = std::min(arrivals.after_ranks, lead);
    arrivals.after_first = std::max(arrivals.after_first, lead);
  }
  return arrivals;
}

}  // namespace lc::shm
