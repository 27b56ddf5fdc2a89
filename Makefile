# make           build/bin/tidemark and build/bin/tidemark-lab
# make demo      a rolling disaster under mail load, and what it lost
# make package   build/tidemark_VERSION_ARCH.deb
# make test      test-unit (the simulator too), then test-system (PYTEST_ARGS picks among those)
# make test-races  the unit tests that start threads, under ThreadSanitizer
# make test-memory  the unit tests and some seeds, under AddressSanitizer and UndefinedBehaviorSanitizer
# make test-known-bugs  a test of each open bug, expected to fail (PYTEST_ARGS picks among them)
# make lint      formatting and static checks
# make sanitize  the tests, under sanitize-address (with undefined behaviour) and sanitize-thread
# make fuzz      every fuzzer, for FUZZ_SECONDS each
#
# Each installs the Debian packages that it lacks. The lab needs root, and uses sudo to get it.

BUILD ?= build
export CORES ?= $(shell nproc)
# How many labs run at once: of tests that have four cores of their own, and of the others.
LABS_APART ?= $(shell echo $$(( $(CORES) < 4 ? 1 : $(CORES) / 4 )))
LABS ?= $(shell echo $$(( $(CORES) < 2 ? 1 : $(CORES) * 5 / 8 )))
FUZZ_SECONDS ?= 20
UNIT_SECONDS ?= 600
AS_ROOT := $(if $(filter 0,$(shell id -u)),,sudo --preserve-env=ASAN_OPTIONS,UBSAN_OPTIONS,TSAN_OPTIONS,STEAL_PATIENCE)
COMPILE = cmake --build $(BUILD) --parallel $(CORES)

.PHONY: programs everything configured released demo package test test-unit test-system \
        test-labs-apart test-labs-together \
        test-races test-memory test-known-bugs lint sanitize sanitize-address sanitize-thread \
        fuzz clean
.NOTPARALLEL:

programs: configured
	$(COMPILE) --target tidemark tidemark-lab

everything: configured
	$(COMPILE)

configured:
	@tools/install-packages build
	@test -e $(BUILD)/build.ninja || \
	  cmake -S . -B $(BUILD) -G Ninja -DCMAKE_CXX_COMPILER_LAUNCHER=ccache $(CMAKE_ARGS)

demo: programs
	@tools/install-packages lab
	$(AS_ROOT) $(BUILD)/bin/tidemark-lab demo

package: programs
	@tools/install-packages package
	packaging/make-deb $(BUILD)/bin $(BUILD)

test: test-unit test-system

test-unit: everything
	@tools/install-packages lab test
	ctest --test-dir $(BUILD) --parallel $(CORES) --timeout $(UNIT_SECONDS) --output-on-failure \
	  --no-tests=error

# For tests/upgrade, which say so if this has failed.
RELEASES = 0.1.0:9aac231 format-2:493d7fa 0.2.0:5491986c 0.2.1:7dbe6635
released: configured
	-for release in $(RELEASES); do \
	  folder=$(BUILD)/release-$${release%:*}; \
	  test -x $$folder/bin/tidemark || tools/build-release $${release#*:} $$folder; \
	done

WITH_PROGRAMS = $(AS_ROOT) env TIDEMARK_BIN=$(abspath $(BUILD))/bin
PYTEST = /usr/bin/python3 -B -m pytest
APART = --numprocesses $(LABS_APART) -m own_cores
TOGETHER = --numprocesses $(LABS) -m 'not own_cores'
PICKED = --numprocesses $(LABS_APART) $(PYTEST_ARGS)

ifdef PYTEST_ARGS
test-system: everything released
	@tools/install-packages lab package test
	$(WITH_PROGRAMS) $(PYTEST) $(PICKED)
else
test-system: test-labs-apart test-labs-together
endif

test-labs-apart: everything released
	@tools/install-packages lab package test
	$(WITH_PROGRAMS) $(PYTEST) $(APART)

test-labs-together: everything released
	@tools/install-packages lab package test
	$(WITH_PROGRAMS) $(PYTEST) $(TOGETHER)

# $(call sanitized,SANITIZERS,FOLDERS,OTHER TARGETS) builds and runs those folders' tests.
SANITIZED = tools/fail-on-sanitizer-reports $(BUILD)/reports
define sanitized
	@tools/install-packages lab test
	$(MAKE) configured BUILD=$(BUILD) CMAKE_ARGS=-DTIDEMARK_SANITIZE=$1
	$(COMPILE) --target $(addsuffix _tests,$2) $3
	$(SANITIZED) ctest --test-dir $(BUILD) --label-regex "^($$(echo $2 | tr ' ' '|'))$$" \
	  --parallel $(CORES) --timeout $(UNIT_SECONDS) --output-on-failure --no-tests=error
endef

# The other folders' tests run their code on one thread.
test-races: override BUILD = build-sanitize-thread
test-races:
	$(call sanitized,thread,os etcd nbd mirror)

# These test whole simulated groups, which takes too long here. The seeds run their code.
SIMULATED = history node rejoin restore simulator takeover
TESTED = $(notdir $(patsubst %/tests,%,$(wildcard src/*/*/tests lab/*/tests testing/*/tests)))
MEMORY = address,undefined
SEEDS = $(SANITIZED) $(BUILD)/bin/tidemark-sim --jobs $(CORES)
test-memory: override BUILD = build-sanitize-address
test-memory:
	$(call sanitized,$(MEMORY),$(filter-out $(SIMULATED),$(TESTED)),tidemark-sim)
	$(SEEDS) --seeds 1..32
	$(SEEDS) --seeds 1..10 --with moves
	$(SEEDS) --seeds 1..10 --with rollback

KNOWN_BUGS = $(WITH_PROGRAMS) tests/known_bugs/contained $$((600 + 3600 / $(LABS_APART))) \
  $(PYTEST) tests/known_bugs -rfExX
# `contained` has no network, so the guests' kernel is fetched first. Status 5: there is no such test.
test-known-bugs: everything released
	@tools/install-packages lab test
	$(AS_ROOT) tools/debian-kernel build/debian-kernel-6.12 linux-image-6.12-amd64
ifdef PYTEST_ARGS
	$(KNOWN_BUGS) $(PICKED)
else
	$(KNOWN_BUGS) $(TOGETHER)
	$(KNOWN_BUGS) $(APART) || test $$? = 5
endif

lint: everything
	@tools/install-packages test lint
	tools/lint
	tools/tidy $(BUILD)

sanitize: sanitize-address sanitize-thread

sanitize-address: SANITIZERS = $(MEMORY)
sanitize-thread: SANITIZERS = thread
sanitize-address sanitize-thread:
	tools/fail-on-sanitizer-reports build-$@/reports \
	  $(MAKE) --keep-going test BUILD=build-$@ CMAKE_ARGS=-DTIDEMARK_SANITIZE=$(SANITIZERS) \
	  UNIT_SECONDS=3600

fuzz:
	@tools/install-packages fuzz
	$(MAKE) configured BUILD=build-fuzz CMAKE_ARGS="-DCMAKE_CXX_COMPILER=clang++-19 \
	  -DTIDEMARK_FUZZ=ON -DTIDEMARK_SANITIZE=address,undefined,fuzzer-no-link"
	cmake -B build-fuzz -DTIDEMARK_FUZZ_SECONDS=$(FUZZ_SECONDS)
	cmake --build build-fuzz --parallel $(CORES) --target fuzzers
	ctest --test-dir build-fuzz --label-regex fuzz --parallel $(CORES) --output-on-failure \
	  --no-tests=error

clean:
	rm -rf build build-sanitize-address build-sanitize-thread build-fuzz
