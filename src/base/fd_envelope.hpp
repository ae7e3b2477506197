#pragma once

#include <sys/socket.h>

#include <cstring>

namespace lc {

// A payload and a descriptor, as sendmsg and recvmsg want them.
template <typename Payload>
struct FdEnvelope {
  FdEnvelope() = default;
  FdEnvelope(const FdEnvelope&) = delete;

  void enclose(int fd) {
    cmsghdr* rights = CMSG_FIRSTHDR(&header);
    *rights = {.cmsg_len = CMSG_LEN(sizeof fd), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
    std::memcpy(CMSG_DATA(rights), &fd, sizeof fd);
  }

  Payload payload{};
  iovec part{&payload, sizeof payload};
  alignas(cmsghdr) char control[CMSG_SPACE(sizeof(int))]{};
  msghdr header{
      .msg_iov = &part, .msg_iovlen = 1, .msg_control = control, .msg_controllen = sizeof control};
};

}  // namespace lc
