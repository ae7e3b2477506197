#include "status/directory.hpp"

#include <cstring>

#include "base/codec.hpp"
#include "base/hash.hpp"

namespace lc::status {

namespace {

using shm::CommMemory;

constexpr uint64_t kMostBytes = 256 * kMiB;

struct Seal {
  uint64_t format;
  uint64_t bytes;
};

// Change the number with the meaning of any structure that a NodeView reads.
uint64_t format() {
  constexpr uint64_t kVersion = 4;
  return mix(mix(kVersion, sizeof(shm::SharedHeader), sizeof(shm::Entry)), sizeof(shm::RankState));
}

Directory::Places places_in(CommMemory& memory) {
  const auto offset_of = [&](const auto& field) { return memory.file_offset_of(&field); };
  Directory::Places places{offset_of(memory.ledger()), offset_of(memory.header().stats),
                           offset_of(memory.rank_state(0))};
  for (Seq slot = 0; slot < protocol::kWindow; ++slot) {
    places.entries[slot] = offset_of(memory.entry(slot, 0));
    if (!memory.posts(slot).empty()) places.posts[slot] = offset_of(memory.posts(slot).front());
  }
  return places;
}

std::optional<Directory> decode(ByteView bytes) {
  std::optional<Directory> decoded = from_bytes<Directory>(bytes);
  if (!decoded) return std::nullopt;
  Directory& directory = *decoded;
  // The text goes to a terminal, and root may be reading another user's job.
  const auto unprintable = [](unsigned char c) { return c < ' ' || c > '~'; };
  for (std::string& host : directory.hosts) std::ranges::replace_if(host, unprintable, '?');

  const auto has_host = [&](const auto& member) { return member.node < directory.hosts.size(); };
  const auto is_member = [&](const auto& local) { return local.rank < directory.members.size(); };
  const bool sound = !directory.locals.empty() &&
                     directory.locals.size() <= CommMemory::kMaxLocalRanks &&
                     std::ranges::all_of(directory.members, has_host) &&
                     std::ranges::all_of(directory.locals, is_member);
  return sound ? decoded : std::nullopt;
}

// Zero if there is none.
uint64_t directory_offset(int fd, uint32_t generation) {
  using Index = shm::CommFile::Index;
  if (generation >= shm::CommFile::kGenerations) return 0;
  const size_t entry = offsetof(Index, generations) + generation * sizeof(Index::Generation) +
                       offsetof(Index::Generation, directory);
  uint64_t offset = 0;
  return ::pread(fd, &offset, sizeof offset, entry) == sizeof offset ? offset : 0;
}

}  // namespace

uint32_t latest_generation(int fd) {
  uint32_t generation = 0;
  while (directory_offset(fd, generation + 1) != 0) ++generation;
  return generation;
}

void publish(Directory directory, CommMemory& memory) {
  directory.places = places_in(memory);
  const Bytes bytes = to_bytes(std::move(directory));
  const Seal seal{format(), bytes.size()};
  const shm::Address place = memory.file().take(sizeof seal + bytes.size());
  const shm::Mapping mapping(memory.place().file->get(), place.offset, sizeof seal + bytes.size());
  std::memcpy(mapping.data(), &seal, sizeof seal);
  std::memcpy(mapping.data() + sizeof seal, bytes.data(), bytes.size());
  memory.file().set_directory(place);
}

std::optional<Directory> read_directory(int fd, uint32_t generation) {
  const uint64_t offset = directory_offset(fd, generation);
  if (offset == 0) return std::nullopt;
  Seal seal{};
  if (::pread(fd, &seal, sizeof seal, offset) != sizeof seal) return std::nullopt;
  if (seal.format != format() || seal.bytes > kMostBytes) return std::nullopt;
  Bytes bytes(seal.bytes);
  if (::pread(fd, bytes.data(), bytes.size(), offset + sizeof seal) != std::ssize(bytes))
    return std::nullopt;
  return decode(bytes);
}

}  // namespace lc::status
