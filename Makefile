# Shortcuts for a fresh Debian 12 machine. Underneath is plain CMake: see CMakePresets.json.

JOBS ?= $(shell nproc)
DEMO = build/bin/latecomer run -n 16 --emulate-nodes 4 -- build/bin/latecomer bench examples/demo

.PHONY: all packages test demo clean

all: packages
	cmake --preset default
	cmake --build --preset default --parallel $(JOBS)

packages:
	@scripts/install-packages

test: all
	ctest --preset default --parallel $(JOBS)

demo: all
	@echo "== A fixed, pipelined schedule with plain sums"
	$(DEMO) --baseline grid
	@echo "== Latecomer: driven by arrivals, exact and agreed"
	$(DEMO)

clean:
	rm -rf build build-*
