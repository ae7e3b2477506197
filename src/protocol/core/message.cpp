#include "protocol/core/message.hpp"

namespace lc::protocol {

namespace {

// Calls `use` with the type of the topic of that number, and returns whether there is one. Unlike
// std::visit with so many kinds, it is inlined.
template <size_t Index = 0, typename Use>
[[gnu::always_inline]] inline bool with_topic(size_t index, Use use) {
  if constexpr (Index == std::variant_size_v<Message::Topic>) {
    return false;
  } else {
    if (index != Index) return with_topic<Index + 1>(index, use);
    use(std::type_identity<std::variant_alternative_t<Index, Message::Topic>>());
    return true;
  }
}

constexpr size_t kMostMergedValueBytes = 16 * kKiB;
// Set in the topic's number. The value then has its length before it, and another message after.
constexpr uint8_t kMoreFollow = 0x80;

template <typename Topic>
constexpr bool kHasObservation =
    std::is_same_v<Topic, Report> || std::is_same_v<Topic, Vote> || std::is_same_v<Topic, Commit>;

void write_message(const Message& message, bool more_follow, RoomWriter& writer) {
  const uint8_t number = message.topic.index() | (more_follow ? kMoreFollow : 0);
  const auto& [call, first, count, plan, counts_hash] = message.operation;
  writer.put(message.seq, call, first, count, plan, number);
  if (call.kind == Kind::kAllgatherv) writer.put(counts_hash);
  with_topic(message.topic.index(), [&]<typename Topic>(std::type_identity<Topic>) {
    if constexpr (!std::is_empty_v<Topic>) writer.put(*std::get_if<Topic>(&message.topic));
    if constexpr (kHasObservation<Topic>) writer.put(message.seen());
  });
  if (more_follow) writer.put(static_cast<uint32_t>(message.value().size()));
  if (message.annex) writer.put_raw(message.value());
}

// Returns whether it is well formed.
bool read_message(WireReader& reader, Message& message, bool& more_follow, MessageParts& parts) {
  uint8_t number = 0;
  auto& [call, first, count, plan, counts_hash] = message.operation;
  reader.get_into(message.seq, call, first, count, plan, number);
  counts_hash = call.kind == Kind::kAllgatherv ? reader.get<uint64_t>() : 0;
  more_follow = (number & kMoreFollow) != 0;
  ByteView seen;
  const auto read_topic = [&]<typename Topic>(std::type_identity<Topic>) {
    Topic& topic = message.topic.emplace<Topic>();
    if constexpr (!std::is_empty_v<Topic>) reader.get_into(topic);
    if constexpr (kHasObservation<Topic>) seen = reader.get_raw(sizeof(Observation));
  };
  if (!with_topic(number & ~kMoreFollow, read_topic)) return false;
  const ByteView value = more_follow ? reader.get_sized() : reader.rest();
  if (!reader.ok() || !parts.is_well_formed(message.operation)) return false;
  if (seen.empty() && value.empty()) return true;
  Ref<Annex> annex = parts.annex(value);
  if (!seen.empty()) WireReader(seen).get_into(annex->seen);
  message.annex = std::move(annex);
  return true;
}

}  // namespace

const Observation& Message::seen() const {
  static constexpr Observation kNothing;
  return annex ? annex->seen : kNothing;
}

Ref<Annex> MessageParts::annex(ByteView value) {
  Ref<Annex> annex = annexes_.take();
  assign_bytes(annex->value, value);
  return annex;
}

Ref<Annex> MessageParts::annex(ByteView value, const Observation& seen) {
  Ref<Annex> made = annex(value);
  made->seen = seen;
  return made;
}

Message& MessageParts::add_merged(Message& first) {
  if (!first.more) first.more = lists_.take();
  return first.more->messages.emplace_back();
}

bool MessageParts::is_well_formed(const Operation& operation) {
  if (operation == last_well_formed_) return true;
  if (!operation.well_formed()) return false;
  last_well_formed_ = operation;
  return true;
}

// An exact sum can be very long, and a frame's head has room for one such only.
bool may_merge(const Message& first, const Message& next) {
  size_t value_bytes = first.value().size() + next.value().size();
  for (const Message& between : first.merged()) value_bytes += between.value().size();
  return !first.payload && !next.payload && value_bytes <= kMostMergedValueBytes;
}

void encode(const Message& message, RoomWriter& writer) {
  const std::span<const Message> merged = message.merged();
  write_message(message, !merged.empty(), writer);
  for (const Message& next : merged) write_message(next, &next != &merged.back(), writer);
}

bool decode(ByteView bytes, Message& message, MessageParts& parts) {
  WireReader reader(bytes);
  message.annex.reset();
  message.more.reset();
  bool more_follow = false;
  bool ok = read_message(reader, message, more_follow, parts);
  while (ok && more_follow)
    ok = read_message(reader, parts.add_merged(message), more_follow, parts);
  return ok;
}

bool fits_its_piece(const Message& message, uint32_t rank_count) {
  const Operation& operation = message.operation;
  const auto is_raw_piece = [&](uint32_t piece) {
    const uint64_t bytes = operation.piece(piece).count * operation.element_bytes();
    const bool may_be_packed = operation.call.reduction().type == LC_FLOAT64;
    return may_be_packed ? message.payload->bytes <= bytes : message.payload->bytes == bytes;
  };
  const auto is_addend = [&](const auto& part) {
    return message.payload && operation.has_piece(part.piece) && part.ranks > 0 &&
           part.ranks <= rank_count && (!part.raw || is_raw_piece(part.piece));
  };
  if (const auto* part = std::get_if<Contribution>(&message.topic)) return is_addend(*part);
  if (const auto* part = std::get_if<Refetched>(&message.topic)) return is_addend(*part);
  if (const auto* request = std::get_if<Refetch>(&message.topic))
    return operation.has_piece(request->piece);
  const auto* result = std::get_if<Result>(&message.topic);
  return !result ||
         (message.payload && operation.has_piece(result->piece) && is_raw_piece(result->piece));
}

std::optional<uint64_t> bytes_of_doubles(const Message& message) {
  const auto* contribution = std::get_if<Contribution>(&message.topic);
  const auto* result = std::get_if<Result>(&message.topic);
  if (!contribution && !result) return std::nullopt;
  const uint32_t piece = result ? result->piece : contribution->piece;
  const Operation& operation = message.operation;
  if (operation.call.reduction().type != LC_FLOAT64 || !operation.has_piece(piece))
    return std::nullopt;
  return operation.piece(piece).count * operation.element_bytes();
}

std::string_view topic_name(const Message& message) {
  static constexpr std::array<std::string_view, std::variant_size_v<Message::Topic>> kNames{
      "lease",   "contribution", "result", "halo",    "halo_wanted", "report",
      "vote",    "commit",       "probe",  "overdue", "absent",      "for_straggler",
      "refetch", "refetched",    "timing", "warning", "standing"};
  return kNames[message.topic.index()];
}

}  // namespace lc::protocol
