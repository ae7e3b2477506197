#pragma once

// IPv4 sockets. All that are made here are non-blocking and closed on exec.

#include <netinet/in.h>

#include <string_view>

#include "base/fd.hpp"
#include "net/endpoint.hpp"

namespace lc::net {

// Both ends included. Port 0 lets the kernel choose.
struct PortRange {
  uint16_t first = 0;
  uint16_t last = 0;
};

// Reads "FIRST-LAST", "PORT", or "" for any port. Throws if `text` is none of these.
PortRange parse_port_range(std::string_view text);

// The address of a host name or of a dotted quad. Throws if there is none.
uint32_t resolve_host(const std::string& host);

// These take a free port of the range. They throw, naming the ports, if all are in use.
Fd listen_tcp(uint32_t ip, PortRange ports);
Fd bind_udp(uint32_t ip, PortRange ports);

struct Connecting {
  Fd socket;
  int error = 0;  // An errno, if the attempt failed at once. Otherwise see `take_socket_error`.
};
// Starts to connect, with Nagle's algorithm off. The socket turns writable when the attempt ends.
// Unless it is empty, `congestion_control` names the algorithm to use. Unless it is 0, `from_ip`
// is the source address. Unless it is 0, `segment_bytes` limits the packets of both ends.
Connecting connect_tcp(Endpoint to, std::string_view congestion_control = {}, uint32_t from_ip = 0,
                       int segment_bytes = 0);
// Returns and clears the socket's pending errno: 0 after a successful connect.
int take_socket_error(int socket);

// A waiting connection, with Nagle's algorithm off. If there is none, errno says why.
Fd accept_tcp(int listener);
// By how many its waiting connections exceed half of what its queue holds.
int callers_beyond_half(int listener);

// Like send(2), but never blocks and never raises SIGPIPE.
ssize_t send_some(int socket, ByteView bytes);

// Has the kernel end the connection if the peer's *machine* is silent for `timeout`; zero turns
// that off. It also ends one whose reader has been paused for as long with its window closed.
void limit_silence(int socket, Duration timeout);
// Makes closing drop what is unsent, and tell the peer that this was no orderly end.
void reset_on_close(int socket);
// The kernel drops all that arrives for a deaf connection. Without acknowledgements it sends no
// more than a packet at each timeout. False if the kernel cannot do that.
bool set_deaf(int socket, bool deaf);
// `which` is SIOCINQ or one of its kind.
uint64_t queued_in_kernel(int socket, unsigned long which);
// Whether a connect has succeeded, and the connection has not ended since.
bool is_established(int socket);
// Whether it has been refused or reset, or has timed out.
bool is_over(int socket);
// Whether bytes wait only because the peer's kernel has said that it has no room.
bool waits_for_reader(int socket);
// The powers of two by which one end of a TCP connection multiplies its own window and its peer's.
// If they are not known, they are those that no other end could object to.
struct WindowScales {
  uint32_t own = 0;
  uint32_t peers = 14;
};
WindowScales window_scales(int socket);
// If nothing has been sent yet, since the connection was made.
Duration time_since_last_send(int socket);
// Since the peer's kernel last sent data or an acknowledgement.
Duration time_since_heard(int socket);
// As TCP has measured it. Zero until the connection is established.
Duration round_trip_of(int socket);

// A datagram socket that sends to `to`. Unless it is 0, `from_ip` is the source address.
Fd connect_udp(Endpoint to, uint32_t from_ip = 0);

// Zero if the socket has no such address.
Endpoint local_endpoint(int socket);
Endpoint remote_endpoint(int socket);

sockaddr_in to_sockaddr(Endpoint endpoint);
Endpoint from_sockaddr(const sockaddr_in& address);

// For options that only tune: a kernel that lacks one still works.
void try_socket_option(int socket, int level, int name, int value);
// To hold so many bytes, as far as net.ipv4.tcp_rmem allows. The kernel may still grow it further.
void grow_receive_buffer(int socket, int bytes);

// False if this user may not use that algorithm. A listener passes its choice on to what it
// accepts.
bool set_congestion_control(int socket, std::string_view name);
std::string congestion_control_of(int socket);

// Raises the soft limit on open files to the hard one. False if that gains nothing. The functions
// above do this when they run out, and not before: a program that uses select(2) relies on it.
bool raise_open_file_limit();

}  // namespace lc::net
