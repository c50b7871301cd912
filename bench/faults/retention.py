"""A query that outlives its version's retention, while commits keep removing files."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg

from tools.local_cluster import Cluster, wait_until

FILES = 400
FILE_ROWS = 10
# Wide enough that the scan stalls behind its reader, with most files unread.
ROW_BYTES = 200_000
ROWS = FILES * FILE_ROWS


def is_refused(cluster: Cluster, version: int) -> bool:
    try:
        rows = cluster.sql(f"SELECT sum(n) FROM audited AT (VERSION => {version}) WHERE n < {FILE_ROWS}")
    except psycopg.Error as error:
        if error.sqlstate == "72000":
            return True
        raise
    if rows != [(sum(range(FILE_ROWS)),)]:
        raise AssertionError(f"version {version} gave {rows}")
    return False


def churn(cluster: Cluster, stop: threading.Event) -> int:
    commits = 0
    with cluster.connect() as db:
        while not stop.wait(0.05):
            db.execute("TRUNCATE audited; INSERT INTO audited VALUES (-1)")
            commits += 1
    return commits


def outlive_retention(cluster: Cluster, retention_s: float, factor: int) -> None:
    """The cluster must be new, and have that retention."""
    with cluster.connect() as db:
        db.execute(f"CREATE TABLE audited WITH (cluster_by = 'n', file_rows = {FILE_ROWS}) AS FROM range({ROWS}) r(n)")
        version = int(db.info.parameter_status("varve.version") or "")
    # A cached file would hide that the store had lost it.
    cluster.empty_caches()
    stop = threading.Event()
    with ThreadPoolExecutor() as pool, cluster.connect() as db:
        # Not in a transaction, whose own pin would hide a failure of the query's.
        query = f"SELECT n, repeat('x', {ROW_BYTES} + n) FROM audited AT (VERSION => {version})"
        cluster.sql("TRUNCATE audited")
        replaced = time.monotonic()
        rows = db.cursor().stream(query.encode())
        total = next(rows)[0]
        commits = pool.submit(churn, cluster, stop)
        try:
            wait_until(lambda: is_refused(cluster, version), "the version to expire")
            refused_after = time.monotonic() - replaced
            time.sleep(max(0, replaced + factor * retention_s - time.monotonic()))
            scanned = cluster.sql("SELECT files_counted FROM sys.queries WHERE sql = %s", [query])[0][0]
            total += sum(n for n, _ in rows)
            seconds = time.monotonic() - replaced
        finally:
            stop.set()
    if total != sum(range(ROWS)) or scanned > FILES / 2 or not is_refused(cluster, version):
        raise AssertionError(f"the total is {total}, and {scanned} files were read early")
    needed = cluster.sql("SELECT count(*) FROM sys.files")[0][0]
    wait_until(lambda: cluster.status()["store"]["data_objects"] == needed, "the store to hold only the live files")
    print(
        f"Retention {retention_s:g} s: the query was right after {seconds:.0f} s and {commits.result()} commits, with "
        f"{FILES - scanned} of {FILES} files unscanned until the end; new reads got 72000 after {refused_after:.1f} s; "
        f"{time.monotonic() - replaced - seconds:.1f} s after its end the store held only the {needed} live file"
    )
