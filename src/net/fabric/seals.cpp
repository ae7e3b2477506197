#include "net/fabric/seals.hpp"

namespace lc::net::fabric {

uint64_t Seals::of(Use use, Direction way, uint64_t number, Checksum checksum) const {
  const std::array<uint64_t, 4> words{static_cast<uint64_t>(use), uint64_t{way.from} << 32 | way.to,
                                      number, checksum};
  const Mac mac = compute_quick_mac(key_, bytes_of(words));
  return WireReader(mac).get<uint64_t>();
}

uint64_t Seals::seal_of_front(JobRank to, const Header& header, ByteView front) const {
  static_assert(offsetof(Header, front_seal) == 0);
  return of(Use::kFront, {header.from, to}, header.serial,
            checksum(front.subspan(sizeof header.front_seal)));
}

void Seals::seal(JobRank to, std::span<std::byte> front, Checksum of_body) const {
  auto header = WireReader(front).get<Header>();
  header.password = of(Use::kPassword, {header.from, to}, header.serial);
  header.body_seal = of(Use::kBody, {header.from, to}, header.serial, of_body);
  copy_bytes(bytes_of(header), front.data());
  copy_bytes(bytes_of(seal_of_front(to, header, front)), front.data());
}

std::optional<Parsed> Seals::open(JobRank to, ByteView bytes) const {
  const std::optional<Parsed> parsed = Parsed::from(bytes);
  if (!parsed) return std::nullopt;
  const ByteView front = bytes.first(bytes.size() - parsed->rest.size());
  if (parsed->header.front_seal != seal_of_front(to, parsed->header, front)) return std::nullopt;
  return parsed;
}

bool Serials::contains(uint64_t serial) const {
  if (serial <= without_gap_) return true;
  const auto later = runs_.upper_bound(serial);
  return later != runs_.begin() && serial <= std::prev(later)->second;
}

void Serials::add(uint64_t serial) {
  const auto next = runs_.extract(serial + 1);
  const uint64_t last = next ? next.mapped() : serial;
  const auto later = runs_.upper_bound(serial);
  if (serial == without_gap_ + 1) {
    without_gap_ = last;
  } else if (later != runs_.begin() && std::prev(later)->second + 1 == serial) {
    std::prev(later)->second = last;
  } else {
    runs_.emplace_hint(later, serial, last);
  }
}

}  // namespace lc::net::fabric
