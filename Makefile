DEPS := $(abspath $(or $(realpath .deps),.deps))
ENV := $(DEPS)/env
BUILD ?= build
SANITIZE ?=
TARGET ?= varve
# A compiler that includes DuckDB's planner needs up to 2 GB.
JOBS ?= $(shell awk -v cpus=$$(nproc) '/MemTotal/ { n = int($$2 / 2e6); print n < 1 ? 1 : n < cpus ? n : cpus }' /proc/meminfo)
RUN_SUITES = python tools/run_suites.py $(DEPS) $(JOBS)
CLIENT_TESTS := tests/clients tests/iceberg

export PATH := $(ENV)/bin:$(PATH)
export CCACHE_DIR := $(DEPS)/ccache
export CCACHE_MAXSIZE ?= 10G
export CCACHE_BASEDIR := $(CURDIR)
export CCACHE_NOHASHDIR := 1
export CCACHE_SLOPPINESS := pch_defines,time_macros,include_file_mtime,include_file_ctime

.PHONY: build bench demo package deps duckdb configure test unit tpc-data deploy-tools integration client-tools clients
.PHONY: python-tests sanitize fuzz lint format clean

# Stages that run side by side take turns in a build folder.
build: configure
	@flock $(BUILD) cmake --build $(BUILD) --parallel $(JOBS) --target $(TARGET)

demo: build
	@VARVE_BINARY=$(abspath $(BUILD))/bin/varve python -m tools.demo

bench: build
	@tools/conda-env.sh $(DEPS)/bench bench/environment.txt
	@tools/npm-unpack.sh $(DEPS)/clickhouse @chdb/lib-linux-x64-gnu 26.7.3-stable.1 \
		c0d32b129e988f2b9a9a31c9141aecf5e1e2453f9a079efc4d36ab8e3f92b2ad package
	@VARVE_BINARY=$(abspath $(BUILD))/bin/varve $(DEPS)/bench/bin/python -m bench $(ARGS)

package: build
	@python tools/package.py $(BUILD)/bin/varve dist

deps:
	@mkdir -p $(DEPS)
	@tools/conda-env.sh $(ENV) tools/environment.txt
	@tools/duckdb-source.sh $(DEPS)

duckdb: deps
	@flock duckdb python tools/duckdb_patches.py apply
	@test -f build-duckdb/build.ninja || cmake -S duckdb -B build-duckdb -G Ninja --log-level=WARNING \
		-DCMAKE_CXX_COMPILER=$(ENV)/bin/g++
	@flock build-duckdb cmake --build build-duckdb --parallel $(JOBS)

configure: duckdb
	@test -f $(BUILD)/build.ninja || cmake -S . -B $(BUILD) -G Ninja --log-level=WARNING \
		-DCMAKE_CXX_COMPILER=$(ENV)/bin/g++ -DCMAKE_PREFIX_PATH=$(ENV) -DVARVE_SANITIZE=$(SANITIZE)

test:
	@tools/test.sh $(JOBS)

unit:
	@$(MAKE) --no-print-directory build TARGET=all
	@ctest --test-dir $(BUILD) --parallel $(JOBS) --output-on-failure --progress

tpc-data: deps
	@tools/conda-env.sh $(DEPS)/tpc tools/tpc-environment.txt
	@$(DEPS)/tpc/bin/python tools/tpc_data.py $(DEPS)/tpc-data

deploy-tools: deps
	@tools/conda-env.sh $(DEPS)/deploy tools/deploy-environment.txt
	@tools/deb-unpack.sh $(DEPS)/deploy-linters systemd libsystemd-shared prometheus

integration: build tpc-data deploy-tools
	@$(RUN_SUITES) $(filter-out $(CLIENT_TESTS),$(patsubst %/,%,$(wildcard tests/*/)))

client-tools: deps
	@tools/conda-env.sh $(DEPS)/clients tools/clients-environment.txt
	@tools/conda-env.sh $(DEPS)/analysis tools/analysis-environment.txt
	@tools/conda-env.sh $(DEPS)/iceberg tools/iceberg-environment.txt
	@tools/deb-unpack.sh $(DEPS)/jdbc libpostgresql-jdbc-java
	@tools/deb-unpack.sh $(DEPS)/pgbouncer pgbouncer
	@test -d $(DEPS)/node-pg/node_modules/pg-cursor || PATH=$(DEPS)/clients/bin:$$PATH npm install --silent \
		--ignore-scripts --no-package-lock --no-save --prefix $(DEPS)/node-pg pg@8.23.1 pg-cursor@2.22.1
	@test -d $(DEPS)/cube/node_modules/@cubejs-backend/postgres-driver || PATH=$(DEPS)/clients/bin:$$PATH npm install \
		--silent --ignore-scripts --no-audit --no-update-notifier --no-package-lock --no-save --prefix $(DEPS)/cube \
		@cubejs-backend/schema-compiler@1.7.43 @cubejs-backend/postgres-driver@1.7.43

clients: build client-tools
	@$(RUN_SUITES) $(CLIENT_TESTS)

# This runs the suites of `integration` and `clients` side by side.
python-tests: build tpc-data deploy-tools client-tools
	@$(RUN_SUITES) tests

sanitize: sanitize-address sanitize-thread

build-sanitize-%:
	@$(MAKE) --no-print-directory build BUILD=build-$* SANITIZE=$*

sanitize-%: build-sanitize-%
	@VARVE_BINARY=$(abspath build-$*)/bin/varve python -m pytest tests/faults/test_faults.py \
		--numprocesses $$(( $(JOBS) < 16 ? 1 : 3 ))

# FUZZ names targets; without it, all run.
FUZZ_SECONDS ?= 180
fuzz: build
	@cmake -S tests/fuzz/instrumented -B build-fuzz -G Ninja --log-level=WARNING -DORDINARY_BUILD=$(abspath $(BUILD)) \
		-DCMAKE_CXX_COMPILER=$(ENV)/bin/clang++-22 -DCMAKE_PREFIX_PATH=$(ENV)
	@cmake --build build-fuzz --parallel $(JOBS)
	@tools/fuzz.sh build-fuzz $(FUZZ_SECONDS) $(JOBS) $(FUZZ)

lint:
	@$(MAKE) --no-print-directory build TARGET=protos
	@JOBS=$(JOBS) tools/lint.sh $(BUILD) $(DEPS)/tidy-passes $(FILES)

format: deps
	@git ls-files -co --exclude-standard '*.cpp' '*.h' '*.proto' | xargs -r clang-format -i
	@ruff format --quiet .

clean:
	rm -rf build build-* dist
