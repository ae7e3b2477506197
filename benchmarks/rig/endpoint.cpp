#include "rig/endpoint.hpp"

#include <cstring>
#include <utility>

#include "base/clock.hpp"
#include "rig/setup.hpp"

namespace lc::rig {
namespace {

using enum Transfer::Kind;

std::optional<uint64_t> claim_place(Inbox& inbox) {
  uint64_t number = inbox.started.load();
  do {
    if (number - inbox.forgotten.load() >= Inbox::kTransfers) return std::nullopt;
  } while (!inbox.started.compare_exchange_weak(number, number + 1));
  return number;
}

void describe(const Request& request, Transfer& transfer) {
  transfer.kind = request.kind;
  transfer.has_data = request.data.has_value();
  transfer.data = request.data.value_or(0);
  transfer.bytes = request.local.bytes();
  transfer.context = request.context;
  transfer.is_inline = request.kind != kRead && transfer.bytes <= kInlineBytes;
  if (request.kind != kSend)
    transfer.target = request.kind == kRead ? request.local : request.remote;
  if (!transfer.is_inline) {
    transfer.source = request.kind == kRead ? request.remote : request.local;
    transfer.source_file = request.local_file;
    return;
  }
  std::byte* next = transfer.inlined.data();
  for (const iovec& part : std::span(request.local.at).first(request.local.count))
    next = static_cast<std::byte*>(::mempcpy(next, part.iov_base, part.iov_len));
}

}  // namespace

bool Endpoint::start(const Request& request) {
  const bool reads = request.kind == kRead;
  Inbox& peer = wire_.inbox(request.peer);
  Inbox& inbox = reads ? inbox_ : peer;
  const std::optional<uint64_t> number = claim_place(inbox);
  if (!number) return false;

  Transfer& transfer = inbox.at(*number);
  describe(request, transfer);
  transfer.source_pid = reads ? peer.pid : inbox_.pid;
  transfer.due = book(request, transfer.bytes);
  if (request.completes && !reads) {
    // The receiver's endpoint copies a long send, and its card anything else.
    const bool copied_late = request.kind == kSend && !transfer.is_inline;
    const uint64_t flags = request.kind == kSend ? FI_MSG | FI_SEND : FI_RMA | FI_WRITE;
    departures_.push_back({transfer.due + setup().latency,
                           copied_late ? &inbox.forgotten : &inbox.carried,
                           *number,
                           {.op_context = request.context, .flags = flags}});
  }
  transfer.number_after.store(*number + 1, std::memory_order_release);
  return true;
}

Time Endpoint::book(const Request& request, uint64_t bytes) {
  const uint32_t peer_node = wire_.inbox(request.peer).node;
  const Time now = monotonic_now();
  if (request.kind == kRead)
    return wire_.book(now + setup().latency, peer_node, inbox_.node, bytes);
  if (last_due_.size() <= request.peer) last_due_.resize(request.peer + 1);
  Time& last = last_due_[request.peer];
  return last = std::max(last, wire_.book(now, inbox_.node, peer_node, bytes));
}

size_t Endpoint::poll(std::span<Completion> completions) {
  if (polls_++ == 0) wire_.map_pages(id_);
  card_.poll();
  for (; inbox_.holds(seen_); ++seen_) arrivals_.emplace(inbox_.at(seen_).due, seen_);
  size_t count = 0;
  if (!arrivals_.empty() || !departures_.empty()) {
    const Time now = monotonic_now();
    count = setup().gather > Duration::zero() ? poll_gathered(now, completions)
                                              : poll_due(now, completions);
  }
  const uint64_t before = forgotten_;
  while (delivered_[forgotten_ % Inbox::kTransfers] && forgotten_ < inbox_.carried.load())
    delivered_.reset(forgotten_++ % Inbox::kTransfers);
  if (forgotten_ != before) inbox_.forgotten.store(forgotten_, std::memory_order_release);
  return count;
}

// In slow motion a message would find the caches as a long idle time had left them. So completions
// are gathered, and then shown back to back as on a busy link. Turns get different numbers of them,
// or a turn's own cost could not be told from theirs.
size_t Endpoint::poll_gathered(Time now, std::span<Completion> completions) {
  constexpr size_t kMostAtOnce = 4;
  if (!showing_ && now < gathered_until_ + setup().gather) return 0;
  if (!std::exchange(showing_, true)) gathered_until_ = now;
  const size_t most = std::min(completions.size(), 1 + random_() % kMostAtOnce);
  const size_t count = poll_due(gathered_until_, completions.first(most));
  showing_ = count > 0;
  return count;
}

// Arrivals and departures take turns at going first.
size_t Endpoint::poll_due(Time now, std::span<Completion> completions) {
  size_t count = polls_ % 2 == 0 ? poll_departures(now, completions) : 0;
  count += poll_arrivals(now, completions.subspan(count));
  return count + poll_departures(now, completions.subspan(count));
}

size_t Endpoint::poll_arrivals(Time now, std::span<Completion> completions) {
  size_t count = 0;
  while (count < completions.size() && !arrivals_.empty() && arrivals_.top().first <= now) {
    const uint64_t number = arrivals_.top().second;
    const Transfer& transfer = inbox_.at(number);
    if (transfer.kind == kSend ? receives_.empty() : inbox_.carried.load() <= number) break;
    if (const auto completion = deliver(transfer)) completions[count++] = *completion;
    arrivals_.pop();
    delivered_.set(number % Inbox::kTransfers);
  }
  return count;
}

std::optional<Endpoint::Completion> Endpoint::deliver(const Transfer& transfer) {
  const uint64_t data_flag = transfer.has_data ? FI_REMOTE_CQ_DATA : 0;
  if (transfer.kind == kRead) return Completion{transfer.context, FI_RMA | FI_READ};
  if (transfer.kind == kWrite) {
    if (!transfer.has_data) return std::nullopt;
    return Completion{nullptr, FI_RMA | FI_REMOTE_WRITE | data_flag, transfer.bytes, nullptr,
                      transfer.data};
  }
  const Receive receive = receives_.front();
  Parts place;
  place.add(receive.buffer.data(), receive.buffer.size());
  if (!transfer.copy_to(place)) return std::nullopt;
  receives_.pop_front();
  return Completion{receive.context, FI_MSG | FI_RECV | data_flag, transfer.bytes,
                    receive.buffer.data(), transfer.data};
}

size_t Endpoint::poll_departures(Time now, std::span<Completion> completions) {
  size_t count = 0;
  std::erase_if(departures_, [&](const Departure& departure) {
    if (count == completions.size() || departure.due > now) return false;
    if (departure.counter->load() <= departure.number) return false;
    completions[count++] = departure.completion;
    return true;
  });
  return count;
}

}  // namespace lc::rig
