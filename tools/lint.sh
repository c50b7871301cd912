#!/usr/bin/env bash
# Usage: lint.sh BUILD [PATH...]
# Checks formatting, layering, C++ and Python. With paths, clang-tidy looks only under them.
set -euo pipefail
build=$1
shift
sources() { git ls-files --cached --others --exclude-standard -- "$@"; }

sources '*.cpp' '*.h' '*.proto' | xargs -r clang-format --dry-run --Werror
ruff format --quiet --check .
ruff check --quiet .
sources '*.py' ':!tests' | xargs -r mypy --no-error-summary
python tools/check_layers.py

# Clang cannot read GCC's precompiled headers, so it gets the compile commands without them.
mkdir -p "$build/tidy"
sed -E 's/ -Winvalid-pch//; s/ -fpch-preprocess//; s/ -include [^ ]*cmake_pch.hxx//' \
  "$build/compile_commands.json" >"$build/tidy/compile_commands.json"
sources "${@:-.}" | { grep '\.cpp$' || true; } | xargs -r ls -S |
  xargs -r -P "${JOBS:-1}" -n 1 clang-tidy --quiet -p "$build/tidy" 2> >(grep -v 'warnings\? generated' >&2)
