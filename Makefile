# Shortcuts for a fresh Debian 12 machine. Underneath is plain CMake: see CMakePresets.json.

JOBS ?= $(shell nproc)

.PHONY: all packages test demo clean

all: packages
	cmake --preset default
	cmake --build --preset default --parallel $(JOBS)

packages:
	@scripts/install-packages

test: all
	ctest --preset default --parallel $(JOBS)

demo: all
	@scripts/demo.py

clean:
	rm -rf build build-*
