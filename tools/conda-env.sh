#!/usr/bin/env bash
# Usage: conda-env.sh PREFIX PACKAGE_LIST
# Makes PREFIX hold the listed conda-forge packages; does nothing if it already does.
set -euo pipefail
prefix=$1
list=$2

cmp -s "$list" "$prefix/.packages" && exit 0
installer=$(command -v micromamba || command -v mamba || command -v conda) || {
  echo "Varve needs micromamba, mamba or conda on PATH: install one of them and run make again." >&2
  exit 1
}
verb=create
[ -d "$prefix/conda-meta" ] && verb=install
mapfile -t packages < <(grep -Ev '^(#|$)' "$list")
echo "Installing $list into $prefix"
"$installer" "$verb" --yes --quiet --prefix "$prefix" --override-channels --channel conda-forge "${packages[@]}"
cp "$list" "$prefix/.packages"
