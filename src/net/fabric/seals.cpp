#include "net/fabric/seals.hpp"

#include <algorithm>

namespace lc::net::fabric {

Seals::Seals(const JobKey& job_key)
    : seal_key_(bytes_of(derive_key(job_key, "fabric seals"))),
      body_key_(body_key_of(job_key)),
      key_(derive_key(job_key, "fabric secrets")) {}

uint64_t Seals::secret(Use use, Direction way) const {
  const std::array<uint32_t, 3> words{static_cast<uint32_t>(use), way.from, way.to};
  const Mac mac = compute_quick_mac(key_, bytes_of(words));
  return WireReader(mac).get<uint64_t>();
}

bool Serials::is_in_run(uint64_t serial) const {
  const auto run = std::ranges::lower_bound(runs_, serial, {}, &Run::last);
  return run != runs_.end() && run->first <= serial;
}

void Serials::add_beside_gap(uint64_t serial) {
  auto run =
      runs_.insert(std::ranges::lower_bound(runs_, serial, {}, &Run::last), {serial, serial});
  if (const auto next = run + 1; next != runs_.end() && next->first == serial + 1) {
    run->last = next->last;
    runs_.erase(next);
  }
  uint64_t& before = run == runs_.begin() ? without_gap_ : std::prev(run)->last;
  if (before + 1 != serial) return;
  before = run->last;
  runs_.erase(run);
}

}  // namespace lc::net::fabric
