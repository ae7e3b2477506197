#pragma once

// Encodes a structure that lists its members in `fields()`: each in turn, lists after their length.

#include <optional>
#include <tuple>

#include "base/wire.hpp"

namespace lc::bootstrap {

template <typename T>
concept List = requires(T list) { list.push_back({}); };

template <typename T>
concept Structure = requires(T structure) { structure.fields(); };

template <typename T>
void put_field(WireWriter& writer, T& field) {
  if constexpr (Structure<T>) {
    std::apply([&](auto&... members) { (put_field(writer, members), ...); }, field.fields());
  } else if constexpr (!List<T>) {
    writer.put(field);
  } else if constexpr (sizeof(typename T::value_type) == 1) {
    writer.put_sized(std::as_bytes(std::span(field)));
  } else {
    writer.put(static_cast<uint32_t>(field.size()));
    for (auto& item : field) put_field(writer, item);
  }
}

template <typename T>
void get_field(WireReader& reader, T& field) {
  if constexpr (Structure<T>) {
    std::apply([&](auto&... members) { (get_field(reader, members), ...); }, field.fields());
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

}  // namespace lc::bootstrap
