"""Usage: duckdb_patches.py apply | save SUBJECT | check

duckdb/patches has one patch for each subject, and its file `series` gives their order.

`apply` makes build-duckdb/source DuckDB's source with every patch. It touches only the files that change, and refuses
to overwrite edits, unless they are to another release than that of duckdb/release.txt.
`save` adds the edits made there to duckdb/patches/SUBJECT.patch, new or not, and fits the other patches to them.
`check` requires each patch to begin with its changes, each with a name, a kind, a reason and a test.
"""

import difflib
import hashlib
import json
import re
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
VERSION = (ROOT / "duckdb/release.txt").read_text().split()[0]
ORIGINAL = ROOT / f".deps/duckdb-{VERSION}"
PATCHES = ROOT / "duckdb/patches"
SERIES = PATCHES / "series"
SOURCE = ROOT / "build-duckdb/source"
APPLIED = ROOT / "build-duckdb/applied.json"  # The digest of each patched file, as this tool left it.
NEW_CHANGE = "Change: \nKind: \nReason: \nTest: \n\n"
CHANGE = re.compile(r"Change: \S+\nKind: (fault|dialect|embedding)\nReason: (.+\n)+Test: \S(.*\n?)+")

Files = dict[str, bytes]


def original(name: str) -> bytes:
    path = ORIGINAL / name
    return path.read_bytes() if path.exists() else b""


def digest(content: bytes) -> str:
    return hashlib.sha256(content).hexdigest()


def subjects() -> list[str]:
    listed = SERIES.read_text().split()
    if odd := set(listed) ^ {patch.stem for patch in PATCHES.glob("*.patch")}:
        raise SystemExit(f"{SERIES} and its folder disagree about {', '.join(sorted(odd))}.")
    return listed


def patch_of(subject: str) -> Path:
    return PATCHES / f"{subject}.patch"


def preamble(subject: str) -> str:
    return patch_of(subject).read_text().partition("--- a/")[0]


def stages(series: list[str]) -> Iterator[tuple[str, Files]]:
    """Gives each subject with the files that its patch changes, as they are after it."""
    with tempfile.TemporaryDirectory() as scratch:
        for subject in series:
            names = re.findall(r"^\+\+\+ b/(\S+)", patch_of(subject).read_text(), re.MULTILINE)
            for name in names:
                if not (path := Path(scratch, name)).exists():
                    path.parent.mkdir(parents=True, exist_ok=True)
                    path.write_bytes(original(name))
            command = ["patch", "--silent", "--force", "--strip=1", "--fuzz=0", "--input", str(patch_of(subject))]
            if subprocess.run(command, cwd=scratch).returncode != 0:
                raise SystemExit(f"{subject}.patch does not apply after the patches before it in the series.")
            yield subject, {name: Path(scratch, name).read_bytes() for name in names}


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
    before = applied()
    wanted = {name: content for _, files in stages(subjects()) for name, content in files.items()}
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


@dataclass
class Line:
    text: str
    added_by: str | None = None  # The release has it if no subject does.
    removed_by: str | None = None


class Weave:
    """Has all lines of one file, with the subject that adds or removes each, so that any subject can take an edit."""

    def __init__(self, name: str) -> None:
        self.name = name
        self.lines = [Line(text) for text in lines(original(name))]

    def edit(self, subject: str, content: bytes) -> None:
        places = [place for place, line in enumerate(self.lines) if line.removed_by is None]
        texts = lines(content)
        matcher = difflib.SequenceMatcher(None, [self.lines[place].text for place in places], texts)
        for kind, first, end, first_new, end_new in reversed(matcher.get_opcodes()):
            if kind == "equal":
                continue
            for place in places[first:end]:
                self.lines[place].removed_by = subject
            after = places[end - 1] + 1 if end else 0
            self.lines[after:after] = [Line(text, subject) for text in texts[first_new:end_new]]
        self.lines = [line for line in self.lines if not (line.added_by and line.removed_by)]

    def after(self, series: list[str]) -> list[str]:
        return [line.text for line in self.lines if line.added_by in (None, *series) and line.removed_by not in series]

    def diff(self, earlier: list[str], subject: str) -> str:
        before, after = self.after(earlier), self.after([*earlier, subject])
        return "".join(
            difflib.unified_diff(before, after, f"a/{self.name}", f"b/{self.name}", n=2) if before != after else ()
        )


def rewrite(edits: list[tuple[str, Files]], preambles: dict[str, str]) -> None:
    """Writes the patches that together make those edits. `preambles` has the subjects in the order of the series."""
    weaves = {name: Weave(name) for name in sorted({name for _, files in edits for name in files})}
    for subject, files in edits:
        for name, content in files.items():
            weaves[name].edit(subject, content)
    series = list(preambles)
    for place, subject in enumerate(series):
        diffs = (weave.diff(series[:place], subject) for weave in weaves.values())
        patch_of(subject).write_text(preambles[subject] + "".join(diffs))
    SERIES.write_text("".join(f"{subject}\n" for subject in series))


def save(subject: str) -> None:
    apply()  # Or a patch that has come since would be saved in reverse.
    known = applied()
    present = {str(path.relative_to(SOURCE)): path.read_bytes() for path in SOURCE.rglob("*") if path.is_file()}
    edited = {name: now for name, now in present.items() if digest(now) != known.get(name, digest(original(name)))}
    preambles = {one: preamble(one) for one in subjects()}
    preambles.setdefault(subject, NEW_CHANGE)
    rewrite([*stages(subjects()), (subject, edited)], preambles)
    apply()


def check() -> None:
    for subject in subjects():
        if not all(CHANGE.fullmatch(change) for change in preamble(subject).strip().split("\n\n")):
            raise SystemExit(
                f"{subject}.patch: begin with a paragraph for each change, "
                "of Change:, Kind: (fault, dialect or embedding), Reason: and Test:."
            )


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["apply"]:
            apply()
        case ["save", given]:
            save(given)
        case ["check"]:
            check()
        case _:
            raise SystemExit(__doc__)
