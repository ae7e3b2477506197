#include "script/parcel.hpp"

#include <cstring>

#include "protocol/schedule/halo_exchange.hpp"

namespace lc::script {

std::optional<Parcel> Parcel::read(ByteView bytes) {
  Parcel parcel;
  if (bytes.empty()) return parcel;
  if (bytes.size() < sizeof(ParcelCounts)) return std::nullopt;
  parcel.bytes_ = bytes;
  std::memcpy(&parcel.counts_, bytes.data(), sizeof(ParcelCounts));
  uint64_t end = offset_of_listed(uint64_t{parcel.counts_.sends} + parcel.counts_.wants);
  if (end > bytes.size()) return std::nullopt;
  for (uint32_t index = 0; index < parcel.counts_.sends; ++index) {
    if (parcel.send(index).bytes > bytes.size()) return std::nullopt;
    end += padded_bytes(parcel.send(index).bytes);
  }
  return end == bytes.size() ? std::optional(parcel) : std::nullopt;
}

ListedBlock Parcel::listed(uint64_t index) const {
  ListedBlock block;
  std::memcpy(&block, &bytes_[offset_of_listed(index)], sizeof block);
  return block;
}

std::optional<protocol::Complaint> find_mismatch(Rank from, const Parcel& sent, Rank to,
                                                 const Parcel& wanted) {
  const uint32_t sends = sent.counts().sends;
  const uint32_t wants = wanted.counts().wants;
  for (uint32_t index = 0; index < std::max(sends, wants); ++index) {
    const std::optional send = index < sends ? std::optional(sent.send(index)) : std::nullopt;
    const std::optional want = index < wants ? std::optional(wanted.want(index)) : std::nullopt;
    if (!want || (send && send->ordinal < want->ordinal))
      return protocol::halo_mismatch({from, to, send->ordinal}, send->bytes, std::nullopt);
    if (!send || want->ordinal < send->ordinal)
      return protocol::halo_mismatch({from, to, want->ordinal}, std::nullopt, want->bytes);
    if (want->at_most != 0 ? send->bytes > want->bytes : send->bytes != want->bytes)
      return protocol::halo_mismatch({from, to, send->ordinal}, send->bytes, want->bytes);
  }
  return std::nullopt;
}

std::optional<protocol::Complaint> find_mismatch_between(Rank a, const Parcel& of_a, Rank b,
                                                         const Parcel& of_b) {
  if (b < a) return find_mismatch_between(b, of_b, a, of_a);
  std::optional<protocol::Complaint> found = find_mismatch(a, of_a, b, of_b);
  return found ? found : find_mismatch(b, of_b, a, of_a);
}

}  // namespace lc::script
