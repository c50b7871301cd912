"""A settled database that runs start from."""

import json
import os
import shutil
from dataclasses import dataclass, field
from pathlib import Path
from typing import Self

from bench.harness.portal.writes import Write

NOTES = "notes.json"


@dataclass
class Saved:
    """Its folder has the stand-in's `store`, and in `rows` those of the writes so far, which an oracle must replay."""

    folder: Path
    first_version: int = 0
    writes: list[Write] = field(default_factory=list)
    figures: dict[str, str] = field(default_factory=dict)  # They tell how it was loaded and how it settled.

    def write_notes(self) -> None:
        writes = [
            {"kind": one.kind, "sql": one.sql, "version": one.version, "rows": {t: f.name for t, f in one.rows.items()}}
            for one in self.writes
        ]
        notes = {"first_version": self.first_version, "writes": writes, "figures": self.figures}
        (self.folder / NOTES).write_text(json.dumps(notes))

    @classmethod
    def read(cls, folder: Path) -> Self:
        notes = json.loads((folder / NOTES).read_text())
        writes = [
            Write(**one | {"rows": {table: folder / "rows" / name for table, name in one["rows"].items()}})
            for one in notes["writes"]
        ]
        return cls(folder, notes["first_version"], writes, notes["figures"])


def link_store(source: Path, target: Path) -> None:
    """Gives the folder `target` the store of the folder `source`. Hard links will do, since the stand-in replaces an
    object's file and never changes it."""
    shutil.copytree(source / "store/data", target / "store/data", copy_function=os.link)
