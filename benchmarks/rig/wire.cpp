#include "rig/wire.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cmath>
#include <cstring>
#include <span>

#include "base/check.hpp"
#include "base/fd.hpp"
#include "rig/setup.hpp"

namespace lc::rig {
namespace {

// As in machines/karsvik.toml.
constexpr uint64_t kPacketBytes = 4096;
constexpr uint64_t kHeaderBytes = 64;

constexpr uintptr_t kPageBytes = 4096;

double ns_on_link(uint64_t bytes) {
  return (bytes + kHeaderBytes * ceil_div(bytes, kPacketBytes)) / setup().link_bytes_per_ns;
}

Duration rounded(double ns) { return Duration(std::llround(ns)); }

}  // namespace

bool Transfer::copy_to(const Parts& place) const {
  if (!is_inline) {
    const ssize_t copied = ::process_vm_readv(source_pid, place.at.data(), place.count,
                                              source.at.data(), source.count, 0);
    LC_CHECK(copied >= 0 || errno != EPERM);
    return copied == static_cast<ssize_t>(bytes);
  }
  size_t done = 0;
  for (const iovec& part : std::span(place.at).first(place.count)) {
    const size_t length = std::min(part.iov_len, bytes - done);
    std::memcpy(part.iov_base, inlined.data() + done, length);
    done += length;
  }
  return done == bytes;
}

Wire& Wire::of_job() {
  static Wire* const wire = [] {
    const Fd file(::open(setup().wire_path.c_str(), O_RDWR | O_CLOEXEC));
    LC_CHECK(::ftruncate(file.get(), sizeof(Wire)) == 0);
    void* memory = ::mmap(nullptr, sizeof(Wire), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
    LC_CHECK(memory != MAP_FAILED);
    return static_cast<Wire*>(memory);
  }();
  return *wire;
}

EndpointId Wire::open_inbox() {
  const EndpointId id = claimed_++;
  LC_CHECK(id < kMostEndpoints && setup().node < kMostEndpoints);
  inboxes_[id].pid = ::getpid();
  inboxes_[id].node = setup().node;
  ++opened_;
  return id;
}

void Wire::map_pages(EndpointId id) {
  const auto populate = [](auto& object) {
    const auto start = reinterpret_cast<uintptr_t>(&object) & ~(kPageBytes - 1);
    ::madvise(reinterpret_cast<void*>(start), sizeof object + kPageBytes, MADV_POPULATE_WRITE);
  };
  populate(inboxes_[id]);
  populate(links_[inboxes_[id].node]);
}

int64_t Wire::Link::take_tick(int64_t earliest) {
  for (int64_t tick = earliest;; ++tick) {
    std::atomic<uint32_t>& entry = calendar[tick % kCalendarTicks];
    const auto mark = static_cast<uint32_t>(tick);
    if (entry.load(std::memory_order_relaxed) != mark && entry.exchange(mark) != mark) return tick;
  }
}

Time Wire::book(Time start, uint32_t from, uint32_t to, uint64_t bytes) {
  const Duration length = rounded(ns_on_link(bytes));
  if (bytes < kPacketBytes) return start + length + setup().latency;

  std::atomic<Time>& sending_until = links_[from].sending_until;
  Time before = sending_until.load();
  while (!sending_until.compare_exchange_weak(before, std::max(before, start) + length)) continue;
  const Time arrival = std::max(before, start) + setup().latency;
  // Reading calendars would cost the node that is being timed more of its cache than a card does.
  if (setup().gather > Duration::zero()) return arrival + length;

  const double tick_ns = ns_on_link(kPacketBytes);
  auto next = static_cast<int64_t>(arrival.count() / tick_ns);
  for (uint64_t packet = 0; packet < (bytes + kPacketBytes / 2) / kPacketBytes; ++packet)
    next = links_[to].take_tick(next) + 1;
  return std::max(arrival + length, rounded(next * tick_ns));
}

}  // namespace lc::rig
