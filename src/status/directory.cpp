#include "status/directory.hpp"

#include <cstring>

#include "base/hash.hpp"
#include "base/wire.hpp"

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
  constexpr uint64_t kVersion = 3;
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

template <typename T>
std::vector<T> get_array(WireReader& reader) {
  WireReader items(reader.get_sized());
  std::vector<T> array(items.rest().size() / sizeof(T));
  for (T& item : array) item = items.get<T>();
  return array;
}

// The text goes to a terminal, and root may be reading another user's job.
std::string printable(ByteView bytes) {
  std::string text(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  std::ranges::replace_if(
      text, [](unsigned char c) { return c < ' ' || c > '~'; }, '?');
  return text;
}

std::optional<Directory> decode(ByteView bytes) {
  WireReader reader(bytes);
  Directory directory;
  reader.get_into(directory.head, directory.places);
  directory.members = get_array<Directory::Member>(reader);
  directory.locals = get_array<Directory::Local>(reader);
  while (reader.ok() && !reader.finished())
    directory.hosts.push_back(printable(reader.get_sized()));

  const auto has_host = [&](const auto& member) { return member.node < directory.hosts.size(); };
  const auto is_member = [&](const auto& local) { return local.rank < directory.members.size(); };
  const bool sound = reader.ok() && !directory.locals.empty() &&
                     directory.locals.size() <= CommMemory::kMaxLocalRanks &&
                     std::ranges::all_of(directory.members, has_host) &&
                     std::ranges::all_of(directory.locals, is_member);
  return sound ? std::optional(std::move(directory)) : std::nullopt;
}

}  // namespace

void publish(const Directory& directory, CommMemory& memory) {
  Bytes bytes;
  WireWriter writer(bytes);
  writer.put(directory.head, places_in(memory));
  writer.put_sized(std::as_bytes(std::span(directory.members)));
  writer.put_sized(std::as_bytes(std::span(directory.locals)));
  for (const std::string& host : directory.hosts) writer.put_sized(std::as_bytes(std::span(host)));

  const Seal seal{format(), bytes.size()};
  const shm::Address place = memory.file().take(sizeof seal + bytes.size());
  const shm::Mapping mapping(memory.place().file->get(), place.offset, sizeof seal + bytes.size());
  std::memcpy(mapping.data(), &seal, sizeof seal);
  std::memcpy(mapping.data() + sizeof seal, bytes.data(), bytes.size());
  memory.file().set_directory(place);
}

std::optional<Directory> read_directory(int fd, uint32_t generation) {
  using Index = shm::CommFile::Index;
  if (generation >= shm::CommFile::kGenerations) return std::nullopt;
  const size_t entry = offsetof(Index, generations) + generation * sizeof(Index::Generation) +
                       offsetof(Index::Generation, directory);
  uint64_t offset = 0;
  if (::pread(fd, &offset, sizeof offset, entry) != sizeof offset || offset == 0)
    return std::nullopt;
  Seal seal{};
  if (::pread(fd, &seal, sizeof seal, offset) != sizeof seal) return std::nullopt;
  if (seal.format != format() || seal.bytes > kMostBytes) return std::nullopt;
  Bytes bytes(seal.bytes);
  if (::pread(fd, bytes.data(), bytes.size(), offset + sizeof seal) != std::ssize(bytes))
    return std::nullopt;
  return decode(bytes);
}

}  // namespace lc::status
