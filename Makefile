# The front door. Each target installs what it lacks, then drives CMake and pytest. `make help` lists them.

JOBS ?= $(shell scripts/jobs.sh)
# A pool under test is a dozen processes, so fewer tests run at once than compilers do.
TEST_JOBS ?= $(shell echo $$(( $(JOBS) > 16 ? 8 : $(JOBS) > 4 ? $(JOBS) / 2 : 2 )))
# A test of an engine runs two or three of them, in about 5 GB.
ENGINE_JOBS ?= $(shell echo $$(( $(JOBS) > 5 ? $(JOBS) / 3 : 1 )))
VENV_PYTHON := .venv/bin/python
ON_WHEEL := PYTHONPATH=$(CURDIR)/build-wheel/installed RANGEWELL_BUILD=$(CURDIR)/build-wheel/installed
# Slow tests lie next to each other. Without stealing, one worker gets them all.
PYTEST := $(VENV_PYTHON) -m pytest -n $(TEST_JOBS) --dist worksteal
ENGINE_TESTS := .venv-engines/bin/python -m pytest -n $(ENGINE_JOBS) --dist loadgroup
export CMAKE_CXX_COMPILER_LAUNCHER ?= $(shell command -v ccache)

.PHONY: all demo bench bench-engines bench-lmcache figures test test-engines test-large test-sanitizers test-asan test-asan-starved test-tsan test-seeds test-planted fuzz lint tidy format clean help configure test-deps
.PHONY: test-releases openssl test-model audit test-gpu bench-gpu gpu-deps wheel test-wheel test-engines-wheel
.PHONY: compile compile-package compile-messages compile-asan compile-asan-starved compile-tsan
.PHONY: test-asan-real test-asan-simulator test-tsan-real test-simulator tidy-new
.NOTPARALLEL:

all: configure ## Build build/bin/rangewell, build/bin/rangewell-bench, and .venv with the Python package
	cmake --build build -j $(JOBS) --target rangewell_program rangewell_python rangewell_shared bench/all
	@$(MAKE) --no-print-directory openssl || echo "TLS will use the system's OpenSSL, which may be slower."

openssl: ## Have the programs in build/bin use conda-forge's OpenSSL. Delete build/openssl for the system's
	@scripts/install-deps.sh openssl
	@mkdir -p build/openssl
	@ln -sfr .venv/conda-openssl/lib/libcrypto.so.3 .venv/conda-openssl/lib/libssl.so.3 build/openssl

wheel: ## Build a self-contained wheel in dist/, with the package and the rangewell program
	@[ -x build-wheel/venv/bin/pip ] || $(or $(PYTHON),python3) -m venv build-wheel/venv
	rm -f dist/rangewell-*.whl
	JOBS=$(JOBS) build-wheel/venv/bin/pip wheel --verbose --no-deps --wheel-dir dist .

demo: configure ## Start a local pool, and read a prefix of an object beside the whole of it
	cmake --build build -j $(JOBS) --target rangewell_program rangewell_python rangewell_shared
	@$(VENV_PYTHON) examples/demo.py build/bin/rangewell

bench: all ## Install Redis and Mooncake, and compare Rangewell with them (about 10 minutes on 32 cores)
	@scripts/install-peers.sh
	for scenario in full storm single; do \
	  build/bin/rangewell-bench $$scenario --against floor,redis,mooncake $(BENCH_FLAGS) || exit; \
	done

bench-engines: all ## Compare vLLM servers with no connector, Rangewell, Mooncake and LMCache (15 minutes on 4 cores)
	@scripts/install-peers.sh
	@scripts/install-engines.sh
	@.venv-engines/bin/python bench/engines/serving.py $(BENCH_FLAGS)

bench-lmcache: all ## Compare Rangewell with Redis and Mooncake on LMCache's own benchmark (about 4 minutes)
	@scripts/install-peers.sh
	@scripts/install-engines.sh
	@.venv-engines/bin/python bench/engines/lmcache_stores.py $(BENCH_FLAGS)

figures: ## Write the tables and plots of docs/performance.md and docs/scaling.md from bench/results/
	@scripts/install-deps.sh figures
	$(VENV_PYTHON) -B bench/figures/tables.py
	$(VENV_PYTHON) -B bench/figures/plots.py

test-simulator: compile
	ctest --preset release -j $(JOBS) -R '^sim\.'

test: test-deps compile test-simulator ## Run the C++ tests, then those on pools of real processes, with shared memory and without
	ctest --preset release -j $(TEST_JOBS) -E '^sim\.'
	$(VENV_PYTHON) -B tests/audit/selftest.py >/dev/null
	$(PYTEST)
	RANGEWELL_SHARED_MEMORY=0 $(PYTEST) tests/cluster --ignore tests/cluster/api/test_shared_memory.py

test-engines: compile-package ## Test with real engines, which it installs in .venv-engines (8 GB)
	@scripts/install-engines.sh
	$(ENGINE_TESTS) tests/engines

test-releases: compile-package ## Run the engines' tests on their other releases, which take 3 GB more
	@scripts/install-engines.sh --all-releases
	for release in 0.33 0.34 0.35; do TEST_VLLM=$$release $(ENGINE_TESTS) tests/engines -k $$release || exit; done
	TEST_SGLANG=1.0.2 $(ENGINE_TESTS) tests/engines -k sglang
	TEST_VLLM=0.31 TEST_UNTESTED=1 $(ENGINE_TESTS) tests/engines -k "untested_release_serves and 0.31"

test-wheel: test-deps wheel ## Install the wheel for each Python, and test it
	rm -rf build-wheel/installed
	$(VENV_PYTHON) -m pip install --quiet --target build-wheel/installed dist/rangewell-*.whl
	$(ON_WHEEL) $(PYTEST) tests/packaged

test-engines-wheel: test-wheel ## Run the engines' tests on the wheel, in place of build/
	@PACKAGE_FOLDER=build-wheel/installed scripts/install-engines.sh
	$(ON_WHEEL) $(ENGINE_TESTS) tests/engines

test-large: test-deps all ## Restart the meta servers of a pool of a million objects (6 minutes, 6 GB)
	$(VENV_PYTHON) -m pytest tests/large

# It needs root and measures time, so .ci/run has only its self-test.
audit: configure ## Check a pool of real processes under faults against every promise (as root; 30 minutes on 8 cores)
	cmake --build build -j $(JOBS) --target rangewell_program rangewell_python rangewell_shared
	$(VENV_PYTHON) -B tests/audit/run.py $(AUDIT_FLAGS)

test-gpu: gpu-deps ## Test loads and saves on an NVIDIA GPU, with torch and transformers from .venv-engines
	.venv-engines/bin/python -m pytest tests/gpu

bench-gpu: gpu-deps ## Measure loads, saves and their cost to decoding on an NVIDIA GPU, into bench/results/gpu.json
	.venv-engines/bin/python bench/gpu/run.py

gpu-deps:
	@nvidia-smi -L 2>/dev/null | grep -q '^GPU' || { echo "This needs an NVIDIA GPU, and nvidia-smi finds none." >&2; exit 1; }
	@$(MAKE) --no-print-directory compile-package
	@scripts/install-engines.sh

test-sanitizers: test-asan test-asan-starved test-tsan ## Run the unit and cluster tests under ASan with UBSan, then TSan

test-asan: test-asan-simulator test-asan-real

test-tsan: test-tsan-real

# The simulator has a clock of its own, so the timeout is there only to end a hang.
test-asan-simulator: compile-asan
	scripts/sanitized.sh asan ctest --preset asan -j $(JOBS) --timeout 3000 -R '^sim\.'

# One of them runs the cluster tests over sockets. tests/cluster/api/test_shared_memory.py shares memory in both.
test-asan-real test-tsan-real: test-%-real: compile-%
	scripts/sanitized.sh $* ctest --preset $* -j $(TEST_JOBS) -E '^sim\.'
	RANGEWELL_SHARED_MEMORY=$(if $(filter asan,$*),0,1) scripts/sanitized.sh $* $(PYTEST) tests/cluster

test-asan-starved: compile-asan-starved
	scripts/sanitized.sh asan-starved $(PYTEST) tests/cluster/faults/test_descriptors.py

SEEDS ?= 150000
test-seeds: configure ## Run the simulator on SEEDS seeds, and a quarter as many hard ones (150,000 take about 3 core-hours)
	cmake --build build -j $(JOBS) --target rangewell-sim
	build/bin/rangewell-sim --seeds $(SEEDS) --jobs $(JOBS)
	build/bin/rangewell-sim --first 10000000 --seeds $$(($(SEEDS) / 4)) --jobs $(JOBS)

MODEL_SEEDS ?= 5000
test-model: ## Check the model of the metadata protocol on MODEL_SEEDS seeds of each kind (about two minutes)
	@scripts/install-deps.sh build
	@mkdir -p build-model
	$(CXX) -std=c++20 -O2 tests/model/model.cpp -o build-model/metadata-model
	echo 1 10000000 20000000 30000000 40000000 50000000 | tr ' ' '\n' | xargs -P $(JOBS) -I FIRST build-model/metadata-model check FIRST $(MODEL_SEEDS)
	$(CXX) -std=c++20 -O2 tests/model/receipts.cpp -o build-model/receipts-model
	build-model/receipts-model 100000
	$(CXX) -std=c++20 -O2 tests/model/puts.cpp -o build-model/puts-model
	build-model/puts-model
	$(CXX) -std=c++20 -O2 tests/model/late_puts.cpp -o build-model/late-puts-model
	build-model/late-puts-model
	$(CXX) -std=c++20 -O2 tests/model/membership/*.cpp -o build-model/membership-model
	build-model/membership-model one check 1 $(MODEL_SEEDS)
	build-model/membership-model one check 10000000 $(MODEL_SEEDS)

test-planted: all ## Plant bugs in a copy of the tree, one at a time, and show that the tests catch each
	$(VENV_PYTHON) tests/planted/plant.py --jobs $(JOBS)

RUNS ?= 1000000
fuzz: ## Give every decoder, and the range planner, RUNS inputs from libFuzzer
	@scripts/install-deps.sh build fuzz
	cmake --preset fuzz --log-level=WARNING
	cmake --build build-fuzz -j $(JOBS) --target tests/fuzz/all
	scripts/fuzz.sh $(RUNS) $(JOBS)

lint: test-deps ## Check the layout of all code, and the style and types of the Python
	scripts/style.sh check

tidy: compile-messages ## Check all C++ with clang-tidy (about an hour of one core). FILES=... checks only those
	@scripts/install-deps.sh tidy
	echo $(or $(FILES),$$(git ls-files '*.cc')) | xargs -n 1 -P $(JOBS) clang-tidy-19 -p build --quiet

tidy-new: compile-messages ## Check the C++ files that are newer than release 0.1.0 with clang-tidy
	@scripts/install-deps.sh tidy
	scripts/tidy-new.sh $(JOBS)

format: test-deps ## Lay out all code
	scripts/style.sh fix

clean: ## Delete the builds, the virtual environments and the tools' caches
	rm -rf build build-*/ .venv .venv-*/ .mypy_cache .pytest_cache .ruff_cache

help:
	@sed -n 's/^\([a-z-]*\):.*## /\1\t/p' Makefile | expand -t 18

# .venv imports the package from the build folder, so the client is compiled once for C++ and Python.
configure:
	@scripts/install-deps.sh build
	@cmake --preset release --log-level=WARNING >/dev/null
	@echo "$(CURDIR)/build/python" > "$$($(VENV_PYTHON) -c 'import site; print(site.getsitepackages()[0])')/rangewell.pth"

compile: configure
	cmake --build build -j $(JOBS)

compile-package: configure
	cmake --build build -j $(JOBS) --target src/cli/all python/all

compile-messages: configure
	cmake --build build -j $(JOBS) --target rangewell_wire rangewell_storage

# The first run of CTest writes the lists of tests. That happens here, since two later runs may start together.
compile-asan compile-tsan: compile-%: test-deps
	cmake --preset $* --log-level=WARNING
	cmake --build build-$* -j $(JOBS)
	scripts/sanitized.sh $* ctest --preset $* --show-only --quiet

compile-asan-starved: test-deps
	cmake --preset asan-starved --log-level=WARNING
	cmake --build build-asan-starved -j $(JOBS) --target rangewell_program rangewell_python

test-deps:
	@scripts/install-deps.sh build test
