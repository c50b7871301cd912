#!/usr/bin/env bash
# Usage: deb-unpack.sh FOLDER PACKAGE
# Makes FOLDER hold the files of a Debian package, unless it already does. Needs no root.
set -euo pipefail
folder=$1 package=$2

[ -d "$folder" ] && exit 0
work=$(mktemp -d "$(dirname "$folder")/unpack.XXXXXX")
trap 'rm -rf "$work"' EXIT
echo "Fetching $package"
# Lists of its own, as the host's may be missing or old.
mkdir -p "$work/lists/partial"
apt=(apt-get -qq -o "Dir::State::Lists=$work/lists" -o "Dir::Cache=$work" -o "APT::Sandbox::User=$(id -un)")
"${apt[@]}" update
(cd "$work" && "${apt[@]}" download "$package")
dpkg --extract "$work"/*.deb "$work/files"
mv "$work/files" "$folder"
