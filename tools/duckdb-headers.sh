#!/usr/bin/env bash
# Usage: duckdb-headers.sh DEPS
# Unpacks DuckDB's source into DEPS/duckdb. The conda-forge library ships without the internal headers that we use;
# DuckDB's own npm package of the same version has them.
exec "$(dirname "$0")/npm-unpack.sh" "$1/duckdb" duckdb 1.4.3 \
  502bcc065fabfd50fece0549300d2710063ea540e74a2c57e6c7d36342227186 package/src/duckdb
