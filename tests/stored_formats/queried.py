"""Usage: VARVE_BINARY=... python -m tests.stored_formats.queried ARCHIVE

Saves a database with a query history of two coordinators, as release 0.5.0 stores it. That release gave each content of
a segment a key of its own. One segment also has an earlier revision with a deleted statement, as a late write left it.
"""

import io
import sys
import tarfile

from tests.support.bucket import Bucket
from tests.support.cluster import Cluster

MARKS = 6


def save(archive_path):
    with Cluster(workers=1, coordinators=2).up() as cluster:
        bucket = Bucket(cluster, "varve")
        cluster.sql("CREATE USER ada PASSWORD 'p'")
        cluster.sql("SELECT 'deleted earlier'")
        cluster.sql("SELECT count(*) FROM sys.query_history")
        late = bucket.contents("db/meta/history/")
        cluster.sql("DELETE FROM sys.query_history WHERE contains(sql, %s)", ["deleted earlier"])
        for number in range(MARKS):
            login = {"user": "ada", "password": "p"} if number == 0 else {}
            with cluster.connect(number % 2, options="-c query_tag=marks", **login) as db:
                db.execute(f"SELECT 'mark {number}'")
            cluster.sql("SELECT count(*) FROM sys.query_history")
        for node in [*cluster.nodes("coordinator"), *cluster.nodes("meta")]:
            cluster.stop_node(node.name)
        with tarfile.open(archive_path, "w:xz") as archive:
            for key, content in sorted((late | bucket.contents("db/")).items()):
                if not key.startswith("db/meta/reserve"):
                    member = tarfile.TarInfo(key.removeprefix("db/"))
                    member.size = len(content)
                    archive.addfile(member, io.BytesIO(content))


if __name__ == "__main__":
    save(sys.argv[1])
