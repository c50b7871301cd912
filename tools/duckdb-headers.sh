#!/usr/bin/env bash
# Usage: duckdb-headers.sh DEPS
# Unpacks DuckDB's source into DEPS/duckdb. The conda-forge library ships without the internal headers that we use;
# DuckDB's own npm package of the same version has them.
set -euo pipefail
deps=$1
version=1.4.3
sha256=502bcc065fabfd50fece0549300d2710063ea540e74a2c57e6c7d36342227186

[ -f "$deps/duckdb/.version-$version" ] && exit 0
work=$(mktemp -d "$deps/unpack.XXXXXX")
trap 'rm -rf "$work"' EXIT
if ! command -v npm >/dev/null; then
  echo nodejs=22 >"$work/packages.txt"
  "$(dirname "$0")/conda-env.sh" "$work/node" "$work/packages.txt"
  PATH=$work/node/bin:$PATH
fi
echo "Fetching DuckDB $version's headers"
(cd "$work" && npm pack --silent "duckdb@$version" >/dev/null)
echo "$sha256  $work/duckdb-$version.tgz" | sha256sum --check --quiet
tar -xzf "$work/duckdb-$version.tgz" -C "$work" package/src/duckdb
touch "$work/package/src/duckdb/.version-$version"
rm -rf "$deps/duckdb"
mv "$work/package/src/duckdb" "$deps/duckdb"
