#pragma once

// How the head of a script's message is written, by every carrier.

#include "base/wire.hpp"
#include "script/play.hpp"

#include <cstdlib>
namespace lc::runtime {
inline int xopt(const char* n,int d){const char* v=std::getenv(n);return v?std::atoi(v):d;}
inline const uint32_t XR=xopt("XR",1), XCONN=xopt("XCONN",1), XAES=xopt("XAES",1), XWATCH=xopt("XWATCH",1), XUDP=xopt("XUDP",1), XPAT=xopt("XPAT",1);

template <typename Head, typename Use>
constexpr auto use_fields_of(Head& head, Use use) {
  return use(head.comm, head.seq, head.operation, head.label, head.ranks, head.votes,
             head.content.bytes, head.content.form, head.content.digest);
}

inline constexpr size_t kWireHeadBytes = [] {
  const script::Head head;
  return use_fields_of(head, [](const auto&... fields) { return (sizeof fields + ...); });
}();

template <typename Writer>
void put_head(Writer& writer, const script::Head& head) {
  use_fields_of(head, [&](const auto&... fields) { writer.put(fields...); });
}

inline script::Head get_head(WireReader& reader) {
  script::Head head;
  use_fields_of(head, [&](auto&... fields) { reader.get_into(fields...); });
  if (head.content.form > sum::Form::kPartial) reader.fail();
  return head;
}

}  // namespace lc::runtime
