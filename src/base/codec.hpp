#pragma once

// Encodes a structure that lists its members in `fields()`: each in turn, lists after their length.
// A variant is its index and then its alternative. Not for the hot path, since it copies.

#include <optional>
#include <tuple>
#include <variant>

#include "base/wire.hpp"

namespace lc {

template <typename T>
concept List = requires(T list) { list.push_back({}); };

template <typename T>
concept Structure = requires(T structure) { structure.fields(); };
template <typename T>
concept Variant = requires(T variant) { variant.valueless_by_exception(); };
// Has a form of its own.
template <typename T>
concept SelfCoding = requires(T value, WireWriter writer) { value.encode(writer); };

template <typename T>
void put_field(WireWriter& writer, T& field) {
  if constexpr (Structure<T>) {
    std::apply([&](auto&... members) { (put_field(writer, members), ...); }, field.fields());
  } else if constexpr (Variant<T>) {
    writer.put(static_cast<uint8_t>(field.index()));
    std::visit([&](auto& chosen) { put_field(writer, chosen); }, field);
  } else if constexpr (SelfCoding<T>) {
    field.encode(writer);
  } else if constexpr (!List<T>) {
    writer.put(field);
  } else if constexpr (sizeof(typename T::value_type) == 1) {
    writer.put_sized(std::as_bytes(std::span(field)));
  } else {
    writer.put(static_cast<uint32_t>(field.size()));
    for (auto& item : field) put_field(writer, item);
  }
}

template <size_t kCandidate = 0, Variant T>
bool choose_alternative(T& variant, size_t index) {
  if constexpr (kCandidate == std::variant_size_v<T>) {
    return false;
  } else {
    if (index != kCandidate) return choose_alternative<kCandidate + 1>(variant, index);
    variant.template emplace<kCandidate>();
    return true;
  }
}

template <typename T>
void get_field(WireReader& reader, T& field) {
  if constexpr (Structure<T>) {
    std::apply([&](auto&... members) { (get_field(reader, members), ...); }, field.fields());
  } else if constexpr (Variant<T>) {
    if (!choose_alternative(field, reader.get<uint8_t>())) return reader.fail();
    std::visit([&](auto& chosen) { get_field(reader, chosen); }, field);
  } else if constexpr (SelfCoding<T>) {
    std::optional<T> decoded = T::decode(reader);
    if (!decoded) return reader.fail();
    field = std::move(*decoded);
  } else if constexpr (std::is_same_v<T, bool>) {
    const auto byte = reader.get<uint8_t>();
    if (byte > 1) return reader.fail();
    field = byte != 0;
  } else if constexpr (!List<T>) {
    reader.get_into(field);
  } else if constexpr (sizeof(typename T::value_type) == 1) {
    const ByteView bytes = reader.get_sized();
    const auto* first = reinterpret_cast<const typename T::value_type*>(bytes.data());
    field.assign(first, first + bytes.size());
  } else {
    // The list grows only as far as the input bears out its length.
    for (auto left = reader.get<uint32_t>(); left > 0 && reader.ok(); --left) {
      get_field(reader, field.emplace_back());
    }
  }
}

template <typename T>
Bytes to_bytes(T value) {
  Bytes bytes;
  WireWriter writer(bytes);
  put_field(writer, value);
  return bytes;
}

// Nothing, unless `bytes` are exactly one T.
template <typename T>
std::optional<T> from_bytes(ByteView bytes) {
  WireReader reader(bytes);
  T value{};
  get_field(reader, value);
  if (!reader.finished()) return std::nullopt;
  return value;
}

}  // namespace lc
