#!/bin/sh
# Runs a command in a mount namespace whose /dev/shm has no room left.
unshare --map-root-user --mount true 2> /dev/null || exit 77
exec unshare --map-root-user --mount sh -ec '
  mount -t tmpfs -o size=4k tmpfs /dev/shm
  head -c 4096 /dev/zero > /dev/shm/filler
  exec "$@"' sh "$@"
