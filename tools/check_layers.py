"""Fails if a folder of src/ includes a later layer, or if DuckDB's headers leak out of the layers that may use them."""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

SOURCE = Path(__file__).resolve().parent.parent / "src"
LAYERS = (SOURCE / "layers.txt").read_text().split()
DUCKDB_LAYERS = (SOURCE / "duckdb_layers.txt").read_text().split()
INCLUDE = re.compile(r'^#include ["<]([^/">.]+)', re.MULTILINE)


def breaches() -> Iterator[str]:
    for rank, layer in enumerate(LAYERS):
        for path in sorted((SOURCE / layer).rglob("*.*")):
            for included in INCLUDE.findall(path.read_text()):
                if included in LAYERS[rank + 1 :] or (included == "duckdb" and layer not in DUCKDB_LAYERS):
                    yield f"{path.relative_to(SOURCE.parent)} may not include {included}"


if __name__ == "__main__":
    sys.exit("\n".join(breaches()) or None)
