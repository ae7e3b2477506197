#include "net/datagram_copies.hpp"

#include <algorithm>
#include <iterator>

namespace lc::net {
namespace {

constexpr uint64_t kReceiptBits = 64;
constexpr size_t kMostCopies = 16;  // For each peer.

}  // namespace

void DatagramCopies::Receipt::add(uint64_t number) {
  if (number > newest) {
    recent = number - newest < kReceiptBits ? recent << (number - newest) : 0;
    newest = number;
  }
  if (newest - number < kReceiptBits) recent |= uint64_t{1} << (newest - number);
}

bool DatagramCopies::Receipt::has(uint64_t number) const {
  return number <= newest && newest - number < kReceiptBits &&
         (recent >> (newest - number) & 1) != 0;
}

std::optional<DatagramCopies::Header> DatagramCopies::keep(Time now, JobRank to, ByteView head) {
  Peer& peer = peers_[to];
  if (peer.copies.size() == kMostCopies) return std::nullopt;
  peer.copies.push_back({to, ++peer.sent, {head.begin(), head.end()}});
  due_ = std::min(due_, now + kDelay);
  return Header{peer.sent, peer.received};
}

void DatagramCopies::handle_header(JobRank from, const Header& header) {
  Peer& peer = peers_[from];
  peer.received.add(header.number);
  std::erase_if(peer.copies, [&](const Copy& copy) {
    return copy.number != peer.sent && header.receipt.has(copy.number);
  });
}

std::vector<DatagramCopies::Copy> DatagramCopies::take() {
  std::vector<Copy> all;
  for (auto& [rank, peer] : peers_) {
    std::ranges::move(peer.copies, std::back_inserter(all));
    peer.copies.clear();
  }
  due_ = kNever;
  return all;
}

}  // namespace lc::net
