#!/bin/sh
# Runs a command on one of the cores that it may use: whichever this shell is on.
exec taskset -c "$(cut -d ' ' -f 39 /proc/$$/stat)" "$@"
