#include "net/transport_trial.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/error.hpp"
#include "base/hash.hpp"
#include "base/out_of_memory.hpp"

namespace lc::net {

namespace {

using namespace std::chrono_literals;

// Each travels in its own way: as a message, as a remote write, and as several packets of one. A
// frame's head is its index here.
constexpr std::array<uint64_t, 4> kBodyBytes{0, kKiB, 32 * kKiB, kMiB};

Bytes body_from(JobRank sender, size_t index) {
  Bytes body(kBodyBytes[index]);
  for (size_t i = 0; i < body.size(); ++i) body[i] = static_cast<std::byte>(mix(sender, index, i));
  return body;
}

Body owning(Bytes bytes) {
  const auto owner = std::make_shared<Bytes>(std::move(bytes));
  return {*owner, owner_of(owner)};
}

}  // namespace

TransportTrial::TransportTrial(std::unique_ptr<Transport> transport, Ring ring)
    : transport_(std::move(transport)),
      ring_(std::move(ring)),
      frames_missing_((1 << kBodyBytes.size()) - 1) {
  thread_.start("lc-trial", [this] { run(); });
}

TransportTrial::~TransportTrial() {
  stopping_ = true;
  thread_.join();
  transport_.reset();
}

std::string TransportTrial::await_failure(Duration limit) {
  std::unique_lock lock(mutex_);
  if (changed_.wait_for(lock, limit, [&] { return frames_missing_ == 0 || !failure_.empty(); }))
    return failure_;
  return fmt::format("rank {}'s frames did not come within {:g} s", ring_.previous, limit / 1.0s);
}

void TransportTrial::run() {
  try {
    transport_->start(ring_.self, ring_.directory, ring_.key, -1);
    transport_->allow_detours(false);
    for (size_t index = 0; index < kBodyBytes.size(); ++index) {
      transport_->send(ring_.next, index == 0 ? Lane::kControl : Lane::kBulk,
                       std::array{static_cast<std::byte>(index)},
                       owning(body_from(ring_.self, index)));
    }
    while (!stopping_) transport_->poll(*this, 2ms);
  } catch (const std::exception& error) {
    retry_on_bad_alloc([&] { fail(describe(error)); });
  }
}

Body TransportTrial::place_body(JobRank /*from*/, ByteView /*head*/, uint64_t body_bytes) {
  return owning(Bytes(std::min(body_bytes, kBodyBytes.back())));
}

void TransportTrial::on_frame(JobRank from, ByteView head, Body body) {
  const auto index = static_cast<uint8_t>(head.size() == 1 ? head[0] : std::byte{UINT8_MAX});
  if (index >= kBodyBytes.size() ||
      !std::ranges::equal(body.bytes, body_from(ring_.previous, index)))
    return fail(fmt::format("a frame from rank {} came with wrong bytes", from));
  const std::lock_guard lock(mutex_);
  frames_missing_ &= ~(1U << index);
  changed_.notify_one();
}

void TransportTrial::fail(const std::string& reason) {
  const std::lock_guard lock(mutex_);
  if (failure_.empty()) failure_ = reason;
  changed_.notify_one();
}

}  // namespace lc::net
