#include "runtime/local_files.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <fmt/std.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <csignal>
#include <cstring>

#include "base/clock.hpp"
#include "base/out_of_memory.hpp"
#include "bootstrap/change_watcher.hpp"
#include "net/auth.hpp"
#include "net/socket.hpp"

namespace lc::runtime {

namespace {

constexpr Duration kRetryPeriod = std::chrono::milliseconds(100);
constexpr Duration kLongestSilence = std::chrono::minutes(2);
constexpr std::string_view kRequest = "file request";
constexpr std::string_view kAnswer = "file answer";

struct Address {
  sockaddr_un name{AF_UNIX};
  socklen_t bytes = sizeof name;

  sockaddr* get() { return reinterpret_cast<sockaddr*>(&name); }
};

// It is abstract, so containers need no folder in common. Nobody can guess it and take it first.
Address address_of(JobRank rank, const net::JobKey& key) {
  Address address;
  const net::Mac code = net::compute_mac(key, "local files", {net::bytes_of(rank)});
  const char* end =
      fmt::format_to(address.name.sun_path + 1, "latecomer-{:02x}", fmt::join(code, ""));
  address.bytes = end - reinterpret_cast<const char*>(&address.name);
  return address;
}

// With no name, the kernel gives it one.
Fd bound_socket(Address address) {
  Fd socket(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (!socket || ::bind(socket.get(), address.get(), address.bytes) != 0)
    throw_errno(LC_ERR_RESOURCE, "open a socket for the node's shared files");
  net::try_socket_option(socket.get(), SOL_SOCKET, SO_PASSCRED, 1);
  return socket;
}

// A stranger may take the address of an owner that has ended. What it then hears is of no use.
net::Mac password(std::string_view direction, JobRank owner, const net::JobKey& key) {
  return net::compute_mac(key, direction, {net::bytes_of(owner)});
}

struct Text {
  ExportedFd named;
  net::Mac password{};
};

// A request names a file, and so does the answer. That carries it too, if the owner still has it.
struct Datagram {
  Text text;
  Address sender;
  ucred credentials{};
  Fd file;
  bool has_lost_file = false;  // For want of a free descriptor.

  bool is_ours(const net::Mac& password) const {
    return net::same_mac(text.password, password) && credentials.uid == ::geteuid();
  }
};

void send(const Fd& socket, Address* to, Text text, bool with_file) {
  iovec data{&text, sizeof text};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr message{to ? to->get() : nullptr, to ? to->bytes : 0, &data, 1};
  if (with_file) {
    message.msg_control = control.data();
    message.msg_controllen = control.size();
    cmsghdr* header = CMSG_FIRSTHDR(&message);
    *header = {CMSG_LEN(sizeof(int)), SOL_SOCKET, SCM_RIGHTS};
    std::memcpy(CMSG_DATA(header), &text.named.number, sizeof(int));
  }
  ::sendmsg(socket.get(), &message,
            MSG_DONTWAIT | MSG_NOSIGNAL);  // If it fails, it is asked again.
}

// Returns nothing once the socket is shut down.
std::optional<Datagram> receive(const Fd& socket) {
  Datagram got;
  iovec data{&got.text, sizeof got.text};
  // The padding has room for a second descriptor. The kernel closes any further ones.
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(ucred)) + CMSG_SPACE(sizeof(int))> control{};
  msghdr message{got.sender.get(), got.sender.bytes, &data, 1, control.data(), control.size()};
  if (::recvmsg(socket.get(), &message, MSG_CMSG_CLOEXEC) < 0) return got;
  if (message.msg_controllen == 0) return std::nullopt;
  got.sender.bytes = message.msg_namelen;
  got.has_lost_file = (message.msg_flags & MSG_CTRUNC) != 0;
  for (cmsghdr* each = CMSG_FIRSTHDR(&message); each; each = CMSG_NXTHDR(&message, each)) {
    if (each->cmsg_type == SCM_CREDENTIALS)
      std::memcpy(&got.credentials, CMSG_DATA(each), sizeof got.credentials);
    if (each->cmsg_type != SCM_RIGHTS) continue;
    for (size_t at = 0; CMSG_LEN(at) < each->cmsg_len; at += sizeof(int)) {
      int number = -1;
      std::memcpy(&number, CMSG_DATA(each) + at, sizeof number);
      got.file = Fd(number);
    }
  }
  return got;
}

}  // namespace

LocalFiles::~LocalFiles() {
  if (!thread_.joinable()) return;
  ::shutdown(socket_.get(), SHUT_RD);
  thread_.join();
}

void LocalFiles::open_socket(JobRank self, const net::JobKey& key) {
  socket_ = bound_socket(address_of(self, key));
  proc_folder_ = Fd(::open("/proc/self", O_PATH | O_DIRECTORY | O_CLOEXEC));
  if (!proc_folder_) throw_errno(LC_ERR_RESOURCE, "open /proc/self");
}

void LocalFiles::start_serving() {
  if (socket_) thread_.start("lc-files", [this] { serve(); });
}

ExportedFd LocalFiles::offer(const Fd& file) {
  const std::lock_guard lock(late_start_);
  if (!thread_.joinable() && ::prctl(PR_GET_DUMPABLE) != 1) {
    if (!socket_) socket_ = bound_socket(address_of(roster_.self, roster_.key));
    start_serving();
  }
  return export_fd(file);
}

void LocalFiles::serve() const {
  while (std::optional<Datagram> request = receive(socket_)) {
    if_memory_allows([&] {
      if (!request->is_ours(password(kRequest, roster_.self, roster_.key))) return;
      ExportedFd file = request->text.named;
      if (file.number == kProcFolder.number) file = export_fd(proc_folder_);
      send(socket_, &request->sender, {file, password(kAnswer, roster_.self, roster_.key)},
           still_exports(::getpid(), file));
    });
  }
}

Fd LocalFiles::open(JobRank owner, ExportedFd file, const KeepsWaiting& keeps_waiting) const {
  if (file.number == kProcFolder.number) return ask(owner, file, keeps_waiting);
  // Opened afresh, so that it shares no flags with the owner's, and is checked.
  const auto take = [&](const KeepsWaiting& patience) {
    return import_fd(::getpid(), {ask(owner, file, patience).get(), file.file_id});
  };
  if (spans_containers()) return take(keeps_waiting);
  const bootstrap::BusinessCard& card = roster_.cards[owner];
  try {
    return import_fd(card.pid, file);
  } catch (const Error&) {
    const bool is_another_users = ::kill(card.pid, 0) != 0 && errno == EPERM;
    if (is_another_users || still_exports(card.pid, card.heap_fd)) throw;
  }
  // It has ended, or is undumpable. If it has changed its user too, it will never answer.
  return take([&](Duration waited) { return waited < kLongestSilence && keeps_waiting(waited); });
}

Fd LocalFiles::ask(JobRank owner, ExportedFd file, const KeepsWaiting& keeps_waiting) const {
  const Fd socket = bound_socket({.bytes = sizeof(sa_family_t)});
  Address server = address_of(owner, roster_.key);
  for (Duration waited{0}; keeps_waiting(waited); waited += kRetryPeriod) {
    if (::connect(socket.get(), server.get(), server.bytes) != 0)
      throw OwnerGone(LC_ERR_RESOURCE, "another local rank's shared files are gone");
    const Time limit = monotonic_now() + kRetryPeriod;
    if (!bootstrap::await_events({socket.get()}, POLLOUT, limit)) continue;
    send(socket, nullptr, {file, password(kRequest, owner, roster_.key)}, /*with_file=*/false);
    if (!bootstrap::await_events({socket.get()}, POLLIN, limit)) continue;
    std::optional<Datagram> answer = receive(socket);
    if (!answer || !answer->is_ours(password(kAnswer, owner, roster_.key))) continue;
    if (answer->file) return std::move(answer->file);
    throw Error(LC_ERR_RESOURCE, answer->has_lost_file
                                     ? "cannot take another local rank's file: see ulimit -n"
                                     : "another local rank no longer shares its file");
  }
  throw Error(LC_ERR_RESOURCE, "another local rank does not hand out its shared file");
}

}  // namespace lc::runtime
