#include "runtime/queued_input.hpp"

#include <fmt/format.h>

#include "base/error.hpp"
#include "protocol/plan/planner.hpp"
#include "runtime/buffer_table.hpp"
#include "runtime/communicator.hpp"

namespace lc::runtime {

namespace {

ByteView part_of_input(const Request& request, protocol::ElementRange elements) {
  const protocol::ElementRange part = request.given & elements;
  if (part.count == 0) return {};
  const size_t size = sum::element_bytes(request.call.reduction().type);
  return request.input().subspan((part.first - request.given.first) * size, part.count * size);
}

bool has_failed(const Request& request) { return request.comm->group().memory->ledger().frozen(); }

void require_health(const Request& request) {
  if (has_failed(request)) throw Error(LC_ERR_FAILED, "the communicator has failed");
}

void for_each_piece(ByteView bytes, auto visit) {
  for (uint64_t done = 0; done < bytes.size(); done += kInputPieceBytes)
    visit(bytes.subspan(done, std::min(kInputPieceBytes, bytes.size() - done)));
}

}  // namespace

void keep_input(Request& request) {
  std::vector<std::byte>& kept = request.kept_input;
  const auto keep = [&](ByteView bytes) {
    for_each_piece(bytes, [&](ByteView piece) {
      require_health(request);
      kept.insert(kept.end(), piece.begin(), piece.end());
    });
    return kept.data() + kept.size() - bytes.size();
  };
  uint64_t sent_bytes = request.in ? request.input().size() : 0;
  for (const lc_tagged_send& send : request.sends) sent_bytes += send.bytes;
  kept.reserve(sent_bytes);  // So that no block moves once it is kept.
  for (lc_tagged_send& send : request.sends)
    send.data = keep({static_cast<const std::byte*>(send.data), send.bytes});
  if (request.in) request.in = keep(request.input());
}

void InputGuard::guard(Request& request, uint32_t ranks) {
  PartsByWriter unwritten;
  Fifo<GuardedPart>& parts = request.guarded_parts;
  const auto add = [&](ByteView bytes, uint64_t writer) {
    for_each_piece(bytes, [&](ByteView piece) {
      if (writer != 0) unwritten.insert({writer, {&request, parts.size()}});
      parts.push({piece, writer == 0 && !has_failed(request) ? checksum_of(piece) : kNoChecksum});
    });
  };
  const auto cut_and_add = [&](ByteView bytes) {
    if (!request.reads_earlier_output) return add(bytes, 0);
    uint64_t first = 0;
    for (const auto& [end, writer] : buffer_table::last_writers(bytes, request.comm)) {
      add(bytes.subspan(first, end - first), writer);
      first = end;
    }
  };
  for (const lc_tagged_send& send : request.sends)
    cut_and_add({static_cast<const std::byte*>(send.data), send.bytes});
  const uint64_t total = request.call.vector_elements(ranks);
  const size_t size = sum::element_bytes(request.call.reduction().type);
  for (uint64_t first = request.next_element; first < total;) {
    const uint64_t count = protocol::operation_elements(total - first, size);
    cut_and_add(part_of_input(request, {first, count}));
    first += count;
  }
  unwritten_.merge(unwritten);
}

void InputGuard::note_delivered(uint64_t call) {
  while (const auto written = unwritten_.extract(call)) {
    const auto [request, index] = written.mapped();
    GuardedPart& part = request->guarded_parts[index];
    if (!has_failed(*request)) part.checksum = checksum_of(part.bytes);
  }
}

ByteView next_input(Request& request, const protocol::Operation& operation) {
  const ByteView input = part_of_input(request, operation.elements());
  if (request.guarded_parts.empty()) return input;
  request.kept_input.assign(input.begin(), input.end());
  if (!request.sends.empty()) {
    buffer_table::remove_inputs(request);
    keep_input(request);
  }
  for (ByteView rest = request.kept_input; !rest.empty();) {
    require_health(request);
    const GuardedPart part = request.guarded_parts.pop();
    if (checksum_of(rest.first(part.bytes.size())) != part.checksum) {
      throw Error(LC_ERR_ARGUMENT,
                  fmt::format("the input of collective #{} was changed or freed while its request "
                              "was open",
                              request.number));
    }
    rest = rest.subspan(part.bytes.size());
  }
  return ByteView(request.kept_input).first(input.size());
}

}  // namespace lc::runtime
