"""Usage: tidy.py BUILD JOBS PASSES SOURCE...

Runs clang-tidy on the sources that have not passed it in their present state. The folder PASSES has an empty file for
each pass, named by a digest of all that decides the result: the program, its configuration, the flags, and the content
of every file that the preprocessor reads. No digest depends on the checkout's folder, so checkouts share their passes.
"""

import functools
import hashlib
import json
import re
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

type Entry = dict[str, str]  # One compilation in compile_commands.json.

GCC_HEADER = re.compile(r" -Winvalid-pch(?: -x c\+\+-header)? -include (\S+/([^/]+)\.dir/cmake_pch\.hxx)")
MOST_PASSES = 50_000


def run(command: str | list[str]) -> bool:
    result = subprocess.run(command, shell=isinstance(command, str), capture_output=True, text=True)
    if result.returncode != 0:
        print(result.stdout + result.stderr, file=sys.stderr)
    return result.returncode == 0


def write_commands(path: Path, entries: list[Entry], header: str) -> None:
    """Writes the commands for Clang, with `header` in the place of GCC's precompiled one, which it cannot read."""
    commands = (GCC_HEADER.sub(header, entry["command"].replace(" -fpch-preprocess", "")) for entry in entries)
    path.write_text(json.dumps([e | {"command": command} for e, command in zip(entries, commands, strict=True)]))


def precompile_commands(entries: list[Entry], folder: Path) -> list[str]:
    commands = []
    for entry in entries:
        command = entry["command"].replace(" -fpch-preprocess", "")
        if entry["file"].endswith("cmake_pch.hxx.cxx") and (header := GCC_HEADER.search(command)):
            flags = command[command.index(" ") : header.start()]
            source = f"-x c++-header -Xclang -include -Xclang {header[1]} {entry['file']}"
            commands.append(f"clang -c {flags} -fpch-instantiate-templates {source} -o {folder}/{header[2]}.pch")
    return commands


def files_read(entries: list[Entry], folder: Path, jobs: int) -> dict[str, list[str]]:
    """Gives the files that the preprocessor reads for each source. One that it cannot get through is left out."""
    commands = folder / "without_precompiled_headers.json"
    write_commands(commands, entries, r" -Xclang -include -Xclang \1")
    resources = subprocess.check_output(["clang", "-print-resource-dir"], text=True).strip()
    commands.write_text(commands.read_text().replace(" -c ", f" -resource-dir {resources} -c "))
    scan = ["clang-scan-deps", f"-compilation-database={commands}", "-j", str(jobs)]
    read: dict[str, list[str]] = {}
    for rule in subprocess.run(scan, capture_output=True, text=True).stdout.replace("\\\n", "").splitlines():
        _, source, *headers = rule.split()
        read.setdefault(source, []).extend(headers)
    return read


@functools.cache
def content_digest(path: str) -> str:
    return hashlib.sha256(Path(path).read_bytes()).hexdigest()


def state_digests(entries: list[Entry], folder: Path, jobs: int) -> dict[str, str]:
    """Gives, for each source, the name of its pass."""
    version = subprocess.check_output(["clang-tidy", "--version"], text=True)
    digests = {}
    for source, headers in files_read(entries, folder, jobs).items():
        configurations = [str(path) for above in Path(source).parents if (path := above / ".clang-tidy").exists()]
        files = sorted({__file__, source, *headers, *configurations})
        facts = [entry["command"] for entry in entries if entry["file"] == source]
        facts += [f"{path} {content_digest(path)}" for path in files]
        state = sorted(fact.replace(f"{Path.cwd()}/", "") for fact in facts)
        digests[source] = hashlib.sha256("\n".join([version, *state]).encode()).hexdigest()
    return digests


def forget_least_used(passes: Path) -> None:
    for path in sorted(passes.iterdir(), key=lambda path: path.stat().st_mtime, reverse=True)[MOST_PASSES:]:
        path.unlink()


def main(build: Path, jobs: int, passes: Path, sources: set[str]) -> bool:
    start, folder = time.monotonic(), build / "tidy"
    folder.mkdir(exist_ok=True)
    passes.mkdir(exist_ok=True)
    entries = json.loads((build / "compile_commands.json").read_text())
    own_entries = [entry for entry in entries if entry["file"] in sources]
    before = state_digests(own_entries, folder, jobs)
    known = {source for source, digest in before.items() if (passes / digest).exists()}
    unknown = sorted(sources - known, key=lambda source: Path(source).stat().st_size, reverse=True)
    passed = set(known)
    if unknown:
        write_commands(folder / "compile_commands.json", entries, rf" -include-pch {folder}/\2.pch")
        with ThreadPoolExecutor(jobs) as pool:
            if not all(pool.map(run, precompile_commands(entries, folder))):
                return False
            results = pool.map(run, (["clang-tidy", "--quiet", "-p", str(folder), source] for source in unknown))
            passed |= {source for source, result in zip(unknown, results, strict=True) if result}
    # If a file was edited meanwhile, nobody knows which of its states was checked.
    content_digest.cache_clear()
    after = state_digests(own_entries, folder, jobs) if unknown else before
    for source, digest in before.items() & after.items():
        if source in passed:
            (passes / digest).touch()
    forget_least_used(passes)
    print(
        f"clang-tidy checked {len(unknown)} files in {time.monotonic() - start:.0f} s; {len(known)} had passed before"
    )
    return passed == sources


if __name__ == "__main__":
    build, jobs, passes, *sources = sys.argv[1:]
    paths = {str(Path(source).resolve()) for source in sources}
    sys.exit(0 if main(Path(build).resolve(), int(jobs), Path(passes), paths) else 1)
