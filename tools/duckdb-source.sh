#!/usr/bin/env bash
# Usage: duckdb-source.sh DEPS
# Unpacks DuckDB's source, which its own npm package holds, into DEPS/duckdb.
exec "$(dirname "$0")/npm-unpack.sh" "$1/duckdb" duckdb 1.4.3 \
  502bcc065fabfd50fece0549300d2710063ea540e74a2c57e6c7d36342227186 package/src/duckdb
