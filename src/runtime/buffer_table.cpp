// Ranges are sorted by the width of their length in bits, and then by address. Of each width, only
// those that start less than 2^width bytes before some memory can reach it. So a search takes a few
// steps, even among very many requests or halo blocks. Equal ranges are counted, not repeated.

#include "runtime/buffer_table.hpp"

#include <pthread.h>

#include <bit>
#include <map>
#include <mutex>

namespace lc::runtime::buffer_table {

namespace {

enum class Access : uint8_t { kRead, kWrite };

struct Range {
  uint64_t width;
  uintptr_t first = 0;
  uintptr_t end = 0;
  uintptr_t comm = 0;
  Access access = Access::kRead;

  auto operator<=>(const Range&) const = default;
};

Range range_of(ByteView bytes, const Communicator* comm, Access access = Access::kRead) {
  const auto first = reinterpret_cast<uintptr_t>(bytes.data());
  return {static_cast<uint64_t>(std::bit_width(bytes.size())), first, first + bytes.size(),
          reinterpret_cast<uintptr_t>(comm), access};
}

struct Users {
  uint64_t count = 0;
  uint64_t latest_call = 0;
};

struct Table {
  std::mutex mutex;
  std::map<Range, Users> counts;
  // So that a steady step allocates nothing. The pools of libstdc++ can crash when memory runs out.
  std::multimap<Range, Users> spare_nodes;
  std::atomic<bool> empty = true;

  Users& users_of(const Range& range) {
    if (spare_nodes.empty() || counts.contains(range)) return counts[range];
    auto node = spare_nodes.extract(spare_nodes.begin());
    node.key() = range;
    node.mapped() = {};
    return counts.insert(std::move(node)).position->second;
  }

  template <typename Visit>
  void for_each_overlap(const Range& wanted, Visit visit) const {
    for (auto next = counts.begin(); next != counts.end();) {
      const uint64_t width = next->first.width;
      const uintptr_t from = wanted.first - std::min(wanted.first, uintptr_t{1} << width);
      for (next = counts.lower_bound({width, from});
           next != counts.end() && next->first < Range{width, wanted.end}; ++next) {
        if (next->first.end > wanted.first) visit(next->first, next->second);
      }
      next = counts.lower_bound({width + 1});
    }
  }

  void find_uses(const Range& wanted, Uses& uses) const {
    for_each_overlap(wanted, [&](const Range& range, Users users) {
      Use& use = range.comm == wanted.comm ? uses.own : uses.others;
      use.readers += range.access == Access::kRead ? users.count : 0;
      use.written |= range.access == Access::kWrite;
    });
  }
};

// Never destroyed, because a program may make calls as it exits. A child starts a new one, since
// another thread may have been changing its parent's.
Table& table() {
  static Table* const instance = [] {
    static std::atomic<Table*> made;
    auto fresh = std::make_unique<Table>();
    made = fresh.get();
    if (::pthread_atfork(nullptr, nullptr, [] { std::construct_at(made.load()); }) != 0)
      throw std::bad_alloc();
    return fresh.release();
  }();
  return *instance;
}

template <typename Visit>
void for_each_buffer(const Request& request, Access access, Visit visit) {
  const auto unless_empty = [&](const void* data, uint64_t bytes) {
    if (bytes > 0) visit(ByteView(static_cast<const std::byte*>(data), bytes));
  };
  if (access == Access::kRead) {
    unless_empty(request.in, request.input().size());
    for (const lc_tagged_send& send : request.sends) unless_empty(send.data, send.bytes);
  } else {
    unless_empty(request.out, request.out_bytes);
    for (const lc_tagged_receive& block : request.receives) unless_empty(block.data, block.bytes);
    for (const uint64_t* length : request.received_bytes) unless_empty(length, sizeof *length);
    for (const uint64_t* length : request.skipped_bytes) unless_empty(length, sizeof *length);
  }
}

Uses uses_of(const Request& request, Access access, const Communicator* comm) {
  Table& all = table();
  Uses uses;
  if (all.empty) return uses;
  const std::lock_guard lock(all.mutex);
  for_each_buffer(request, access,
                  [&](ByteView bytes) { all.find_uses(range_of(bytes, comm), uses); });
  return uses;
}

void add(const Request& request, Access access, size_t& listed) {
  Table& all = table();
  const std::lock_guard lock(all.mutex);
  for_each_buffer(request, access, [&](ByteView bytes) {
    Users& users = all.users_of(range_of(bytes, request.comm, access));
    users = {users.count + 1, request.number};
    ++listed;
    all.empty.store(false, std::memory_order_relaxed);
  });
}

void remove(const Request& request, Access access, size_t& listed) {
  if (listed == 0) return;
  Table& all = table();
  const std::lock_guard lock(all.mutex);
  for_each_buffer(request, access, [&](ByteView bytes) {
    if (listed == 0) return;
    const auto entry = all.counts.find(range_of(bytes, request.comm, access));
    if (--entry->second.count == 0) all.spare_nodes.insert(all.counts.extract(entry));
    --listed;
  });
  all.empty.store(all.counts.empty(), std::memory_order_release);
}

}  // namespace

Uses uses_of(ByteView bytes, const Communicator* comm, Uses uses) {
  Table& all = table();
  if (all.empty || bytes.empty()) return uses;
  const std::lock_guard lock(all.mutex);
  all.find_uses(range_of(bytes, comm), uses);
  return uses;
}

Uses uses_of_inputs(const Request& request, const Communicator* comm) {
  return uses_of(request, Access::kRead, comm);
}

Uses uses_of_outputs(const Request& request, const Communicator* comm) {
  return uses_of(request, Access::kWrite, comm);
}

std::map<uint64_t, uint64_t> last_writers(ByteView bytes, const Communicator* comm) {
  Table& all = table();
  const Range wanted = range_of(bytes, comm);
  std::map<uint64_t, uint64_t> writers{{bytes.size(), 0}};
  const auto cut_at = [&](uintptr_t address) {
    const uint64_t end = std::clamp(address, wanted.first, wanted.end) - wanted.first;
    return writers.emplace(end, writers.lower_bound(end)->second).first;
  };
  const std::lock_guard lock(all.mutex);
  all.for_each_overlap(wanted, [&](const Range& range, Users users) {
    if (range.comm != wanted.comm || range.access != Access::kWrite) return;
    const auto before = cut_at(range.first);
    for (auto part = cut_at(range.end); part != before; --part)
      part->second = std::max(part->second, users.latest_call);
  });
  return writers;
}

void add_inputs(Request& request) { add(request, Access::kRead, request.listed_inputs); }
void add_outputs(Request& request) { add(request, Access::kWrite, request.listed_outputs); }

void remove_inputs(Request& request) noexcept {
  remove(request, Access::kRead, request.listed_inputs);
}

void remove_outputs(Request& request) noexcept {
  remove(request, Access::kWrite, request.listed_outputs);
}

}  // namespace lc::runtime::buffer_table
