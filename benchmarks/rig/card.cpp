#include "rig/card.hpp"

#include <sched.h>

#include <fstream>

#include "base/cache.hpp"
#include "base/check.hpp"
#include "base/clock.hpp"
#include "rig/setup.hpp"

namespace lc::rig {

Card::~Card() {
  threads_.clear();
  if (payloads_ > 0 && !setup().late_path.empty())
    std::ofstream(setup().late_path, std::ios::app) << 1.0 * late_payloads_ / payloads_ << '\n';
}

void Card::poll() {
  if (!threads_.empty()) return;
  const std::span<const int> all = setup().card_cores;
  const size_t each = setup().in_slow_motion() ? all.size() : 1;
  for (size_t first = 0; first < all.size(); first += each) {
    threads_.emplace_back([this, cores = all.subspan(first, each)](const std::stop_token& stop) {
      run(cores, stop);
    });
  }
  while (threads_.empty() && carry_next()) continue;
}

bool Card::carry_next() {
  uint64_t number = inbox_.taken.load();
  if (!inbox_.holds(number)) return false;
  if (!inbox_.taken.compare_exchange_strong(number, number + 1)) return true;
  const Transfer& transfer = inbox_.at(number);
  if (transfer.kind != Transfer::Kind::kSend) carry(transfer);
  while (inbox_.carried.load() != number) relax();
  inbox_.carried.store(number + 1, std::memory_order_release);
  return true;
}

// As a card's writes do, the body goes to memory and into no core's cache.
void Card::carry(const Transfer& transfer) {
  if (transfer.is_inline || !transfer.source_file || transfer.target.count != 1) {
    transfer.copy_to(transfer.target);
    return;
  }
  const iovec body = transfer.source.at[0];
  const iovec place = transfer.target.at[0];
  auto* const to = static_cast<std::byte*>(place.iov_base);
  copy_lines(to,
             files_.view(transfer.source_pid, transfer.source_file, body.iov_base, body.iov_len),
             CachePath::kToMemory);
  if (const iovec rest{to + body.iov_len, place.iov_len - body.iov_len}; rest.iov_len > 0) {
    ::process_vm_readv(transfer.source_pid, &rest, 1, &transfer.source.at[1],
                       transfer.source.count - 1, 0);
  }
  constexpr Duration kNoticeablyLate = std::chrono::microseconds(20);
  ++payloads_;
  late_payloads_ += monotonic_now() > transfer.due + kNoticeablyLate;
}

void Card::run(std::span<const int> cores, const std::stop_token& stop) {
  cpu_set_t set{};
  for (const int core : cores) CPU_SET(core, &set);
  LC_CHECK(::sched_setaffinity(0, sizeof set, &set) == 0);
  ::pthread_setname_np(::pthread_self(), "rig-card");
  while (!stop.stop_requested()) {
    if (carry_next()) continue;
    // In slow motion a card has time to spare. Else it may share its core with that of the slots.
    setup().in_slow_motion() ? std::this_thread::sleep_for(std::chrono::microseconds(50))
                             : std::this_thread::yield();
  }
}

}  // namespace lc::rig
