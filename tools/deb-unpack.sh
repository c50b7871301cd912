#!/usr/bin/env bash
# Usage: deb-unpack.sh FOLDER PACKAGE...
# Makes FOLDER hold the files of Debian packages, unless it already does. Needs no root.
set -euo pipefail
folder=$1
shift

[ -d "$folder" ] && exit 0
work=$(mktemp -d "$(dirname "$folder")/unpack.XXXXXX")
trap 'rm -rf "$work"' EXIT
echo "Fetching $*"
# Lists of its own, as the host's may be missing or old.
mkdir -p "$work/lists/partial"
apt=(apt-get -qq -o "Dir::State::Lists=$work/lists" -o "Dir::Cache=$work" -o "APT::Sandbox::User=$(id -un)")
"${apt[@]}" update
(cd "$work" && "${apt[@]}" download "$@")
for package in "$work"/*.deb; do dpkg --extract "$package" "$work/files"; done
mv "$work/files" "$folder"
