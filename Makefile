# Shortcuts for a fresh Debian 12 machine. Underneath is plain CMake: see CMakePresets.json.

JOBS ?= $(shell nproc)

PRESETS = default asan tsan pauses fuzz

.PHONY: all packages package check test demo lint sanitize clean $(PRESETS:%=configure-%) $(PRESETS:%=compile-%)

all: compile-default

$(PRESETS:%=configure-%): configure-%: packages
	cmake --preset $*

$(PRESETS:%=compile-%): compile-%: configure-%
	cmake --build --preset $* --parallel $(JOBS)

packages:
	@scripts/install-packages

package: all
	cmake --build --preset default --target package package_source

check: configure-default configure-pauses
	JOBS=$(JOBS) scripts/check

test: all
	ctest --preset default --parallel $(JOBS)

lint: configure-default
	@scripts/install-packages scripts/packages-ci.txt
	JOBS=$(JOBS) scripts/lint
	scripts/lint-python

# The tests under AddressSanitizer with UBSan and under ThreadSanitizer, the pause test, and every fuzzer briefly.
sanitize: compile-asan compile-tsan compile-pauses compile-fuzz
	for preset in asan tsan pauses fuzz; do ctest --preset $$preset --parallel $(JOBS) || exit 1; done

demo: configure-default
	cmake --build --preset default --parallel $(JOBS) --target demo-programs
	@scripts/demo.py

clean:
	rm -rf build build-*
