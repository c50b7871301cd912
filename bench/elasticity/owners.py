"""How many files change their owner in a resize, by sys.files."""

from bench.elasticity.rig import Rig
from tools.local_cluster import Cluster

FILES = 12_000


def run(rig: Rig) -> None:
    before = rig.workers or 64
    with Cluster(workers=before, prefix=["taskset", "--cpu-list", ",".join(map(str, rig.cores))]) as cluster:
        cluster.sql("CREATE TABLE t (x BIGINT) WITH (file_rows = 1, auto_compact = false)")
        cluster.sql(f"INSERT INTO t SELECT * FROM range({FILES})")

        def owners_at(size: int) -> dict[int, str]:
            cluster.resize(size)
            return dict(cluster.sql("SELECT file_id, owner FROM sys.files"))

        first = owners_at(before)
        old_workers = {name for (name,) in cluster.sql("SELECT name FROM sys.workers")}
        for size in (before * 3 // 2, before + 1):
            moved = [owner for file, owner in owners_at(size).items() if owner != first[file]]
            restored = sum(owner == first[file] for file, owner in owners_at(before).items())
            print(
                f"{before} to {size} workers: {len(moved) / len(first):.2%} of {len(first)} files moved, "
                f"{sum(owner in old_workers for owner in moved)} of them to an old worker; "
                f"going back restored {restored} owners"
            )
