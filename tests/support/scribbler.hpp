#pragma once

// A stranger who keeps writing to a buffer that is being read.

#include <random>
#include <span>
#include <thread>

namespace lc::test {

// Flips a bit and soon restores it, again and again. So a reader finds the bytes damaged only some
// of the time, and they end as they began.
class Scribbler {
 public:
  explicit Scribbler(std::span<std::byte> bytes)
      : thread_([bytes](const std::stop_token& stop) {
          std::minstd_rand random(1);
          while (!stop.stop_requested()) {
            std::byte& byte = bytes[random() % bytes.size()];
            const unsigned bit = 1U << random() % 8;
            flip(byte, bit);
            flip(byte, bit);
          }
        }) {}

 private:
  // The race is the point.
  [[gnu::no_sanitize("thread"), gnu::noinline]] static void flip(std::byte& byte, unsigned bit) {
    volatile auto& bits = reinterpret_cast<unsigned char&>(byte);
    const unsigned char flipped = bits ^ bit;
    for (int again = 0; again < 64; ++again) bits = flipped;
  }

  std::jthread thread_;
};

}  // namespace lc::test
