"""Nodes run each other's plans only if their DuckDB has the same patches."""

import hashlib
from pathlib import Path

from tests.support.cluster import default_binary


def test_the_plan_format_names_the_patches():
    digest = ""
    for patch in sorted((Path(__file__).parents[3] / "duckdb/patches").glob("*.patch")):
        digest = hashlib.sha256((digest + hashlib.sha256(patch.read_bytes()).hexdigest()).encode()).hexdigest()
    assert digest[:16].encode() in default_binary().read_bytes()
