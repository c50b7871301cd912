#!/usr/bin/env bash
# Usage: npm-unpack.sh FOLDER PACKAGE VERSION SHA256 PATH
# Makes FOLDER a copy of the folder PATH in an npm package, unless it is one already. Runs none of the package's scripts.
set -euo pipefail
folder=$1 package=$2 version=$3 sha256=$4 path=$5

[ -f "$folder/.version-$version" ] && exit 0
work=$(mktemp -d "$(dirname "$folder")/unpack.XXXXXX")
trap 'rm -rf "$work"' EXIT
if ! command -v npm >/dev/null; then
  echo nodejs=22 >"$work/packages.txt"
  "$(dirname "$0")/conda-env.sh" "$work/node" "$work/packages.txt"
  PATH=$work/node/bin:$PATH
fi
echo "Fetching $package $version"
archive=$work/$(cd "$work" && npm pack --silent --ignore-scripts "$package@$version")
echo "$sha256  $archive" | sha256sum --check --quiet
tar -xzf "$archive" -C "$work" "$path"
touch "$work/$path/.version-$version"
rm -rf "$folder"
mv "$work/$path" "$folder"
