#include "rig/wire.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <cstring>
#include <span>

#include "base/check.hpp"
#include "base/fd.hpp"
#include "rig/setup.hpp"
#include "sim/network/spare_capacity.hpp"
#include "workload/folder.hpp"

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

const sim::SpareCapacity& spare_of(uint32_t node) {
  static const sim::SpareCapacity all;
  static const auto spare = setup().workload.empty()
                                ? std::vector<sim::SpareCapacity>()
                                : sim::spare_capacities(workload::read_workload(setup().workload));
  return node < spare.size() ? spare[node] : all;
}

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
  ::prctl(PR_SET_PTRACER, PR_SET_PTRACER_ANY);  // Or Yama would keep the peers' cards out.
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

bool Wire::Link::take(int64_t tick) {
  std::atomic<uint32_t>& entry = calendar[tick % kCalendarTicks];
  const auto mark = static_cast<uint32_t>(tick);
  return entry.load(std::memory_order_relaxed) != mark && entry.exchange(mark) != mark;
}

Time Wire::book(Time start, uint32_t from, uint32_t to, uint64_t bytes) {
  const Duration length = rounded(ns_on_link(bytes));
  if (bytes < kPacketBytes) return start + length + setup().latency;
  if (Time none{0}; first_payload_.load() == none)
    first_payload_.compare_exchange_strong(none, start);
  const Time origin = first_payload_;

  std::atomic<Time>& sending_until = links_[from].sending_until;
  Time before = sending_until.load();
  Time end{};
  do {
    end = origin + spare_of(from).finish(std::max({before, start, origin}) - origin, length);
  } while (!sending_until.compare_exchange_weak(before, end));
  // Reading calendars would cost a node that is being timed more of its cache than a card does.
  if (setup().gather > Duration::zero()) return end + setup().latency;
  const Time head = std::max({before, start, origin}) + setup().latency;
  return std::max(end + setup().latency, origin + book_arrival(head - origin, to, bytes));
}

// In times since the first payload. A burst takes its share of the ticks, evenly spread.
Time Wire::book_arrival(Time arrival, uint32_t to, uint64_t bytes) {
  const double tick_ns = ns_on_link(kPacketBytes);
  auto tick = static_cast<int64_t>(arrival.count() / tick_ns);
  for (uint64_t packets = (bytes + kPacketBytes / 2) / kPacketBytes; packets > 0; ++tick) {
    const double spare = spare_of(to).share_at(rounded(tick * tick_ns));
    packets -= std::floor(spare * (tick + 1)) > std::floor(spare * tick) && links_[to].take(tick);
  }
  return rounded(tick * tick_ns);
}

}  // namespace lc::rig
