"""Usage: duckdb_patches.py apply | save NAME | check

`apply` makes build-duckdb/source DuckDB's source with every patch of duckdb/patches. It touches only the files that
change, and refuses to overwrite edits, unless they are to another release than that of duckdb/release.txt.
`save` moves the edits made there into duckdb/patches/NAME.patch, new or not.
`check` requires each patch to begin with its kind, its reason and its test.
"""

import difflib
import hashlib
import json
import re
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Iterable
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
VERSION = (ROOT / "duckdb/release.txt").read_text().split()[0]
ORIGINAL = ROOT / f".deps/duckdb-{VERSION}"
PATCHES = ROOT / "duckdb/patches"
SOURCE = ROOT / "build-duckdb/source"
APPLIED = ROOT / "build-duckdb/applied.json"  # The digest of each patched file, as this tool left it.
NEW_PREAMBLE = "Kind: \nReason: \nTest: \n\n"
PREAMBLE = re.compile(r"Kind: (fault|dialect|embedding)\nReason: (.+\n)+Test: \S")

Files = dict[str, bytes]


def original(name: str) -> bytes:
    path = ORIGINAL / name
    return path.read_bytes() if path.exists() else b""


def digest(content: bytes) -> str:
    return hashlib.sha256(content).hexdigest()


def patched(patches: Iterable[Path]) -> Files:
    """The files that those patches change, as they are afterwards."""
    with tempfile.TemporaryDirectory() as scratch:
        names: set[str] = set()
        for patch in sorted(patches):
            for name in set(re.findall(r"^\+\+\+ b/(\S+)", patch.read_text(), re.MULTILINE)) - names:
                names.add(name)
                Path(scratch, name).parent.mkdir(parents=True, exist_ok=True)
                Path(scratch, name).write_bytes(original(name))
            command = ["patch", "--silent", "--force", "--strip=1", "--fuzz=0", "--input", str(patch)]
            if subprocess.run(command, cwd=scratch).returncode != 0:
                raise SystemExit(f"{patch.name} does not apply after the patches that sort before it.")
        return {name: Path(scratch, name).read_bytes() for name in names}


def applied() -> dict[str, str]:
    return dict(json.loads(APPLIED.read_text())) if APPLIED.exists() else {}


def start_anew() -> None:
    """Another release has other files, so its build goes too. The copies are dated now, to be newer than any object."""
    if SOURCE.parent.exists():
        shutil.rmtree(SOURCE.parent)
    shutil.copytree(ORIGINAL, SOURCE, copy_function=shutil.copy)


def apply() -> None:
    if not APPLIED.exists() or not (SOURCE / f".version-{VERSION}").exists():
        start_anew()
    before, wanted = applied(), patched(PATCHES.glob("*.patch"))
    changes = {}
    for name in before.keys() | wanted.keys():
        content, last = wanted.get(name, original(name)), before.get(name, digest(original(name)))
        path = SOURCE / name
        present = digest(path.read_bytes() if path.exists() else b"")
        if digest(content) in (last, present):
            continue
        if present != last:
            raise SystemExit(f"{path} has edits that are in no patch, and the patches change it too.")
        changes[path] = content
    for path, content in changes.items():
        path.write_bytes(content)
    APPLIED.write_text(json.dumps({name: digest(content) for name, content in wanted.items()}))


def lines(content: bytes) -> list[str]:
    return [line.decode() for line in content.splitlines(keepends=True)]  # Text would split at form feeds too.


def save(name: str) -> None:
    apply()  # Or a patch that has come since would be saved in reverse.
    target = PATCHES / f"{name}.patch"
    others = patched(patch for patch in PATCHES.glob("*.patch") if patch != target)
    text = target.read_text().partition("--- a/")[0] if target.exists() else NEW_PREAMBLE
    for path in sorted(path for path in SOURCE.rglob("*") if path.is_file()):
        file = str(path.relative_to(SOURCE))
        before, after = others.get(file, original(file)), path.read_bytes()
        if before != after:
            text += "".join(difflib.unified_diff(lines(before), lines(after), f"a/{file}", f"b/{file}", n=2))
    target.write_text(text)
    apply()


def check() -> None:
    if names := [patch.name for patch in sorted(PATCHES.glob("*.patch")) if not PREAMBLE.match(patch.read_text())]:
        raise SystemExit(f"{', '.join(names)}: begin with Kind: (fault, dialect or embedding), Reason: and Test:.")


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["apply"]:
            apply()
        case ["save", patch_name]:
            save(patch_name)
        case ["check"]:
            check()
        case _:
            raise SystemExit(__doc__)
