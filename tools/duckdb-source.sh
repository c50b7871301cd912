#!/usr/bin/env bash
# Usage: duckdb-source.sh DEPS
# Unpacks DuckDB's source, which its own npm package holds, into DEPS/duckdb-VERSION.
set -euo pipefail
tools=$(dirname "$0")
read -r version sha256 <"$tools/../duckdb/release.txt"
exec "$tools/npm-unpack.sh" "$1/duckdb-$version" duckdb "$version" "$sha256" package/src/duckdb
