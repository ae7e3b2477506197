#include "runtime/create_exchange.hpp"

#include <mutex>
#include <set>

#include "base/error.hpp"
#include "base/fingerprint.hpp"
#include "base/out_of_memory.hpp"

namespace lc::runtime {
namespace {

[[noreturn]] void throw_altered() {
  throw Error(LC_ERR_STARTUP, "the caller's allgather gave records that were altered, or old");
}

bool is_first_use(const net::Mac& token) {
  static std::mutex mutex;
  static auto& used = *new std::set<net::Mac>;  // Other threads may outlast a destructor.
  const std::lock_guard lock(mutex);
  return used.insert(token).second;
}

}  // namespace

CreateExchange::CreateExchange(Communicator& parent, std::span<const Rank> ranks,
                               const Gather& gather)
    : parent_(parent), ranks_(ranks), gather_(gather) {
  static std::atomic<uint64_t> serial = 0;
  const uint64_t list = fingerprint_of_bytes(std::as_bytes(ranks));
  own_ = {fingerprint_of(parent.group().id(), list), ++serial, {}};
}

net::Mac CreateExchange::sign(Rank sender, const Offer& offer) const {
  return net::compute_mac(parent_.process()->roster().key, "create",
                          {history_, net::bytes_of(sender), std::as_bytes(std::span(&offer, 1))});
}

void CreateExchange::round(ExportedFd file) {
  own_.file = file;
  const Record mine{own_, sign(parent_.group().info.rank, own_)};
  retry_on_bad_alloc([&] { records_.resize(ranks_.size()); });
  if (gather_.function(&mine, records_.data(), sizeof mine, gather_.context) != 0)
    throw Error(LC_ERR_STARTUP, "the caller's allgather failed");
  for (const Record& record : records_) {
    if (record.offer.list_hash != own_.list_hash)
      throw Error(LC_ERR_ARGUMENT, "the members' lists of ranks differ");
  }
  for (size_t member = 0; const auto& [offer, signature] : records_) {
    const Rank sender = ranks_[member++];
    const bool is_mine = sender == parent_.group().info.rank;
    if (!net::same_mac(signature, sign(sender, offer))) throw_altered();
    if (is_mine && offer.serial != own_.serial) throw_altered();
    has_failed_for_all_ |= offer.file.number < 0;
    if (has_failed_for_all_ && file.number >= 0)
      throw Error(LC_ERR_RESOURCE, "another member ran out of a resource, or was lost");
  }
  history_ = net::compute_mac(parent_.process()->roster().key, "create history",
                              {std::as_bytes(std::span(records_))});
}

const CreateExchange::Offer& CreateExchange::take(size_t member, std::string_view use) {
  const Record& record = records_[member];
  // One process may be several ranks.
  const bootstrap::Roster& roster = parent_.process()->roster();
  if (!is_first_use(
          net::compute_mac(roster.key, use, {net::bytes_of(roster.self), record.signature})))
    throw_altered();
  return record.offer;
}

CommId CreateExchange::take_id() {
  return parent_.group().id_of(Group::Child::kCreate, own_.list_hash, take(0, "id").serial);
}

ExportedFd CreateExchange::take_file(size_t member) { return take(member, "file").file; }

}  // namespace lc::runtime
