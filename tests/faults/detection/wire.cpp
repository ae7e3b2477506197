// A network that can delay, queue and damage packets, which nftables alone cannot.
//
//   wire DESCRIPTOR...
//
// It passes IPv4 packets between those TUN devices, one for each node. The last byte of a node's
// address is its number plus one. Each line of the input is a `Rule` or "clear". The answer is "ok"
// once it is in force, or else why it is refused. It ends with its input. wired_network.py drives
// it.

#include <netinet/in.h>
#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <chrono>
#include <iostream>
#include <map>
#include <random>
#include <sstream>
#include <vector>

namespace {

using Packet = std::vector<uint8_t>;

// Of an IPv4 header without options.
constexpr uint8_t kFirstByte = 0x45;
constexpr size_t kProtocolAt = 9;
constexpr size_t kAddressesAt = 12;
constexpr size_t kHeaderBytes = 20;

constexpr size_t kMaskBits = 32;
constexpr int kMostPacketsAtOnce = 64;
constexpr double kShortestSleepS = 2e-4;
constexpr double kLongestSleepS = 0.5;

struct Rule {
  std::string kind;  // Named as the methods of wired_network.py, which explain them.
  uint32_t senders = 0, receivers = 0;  // A bit for each node.
  uint32_t protocol = 0;                // 0 for any.
  size_t bytes = 0;                     // Shorter packets are spared.
  double chance = 0, bytes_per_s = 0, seconds = 0;
  double free_at = 0;  // When a link has sent its queue, or cross traffic its last packet.

  bool matches(const Packet& packet, size_t from, size_t to) const {
    return std::max(from, to) < kMaskBits && (senders >> from & 1) && (receivers >> to & 1) &&
           packet.size() >= bytes && (protocol == 0 || protocol == packet[kProtocolAt]);
  }
};

double now_s() {
  return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count();
}

// Mends the checksum afterwards, as a faulty card does.
void damage(Packet& packet) {
  const uint8_t protocol = packet[kProtocolAt];
  if (protocol != IPPROTO_TCP && protocol != IPPROTO_UDP) return;
  packet.back() ^= 1;
  uint8_t* checksum = &packet[kHeaderBytes + (protocol == IPPROTO_TCP ? 16 : 6)];
  checksum[0] = checksum[1] = 0;
  uint32_t sum = protocol + packet.size() - kHeaderBytes;
  for (size_t i = kAddressesAt; i < packet.size(); ++i) sum += packet[i] << (i % 2 == 0 ? 8 : 0);
  while (sum >> 16 != 0) sum = (sum & 0xffff) + (sum >> 16);
  checksum[0] = ~sum >> 8;
  checksum[1] = ~sum;
}

class Wire {
 public:
  explicit Wire(const std::vector<int>& devices) : nodes_(devices.size()) {
    for (const int device : devices) polled_.push_back({device, POLLIN, 0});
    polled_.push_back({STDIN_FILENO, POLLIN, 0});
  }

  void run() {
    for (std::string line;;) {
      sleep();
      const double now = now_s();
      if (polled_.back().revents != 0) {
        if (!std::getline(std::cin, line)) return;
        obey(line, now);
      }
      send_cross_traffic(now);
      for (size_t node = 0; node < nodes_; ++node) {
        if (polled_[node].revents != 0) receive(node, now);
      }
      deliver(now);
    }
  }

 private:
  void sleep() {
    const double now = now_s();
    double until = on_the_way_.empty() ? now + kLongestSleepS : on_the_way_.begin()->first;
    for (const Rule& rule : rules_) {
      if (rule.kind == "cross_traffic") until = std::min(until, rule.free_at + kShortestSleepS);
    }
    const timespec time{0, static_cast<long>(std::clamp(until - now, 0.0, kLongestSleepS) * 1e9)};
    ppoll(polled_.data(), polled_.size(), &time, nullptr);
  }

  void obey(const std::string& line, double now) {
    Rule rule{.free_at = now};
    std::istringstream words(line);
    words >> rule.kind >> rule.senders >> rule.receivers >> rule.protocol >> rule.bytes >>
        rule.chance >> rule.bytes_per_s >> rule.seconds;
    if (!words) {  // As when a mask overflows.
      std::cout << "malformed, or names a node beyond the first " << kMaskBits << '\n'
                << std::flush;
      return;
    }
    rules_.push_back(rule);
    if (rule.kind == "clear") rules_.clear();
    if (rule.kind == "cross_traffic") {
      for (double sent = 0; sent < rule.seconds * rule.bytes_per_s; sent += rule.bytes)
        send_cross_packet(rule);
    }
    std::cout << "ok\n" << std::flush;
  }

  void send_cross_traffic(double now) {
    for (Rule& rule : rules_) {
      while (rule.kind == "cross_traffic" && rule.free_at <= now) {
        send_cross_packet(rule);
        rule.free_at += rule.bytes / rule.bytes_per_s * (0.5 + random());
      }
    }
  }

  // The receiver's interface counts it, and its kernel then discards it.
  void send_cross_packet(const Rule& rule) {
    Packet packet(rule.bytes);
    packet[0] = kFirstByte;
    forward(std::move(packet), std::countr_zero(rule.senders), std::countr_zero(rule.receivers),
            rule.free_at);
  }

  void receive(size_t from, double now) {
    for (int i = 0; i < kMostPacketsAtOnce; ++i) {
      const ssize_t length = read(polled_[from].fd, buffer_.data(), buffer_.size());
      if (length <= 0) return;
      const size_t to = buffer_[kHeaderBytes - 1] - 1;
      if (buffer_[0] == kFirstByte && to < nodes_)
        forward({buffer_.begin(), buffer_.begin() + length}, from, to, now);
    }
  }

  void forward(Packet packet, size_t from, size_t to, double due_at) {
    for (Rule& rule : rules_) {
      if (!rule.matches(packet, from, to)) continue;
      if (rule.kind == "drop" && random() < rule.chance) return;
      if (rule.kind == "damage" && random() < rule.chance) damage(packet);
      if (rule.kind == "delay") due_at += rule.seconds;
      if (rule.kind == "narrow") {
        const double leaves_at = std::max(rule.free_at, due_at) + packet.size() / rule.bytes_per_s;
        if (leaves_at - due_at > rule.seconds) return;
        due_at = rule.free_at = leaves_at;
      }
    }
    on_the_way_.emplace(due_at, std::pair(to, std::move(packet)));
  }

  void deliver(double now) {
    while (!on_the_way_.empty() && on_the_way_.begin()->first <= now) {
      const auto& [to, packet] = on_the_way_.begin()->second;
      (void)!write(polled_[to].fd, packet.data(), packet.size());
      on_the_way_.erase(on_the_way_.begin());
    }
  }

  double random() { return std::uniform_real_distribution<>()(generator_); }

  const size_t nodes_;
  std::vector<pollfd> polled_;  // The devices, and then the input.
  std::vector<Rule> rules_;
  std::multimap<double, std::pair<size_t, Packet>> on_the_way_;  // When, and to whom.
  Packet buffer_ = Packet(1 << 16);
  std::mt19937_64 generator_{std::random_device()()};
};

}  // namespace

int main(int argc, char** argv) {
  std::vector<int> devices;
  for (int i = 1; i < argc; ++i) devices.push_back(std::stoi(argv[i]));
  Wire(devices).run();
}
