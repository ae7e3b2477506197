#include "sim/host/stalls.hpp"

#include <algorithm>

#include "base/hash.hpp"

namespace lc::sim {

Time Stalls::slot_end(const StallRate& rate, Time time) const {
  const Duration phase = Duration(mix(key_, rate.length.count()) >> 1) % rate.length;
  return time - (time + phase) % rate.length + rate.length;
}

Time Stalls::resume(Time time) const {
  for (Time before = kNever; time != before;) {
    before = time;
    for (const StallRate& rate : rates_) {
      const Time end = slot_end(rate, time);
      if (0x1p-64 * mix(key_, rate.length.count(), end.count()) < rate.share_of_time()) time = end;
    }
  }
  return time;
}

Time Stalls::next_slot(Time time) const {
  Time next = kNever;
  for (const StallRate& rate : rates_) next = std::min(next, slot_end(rate, time));
  return next;
}

Time Stalls::finish_among_stalls(Time start, Duration work) const {
  while (true) {
    start = resume(start);
    const Time next = next_slot(start);
    if (work <= next - start) return start + work;
    work -= next - start;
    start = next;
  }
}

}  // namespace lc::sim
