# Shortcuts for a fresh Debian 12 machine. Underneath is plain CMake: see CMakePresets.json.

JOBS ?= $(shell nproc)

.PHONY: all packages test demo lint sanitize clean

all: packages
	cmake --preset default
	cmake --build --preset default --parallel $(JOBS)

packages:
	@scripts/install-packages

test: all
	ctest --preset default --parallel $(JOBS)

lint: all
	@scripts/install-packages scripts/packages-ci.txt
	JOBS=$(JOBS) scripts/lint

# The tests under AddressSanitizer with UBSan and under ThreadSanitizer, and every fuzzer briefly.
sanitize: packages
	for preset in asan tsan fuzz; do \
	  cmake --preset $$preset && cmake --build --preset $$preset --parallel $(JOBS) && \
	  ctest --preset $$preset --parallel $(JOBS) || exit 1; \
	done

demo: all
	@scripts/demo.py

clean:
	rm -rf build build-*
