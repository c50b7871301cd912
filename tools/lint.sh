#!/usr/bin/env bash
# Usage: lint.sh BUILD PASSES [PATH...]
# Checks formatting, layering, links, patches, C++ and Python. With paths, clang-tidy looks only under them.
# PASSES is the folder in which tidy.py remembers what has passed.
set -uo pipefail
build=$1
passes=$2
shift 2
sources() { git ls-files --cached --others --exclude-standard -- "$@"; }

# One check's findings should not hide another's.
status=0
trap 'status=1' ERR
sources '*.cpp' '*.h' '*.proto' | xargs -r clang-format --dry-run --Werror
ruff format --quiet --check .
ruff check --quiet .
sources '*.py' ':!tests' | xargs -r mypy --no-error-summary
python tools/check_layers.py
python tools/check_links.py
python tools/duckdb_patches.py check
# What is in duckdb/ belongs to DuckDB's build, whose flags this one lacks.
sources "${@:-.}" | awk '/\.cpp$/ && !/^duckdb\//' | xargs -r python tools/tidy.py "$build" "${JOBS:-1}" "$passes"
exit $status
