"""Checks the folders: each of src/ includes only those before it in layers.txt, DuckDB's headers stay in the layers
that may use them, and no folder outgrows what a reader can take in.

A subfolder that layers.txt does not list is a part of its parent.
"""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
SOURCE = ROOT / "src"
RANKS = {Path(folder): rank for rank, folder in enumerate((SOURCE / "layers.txt").read_text().split())}
DUCKDB_LAYERS = (SOURCE / "duckdb_layers.txt").read_text().split()
INCLUDE = re.compile(r'^(?:#include|import) ["<]([^">]+)', re.MULTILINE)
MOST_FILES = 60


def rank(path: Path) -> int:
    return next((RANKS[folder] for folder in path.parents if folder in RANKS), -1)


def breaches() -> Iterator[str]:
    for path in sorted(SOURCE.glob("*/**/*.*")):
        name = path.relative_to(SOURCE)
        for included in INCLUDE.findall(path.read_text()):
            leaks_duckdb = included.startswith("duckdb") and name.parts[0] not in DUCKDB_LAYERS
            if leaks_duckdb or rank(Path(included)) > rank(name):
                yield f"src/{name} may not include {included}"


def crowded_folders() -> Iterator[str]:
    for top in (SOURCE, ROOT / "tests"):
        for folder, _, files in top.walk():
            if len(files) > MOST_FILES and folder.name != "__pycache__":
                yield f"{folder.relative_to(ROOT)} has {len(files)} files: divide it by subject"


if __name__ == "__main__":
    sys.exit("\n".join([*breaches(), *crowded_folders()]) or None)
