"""Usage: tidy.py BUILD JOBS SOURCE...

Runs clang-tidy. Clang cannot read GCC's precompiled headers, so it gets its own.
"""

import json
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

GCC_HEADER = re.compile(r" -Winvalid-pch(?: -x c\+\+-header)? -include (\S+/([^/]+)\.dir/cmake_pch\.hxx)")


def run(command: str | list[str]) -> bool:
    result = subprocess.run(command, shell=isinstance(command, str), capture_output=True, text=True)
    if result.returncode != 0:
        print(result.stdout + result.stderr, file=sys.stderr)
    return result.returncode == 0


def translate_commands(build: Path, folder: Path) -> list[str]:
    """Writes Clang's compile commands into `folder`, and gives those that make its precompiled headers."""
    entries = json.loads((build / "compile_commands.json").read_text())
    precompile = []
    for entry in entries:
        command = entry["command"].replace(" -fpch-preprocess", "")
        if entry["file"].endswith("cmake_pch.hxx.cxx") and (header := GCC_HEADER.search(command)):
            flags = command[command.index(" ") : header.start()]
            output = folder / f"{header[2]}.pch"
            source = f"-x c++-header -Xclang -include -Xclang {header[1]} {entry['file']}"
            precompile.append(f"clang -c {flags} -fpch-instantiate-templates {source} -o {output}")
        entry["command"] = GCC_HEADER.sub(rf" -include-pch {folder}/\2.pch", command)
    folder.mkdir(exist_ok=True)
    (folder / "compile_commands.json").write_text(json.dumps(entries))
    return precompile


def main() -> bool:
    build, jobs, *sources = sys.argv[1:]
    folder = Path(build, "tidy").resolve()
    sources.sort(key=lambda source: Path(source).stat().st_size, reverse=True)
    with ThreadPoolExecutor(int(jobs)) as pool:
        if not all(pool.map(run, translate_commands(Path(build), folder))):
            return False
        return all(list(pool.map(run, (["clang-tidy", "--quiet", "-p", str(folder), source] for source in sources))))


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
