"""Usage: package.py BINARY OUTPUT_DIR

Packs the program, the libraries that it takes from the build environment, their licences and the manual into an
archive that runs from any folder. Run it with that environment's Python. Prints the archive's path.
"""

import json
import re
import shutil
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[1]
ENVIRONMENT = Path(sys.prefix).resolve()
# We build DuckDB ourselves, and take only its licence from libduckdb, whose release may be another.
OWN_VERSIONS = {"libduckdb": (ROOT / "duckdb/release.txt").read_text().split()[0]}
COMPILED_IN_PACKAGES = {"cli11", "jwt-cpp", "libboost-headers", "libduckdb", "libhwy", "nlohmann_json"}
INSTALL_SECTION = """## Install

This folder runs in place, on x86-64 Linux with glibc 2.28 or newer. It does not include `psql`.

```sh
export PATH=$PWD/bin:$PATH
```

"""


def run(*command: str | Path) -> str:
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def needed_libraries(binary: Path) -> dict[str, Path]:
    """By the name that the loader asks for. Only the C library is left to the host."""
    found = {name: Path(path).resolve() for name, path in re.findall(r"(\S+) => (/.*) \(0x", run("ldd", binary))}
    return {name: path for name, path in found.items() if path.is_relative_to(ENVIRONMENT)}


def install(source: Path, target: Path, library_path: str) -> None:
    """Libraries name the environment as the place of their configuration, certificates and plug-ins. Whoever owned
    that path on another host would control them, so it becomes one of the same length under which nothing can exist."""
    built_in = bytes(ENVIRONMENT)
    nowhere = b"/dev/null".ljust(len(built_in), b"/")
    if len(nowhere) != len(built_in):
        raise SystemExit(f"The path {ENVIRONMENT} is too short to be replaced.")
    target.parent.mkdir(parents=True, exist_ok=True)
    target.write_bytes(source.read_bytes().replace(built_in, nowhere))
    target.chmod(0o755)
    run(ENVIRONMENT / "bin/strip", "--strip-debug", target)
    run(ENVIRONMENT / "bin/patchelf", "--force-rpath", "--set-rpath", library_path, target)


def packages_holding(libraries: list[Path]) -> list[dict[str, Any]]:
    files = {str(library.relative_to(ENVIRONMENT)) for library in libraries}
    packages = [json.loads(record.read_text()) for record in sorted(ENVIRONMENT.glob("conda-meta/*.json"))]
    return [each for each in packages if each["name"] in COMPILED_IN_PACKAGES or not files.isdisjoint(each["files"])]


def copy_licences(packages: list[dict[str, Any]], target: Path) -> None:
    for package in packages:
        folder = target / package["name"]
        folder.mkdir(parents=True)
        unpacked = Path(package["link"]["source"]) / "info/licenses"
        if unpacked.is_dir():
            shutil.copytree(unpacked, folder, dirs_exist_ok=True)
        for file in package["files"]:
            if file.startswith("share/licenses/"):
                shutil.copy(ENVIRONMENT / file, folder)
        if not any(folder.iterdir()):
            raise SystemExit(f"{package['name']}'s licence has left the package cache: remove .deps/env and try again.")
    versions = {package["name"]: package["version"] for package in packages} | OWN_VERSIONS
    index = "".join(f"{each['name']} {versions[each['name']]}: {each['license']}\n" for each in packages)
    (target / "INDEX").write_text("Varve includes these conda-forge packages.\n\n" + index)


def copy_manual(target: Path) -> None:
    """With all that it links to. The archive has no source, so its README says how to install and not how to build."""
    for folder in ("deploy", "docs", "journal"):
        shutil.copytree(ROOT / folder, target / folder)
    shutil.copy(ROOT / "CHANGELOG.md", target)
    readme = (ROOT / "README.md").read_text(encoding="utf-8")
    readme = re.sub(r"^## Build\n.*?(?=^## )", INSTALL_SECTION, readme, flags=re.DOTALL | re.MULTILINE)
    (target / "README.md").write_text(readme, encoding="utf-8")


def without_owner(entry: tarfile.TarInfo) -> tarfile.TarInfo:
    return entry.replace(uid=0, gid=0, uname="", gname="", deep=False)


def main(binary: Path, output: Path) -> None:
    name = f"varve-{run(binary, '--version').split()[-1]}-linux-x86_64"
    libraries = needed_libraries(binary)
    output.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory() as scratch:
        stage = Path(scratch) / name
        install(binary, stage / "bin/varve", "$ORIGIN/../lib")
        for library, source in libraries.items():
            install(source, stage / "lib" / library, "$ORIGIN")
        copy_licences(packages_holding(list(libraries.values())), stage / "licences")
        copy_manual(stage)
        with tarfile.open(output / f"{name}.tar.gz", "w:gz", compresslevel=4) as archive:
            archive.add(stage, name, filter=without_owner)
    print(output / f"{name}.tar.gz")


if __name__ == "__main__":
    if len(sys.argv) != 3:
        raise SystemExit(__doc__)
    main(Path(sys.argv[1]).resolve(), Path(sys.argv[2]))
