# make           build/bin/tidemark and build/bin/tidemark-lab
# make demo      a rolling disaster under mail load, and what it lost
# make test      unit, simulation and end-to-end tests (PYTEST_ARGS picks among the last)
# make lint      formatting and static checks
# make sanitize  the tests, under AddressSanitizer and UndefinedBehaviorSanitizer
# make fuzz      every fuzzer, for FUZZ_SECONDS each
#
# Each installs the Debian packages that it lacks. The lab needs root, and uses sudo to get it.

BUILD ?= build
CORES := $(shell nproc)
# A lab is a dozen processes, so end-to-end tests get four cores each.
LABS ?= $(shell echo $$(( ($(CORES) + 3) / 4 )))
FUZZ_SECONDS ?= 20
AS_ROOT := $(if $(filter 0,$(shell id -u)),,sudo)

.PHONY: programs everything configured demo test lint sanitize fuzz clean
.NOTPARALLEL:

programs: configured
	cmake --build $(BUILD) --target tidemark tidemark-lab

everything: configured
	cmake --build $(BUILD)

configured:
	@tools/install-packages build
	@test -e $(BUILD)/build.ninja || \
	  cmake -S . -B $(BUILD) -G Ninja -DCMAKE_CXX_COMPILER_LAUNCHER=ccache $(CMAKE_ARGS)

demo: programs
	@tools/install-packages lab
	$(AS_ROOT) $(BUILD)/bin/tidemark-lab demo

test: everything
	@tools/install-packages lab test
	ctest --test-dir $(BUILD) --parallel $(CORES) --timeout 600 --output-on-failure --no-tests=error
	$(AS_ROOT) env TIDEMARK_BIN=$(abspath $(BUILD))/bin \
	  /usr/bin/python3 -B -m pytest --numprocesses $(LABS) $(PYTEST_ARGS)

lint: everything
	@tools/install-packages test lint
	tools/lint $(BUILD)

sanitize:
	$(MAKE) test BUILD=build-sanitize CMAKE_ARGS=-DTIDEMARK_SANITIZE=address,undefined

fuzz:
	@tools/install-packages fuzz
	$(MAKE) configured BUILD=build-fuzz CMAKE_ARGS="-DCMAKE_CXX_COMPILER=clang++-19 \
	  -DTIDEMARK_FUZZ=ON -DTIDEMARK_SANITIZE=address,undefined,fuzzer-no-link"
	cmake -B build-fuzz -DTIDEMARK_FUZZ_SECONDS=$(FUZZ_SECONDS)
	cmake --build build-fuzz --target fuzzers
	ctest --test-dir build-fuzz --label-regex fuzz --parallel $(CORES) --output-on-failure \
	  --no-tests=error

clean:
	rm -rf build build-sanitize build-fuzz
