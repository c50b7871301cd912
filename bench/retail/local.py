"""Fills a cluster on this host from the source files."""

import time

from bench.harness.varve_cluster import load_missing_tables
from bench.retail.data import WIDE_VIEW, Retailer
from tools.local_cluster import Cluster

WRITTEN_TABLES = ("sales", "products", "stores")


def start_afresh(cluster: Cluster, loaded_version: int | None) -> int:
    """Takes back the writes since that version, if any is given. Returns the version that then holds."""
    with cluster.connect() as db:
        for table in WRITTEN_TABLES if loaded_version else ():
            db.execute(f"RESTORE TABLE {table} TO VERSION {loaded_version}".encode())
        db.execute(WIDE_VIEW.encode())
        return int(db.info.parameter_status("varve.version") or "")


def prepare(cluster: Cluster, retailer: Retailer) -> int:
    """Loads the tables, or takes back an earlier run's writes. Returns the version that then holds."""
    note = cluster.dir / "loaded-version"
    loaded = int(note.read_text()) if note.exists() else None
    if loaded is None:
        files, began = retailer.table_files(), time.monotonic()
        load_missing_tables(cluster, files)
        print(f"Loaded in {time.monotonic() - began:.0f} s")
    version = start_afresh(cluster, loaded)
    note.write_text(str(version))
    return version
