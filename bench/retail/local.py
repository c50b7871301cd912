"""Fills a cluster on this host from the source files."""

import subprocess
import time
from pathlib import Path

from bench.harness.varve_cluster import load_missing_tables
from bench.retail.data import WIDE_VIEW, Retailer
from tools.local_cluster import Cluster

WRITTEN_TABLES = ("sales", "products", "stores")


def start_afresh(cluster: Cluster, loaded_version: int | None, setup: Path | None = None) -> int:
    """Takes back the writes since that version, if any, and runs the set-up. Returns the version that then holds."""
    with cluster.connect() as db:
        for table in WRITTEN_TABLES if loaded_version else ():
            db.execute(f"RESTORE TABLE {table} TO VERSION {loaded_version}".encode())
        db.execute(WIDE_VIEW.encode())
        if setup:
            began = time.monotonic()
            subprocess.run([cluster.binary, "sql", "--dsn", cluster.dsn], input=setup.read_bytes(), check=True)
            print(f"Set up in {time.monotonic() - began:.0f} s")
            db.execute("SELECT count(*) FROM stores")  # A read reports the newest version.
        return int(db.info.parameter_status("varve.version") or "")


def prepare(cluster: Cluster, retailer: Retailer, setup: Path | None = None) -> int:
    """Loads the tables, or takes back an earlier run's writes. Returns the version that then holds."""
    note = cluster.dir / "loaded-version"
    loaded = int(note.read_text()) if note.exists() else None
    if loaded is None:
        files, began = retailer.table_files(), time.monotonic()
        load_missing_tables(cluster, files)
        print(f"Loaded in {time.monotonic() - began:.0f} s")
    version = start_afresh(cluster, loaded, setup)
    note.write_text(str(version))
    return version
