"""Resets another process's TCP connections, with no help from a firewall. Needs root and Linux 5.6."""

import contextlib
import ctypes
import os
import socket

_PIDFD_GETFD = 438  # The same on every architecture.
_ESTABLISHED = 1
_libc = ctypes.CDLL(None, use_errno=True)


def _reset(pidfd, number):
    """Connecting to no address sends a reset, and leaves an error for the socket's owner."""
    copy = _libc.syscall(_PIDFD_GETFD, pidfd, number, 0)
    if copy < 0:
        return False
    try:
        connection = socket.socket(fileno=copy)
    except OSError:  # It is no socket.
        os.close(copy)
        return False
    with connection:
        nowhere = bytes(16)  # AF_UNSPEC
        return (connection.proto == socket.IPPROTO_TCP
                and connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] == _ESTABLISHED
                and _libc.connect(copy, nowhere, len(nowhere)) == 0)


def reset_connections(pid):
    """Returns how many there were: none, if the process has ended."""
    with contextlib.suppress(ProcessLookupError, FileNotFoundError):
        pidfd = os.pidfd_open(pid)
        try:
            return sum(_reset(pidfd, int(number)) for number in os.listdir(f"/proc/{pid}/fd"))
        finally:
            os.close(pidfd)
    return 0
