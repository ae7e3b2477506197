// An allocation fails while a frame is given to the detour. That must not cost the next frame.

#include <gtest/gtest.h>

#include "net/fabric/transport.hpp"
#include "net/rig.hpp"
#include "net/unkind_fabric.hpp"

namespace {
thread_local constinit int allocations_spared = -1;
}  // namespace

[[gnu::noinline]] void* operator new(size_t bytes) {
  if (allocations_spared >= 0 && allocations_spared-- == 0) throw std::bad_alloc();
  if (void* memory = std::malloc(bytes)) return memory;
  throw std::bad_alloc();
}
[[gnu::noinline]] void operator delete(void* memory) noexcept { std::free(memory); }
[[gnu::noinline]] void operator delete(void* memory, size_t /*bytes*/) noexcept {
  std::free(memory);
}

namespace lc::net::fabric {
namespace {

// The links from the first of three processes have failed.
class Trio : UnkindFabric, Rig {
 public:
  Trio() : UnkindFabric(1) {
    open = [this](uint32_t ip) {
      auto card = open_card();
      if (first_card_ == nullptr) first_card_ = card.get();
      return open_transport(settings, ip, std::move(card));
    };
    for (JobRank rank = 0; rank < 3; ++rank) add(rank);
    for (const JobRank peer : {1, 2}) {
      sender().expect_body(peer);
      first_card_->client->on_failed(peer, "the connection was reset");
    }
    sender().poll(processes()[0], 0s);
  }

  bool delivers(JobRank to, size_t head_bytes, size_t body_bytes) {
    const Frame frame{0, pattern(head_bytes, 1), pattern(body_bytes, 2)};
    sender().send(to, Lane::kBulk, frame.head, body_of(frame.body));
    return run_until([&] { return std::ranges::count(processes()[to].frames, frame) == 1; }, 20s);
  }
  // Returns whether it needed more allocations than are spared.
  bool fails_to_send(JobRank to, size_t head_bytes, size_t body_bytes, int spared) {
    const Bytes head = pattern(head_bytes, 3);
    const Body body = body_of(Bytes(body_bytes));
    allocations_spared = spared;
    try {
      sender().send(to, Lane::kBulk, head, body);
    } catch (const std::bad_alloc&) {
      return true;
    }
    allocations_spared = -1;
    return false;
  }

 private:
  Transport& sender() { return *processes()[0].transport; }

  UnkindCard* first_card_ = nullptr;
};

void fail_each_allocation(size_t head_bytes, size_t body_bytes) {
  for (int spared = 0;; ++spared) {
    Trio trio;
    ASSERT_TRUE(trio.delivers(1, 8, body_bytes));
    if (!trio.fails_to_send(2, head_bytes, body_bytes, spared)) return;
    ASSERT_TRUE(trio.delivers(2, 8, body_bytes)) << "after allocation " << spared;
  }
}

TEST(DetourAllocation, ForABodyCostsNoLaterFrame) { fail_each_allocation(8, 9000); }

TEST(DetourAllocation, ForALongHeadChangesNoLaterFrame) { fail_each_allocation(kMaxHeadBytes, 0); }

TEST(DetourAllocation, InTcpItselfCostsNoLaterFrame) {
  const Frame frame{0, pattern(8, 1), {}};
  for (int spared = 0, failed = 1; std::exchange(failed, 0) != 0; ++spared) {
    Rig rig;
    Transport& sender = *rig.add(0).transport;
    const auto& received = rig.add(1).frames;
    allocations_spared = spared;
    try {
      sender.send(1, Lane::kBulk, {}, {});
    } catch (const std::bad_alloc&) {
      failed = 1;
    }
    allocations_spared = -1;
    sender.send(1, Lane::kBulk, frame.head, {});
    ASSERT_TRUE(rig.run_until([&] { return std::ranges::count(received, frame) == 1; }, 20s))
        << "after allocation " << spared;
  }
}

}  // namespace
}  // namespace lc::net::fabric
