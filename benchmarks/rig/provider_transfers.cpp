// The stand-in libfabric's many ways to start a transfer, all as one, and its completions.

#include <cstring>

#include "base/check.hpp"
#include "rig/provider.hpp"
#include "rig/setup.hpp"
#include "rig/turn_log.hpp"

namespace lc::rig {
namespace {

using enum Transfer::Kind;

// In place of the flags that only some calls take.
constexpr uint64_t kDefaultFlags = uint64_t{1} << 63;
constexpr uint64_t kNoCompletion = uint64_t{1} << 62;

ssize_t start(fid_ep* handle, Transfer::Kind kind, const fi_msg_rma& message, uint64_t flags) {
  const ProviderTime time(ProviderTime::kRingsDoorbell);
  auto& object = static_cast<EndpointObject&>(*handle);
  if ((flags & kDefaultFlags) != 0) flags |= object.default_flags;
  LC_CHECK(message.iov_count <= kMostParts && message.rma_iov_count <= kMostParts);
  Request request{kind, static_cast<EndpointId>(message.addr)};
  for (const iovec& part : std::span(message.msg_iov, message.iov_count))
    request.local.add(part.iov_base, part.iov_len);
  for (const fi_rma_iov& part : std::span(message.rma_iov, message.rma_iov_count))
    request.remote.add(reinterpret_cast<void*>(part.addr), part.len);
  if (kind == kWrite && message.desc != nullptr && !setup().in_slow_motion())
    request.local_file = static_cast<const RegionObject*>(message.desc[0])->file;
  LC_CHECK((flags & FI_INJECT) == 0 || request.local.bytes() <= kInlineBytes);
  if ((flags & FI_REMOTE_CQ_DATA) != 0) request.data = static_cast<uint32_t>(message.data);
  request.context = message.context;
  request.completes = (flags & kNoCompletion) == 0 &&
                      (!object.completes_selectively || (flags & FI_COMPLETION) != 0);
  return object.endpoint.start(request) ? 0 : -FI_EAGAIN;
}

struct Call {
  Transfer::Kind kind;
  uint64_t flags;
  fi_addr_t peer;
  void* context = nullptr;
  uint64_t data = 0;
  uint64_t remote_address = 0;
};

ssize_t start(fid_ep* handle, std::span<const iovec> parts, const Call& call) {
  fi_rma_iov remote{call.remote_address};
  for (const iovec& part : parts) remote.len += part.iov_len;
  const fi_msg_rma message{parts.data(), nullptr, parts.size(), call.peer,
                           &remote,      1,       call.context, call.data};
  return start(handle, call.kind, message, call.flags);
}

ssize_t start(fid_ep* handle, const void* buffer, size_t bytes, const Call& call) {
  const iovec part{const_cast<void*>(buffer), bytes};
  return start(handle, {&part, 1}, call);
}

ssize_t receive(fid_ep* handle, void* buffer, size_t bytes, void*, fi_addr_t, void* context) {
  const ProviderTime time;
  static_cast<EndpointObject*>(handle)->endpoint.post_receive(
      {static_cast<std::byte*>(buffer), bytes}, context);
  return 0;
}

constexpr uint64_t kInject = FI_INJECT | kNoCompletion;
constexpr uint64_t kData = FI_REMOTE_CQ_DATA;

fi_ops_msg message_operations{
    .size = sizeof(fi_ops_msg),
    .recv = receive,
    .send =
        [](fid_ep* ep, const void* buffer, size_t bytes, void*, fi_addr_t to, void* context) {
          return start(ep, buffer, bytes, {kSend, kDefaultFlags, to, context});
        },
    .sendv =
        [](fid_ep* ep, const iovec* parts, void**, size_t count, fi_addr_t to, void* context) {
          return start(ep, {parts, count}, {kSend, kDefaultFlags, to, context});
        },
    .sendmsg =
        [](fid_ep* ep, const fi_msg* message, uint64_t flags) {
          return start(ep, {message->msg_iov, message->iov_count},
                       {kSend, flags, message->addr, message->context, message->data});
        },
    .inject =
        [](fid_ep* ep, const void* buffer, size_t bytes, fi_addr_t to) {
          return start(ep, buffer, bytes, {kSend, kInject, to});
        },
    .senddata =
        [](fid_ep* ep, const void* buffer, size_t bytes, void*, uint64_t data, fi_addr_t to,
           void* context) {
          return start(ep, buffer, bytes, {kSend, kDefaultFlags | kData, to, context, data});
        },
    .injectdata =
        [](fid_ep* ep, const void* buffer, size_t bytes, uint64_t data, fi_addr_t to) {
          return start(ep, buffer, bytes, {kSend, kInject | kData, to, nullptr, data});
        }};

fi_ops_rma remote_operations{
    .size = sizeof(fi_ops_rma),
    .read =
        [](fid_ep* ep, void* buffer, size_t bytes, void*, fi_addr_t from, uint64_t address,
           uint64_t, void* context) {
          return start(ep, buffer, bytes, {kRead, kDefaultFlags, from, context, 0, address});
        },
    .readmsg = [](fid_ep* ep, const fi_msg_rma* message,
                  uint64_t flags) { return start(ep, kRead, *message, flags); },
    .write =
        [](fid_ep* ep, const void* buffer, size_t bytes, void*, fi_addr_t to, uint64_t address,
           uint64_t, void* context) {
          return start(ep, buffer, bytes, {kWrite, kDefaultFlags, to, context, 0, address});
        },
    .writemsg = [](fid_ep* ep, const fi_msg_rma* message,
                   uint64_t flags) { return start(ep, kWrite, *message, flags); },
    .writedata =
        [](fid_ep* ep, const void* buffer, size_t bytes, void*, uint64_t data, fi_addr_t to,
           uint64_t address, uint64_t, void* context) {
          return start(ep, buffer, bytes,
                       {kWrite, kDefaultFlags | kData, to, context, data, address});
        },
    .injectdata =
        [](fid_ep* ep, const void* buffer, size_t bytes, uint64_t data, fi_addr_t to,
           uint64_t address, uint64_t) {
          return start(ep, buffer, bytes, {kWrite, kInject | kData, to, nullptr, data, address});
        }};

// The shorter formats are the beginning of the longest.
ssize_t read_completions(fid_cq* handle, void* entries, size_t room) {
  ProviderTime time;
  const auto& queue = static_cast<QueueObject&>(*handle);
  std::array<Endpoint::Completion, 64> found;
  const size_t count = queue.endpoint->poll(std::span(found).first(std::min(room, found.size())));
  for (const Endpoint::Completion& completion : std::span(found).first(count)) {
    entries = ::mempcpy(entries, &completion, queue.entry_bytes);
    time.note_completion((completion.flags & (FI_RECV | FI_REMOTE_WRITE)) != 0);
  }
  return count > 0 ? static_cast<ssize_t>(count) : -FI_EAGAIN;
}

}  // namespace

void offer_transfers(EndpointObject& object) {
  object.msg = &message_operations;
  object.rma = &remote_operations;
}

void offer_completions(QueueObject& object) {
  static fi_ops_cq operations{
      .size = sizeof operations,
      .read = read_completions,
      .readerr = [](fid_cq*, fi_cq_err_entry*, uint64_t) -> ssize_t { return -FI_EAGAIN; }};
  object.ops = &operations;
}

}  // namespace lc::rig
