"""Derived files are built, chosen, mended and collected without being asked."""

import itertools
import random

import pytest

from tests.integration.store.test_backup import restore
from tests.support.bucket import Bucket
from tests.support.damage import flipped
from tests.support.derived_loss import spoil_derived
from tools.local_cluster import wait_until

pytestmark = pytest.mark.usefixtures("without_reuse")

CLUSTER_OPTIONS = {"workers": 2, "coordinators": 2, "gc_interval": "1s"}
ROWS = (
    "SELECT i, (hash(i) % 500)::INT AS item, (i % 7)::INT AS shop, (hash(-i) % 100)::INT AS amount FROM range({}) t(i)"
)
# Each declaration's query, and one that it serves.
KINDS = {
    "SORTED COPY": ("SELECT amount FROM {} ORDER BY item", "SELECT sum(amount) FROM {} WHERE item = 7"),
    "SUMMARY": ("SELECT shop, sum(amount) FROM {} GROUP BY 1", "SELECT sum(amount) FROM {} WHERE shop = 3"),
}
NUMBERS = itertools.count()


def served_by(cluster, query, coordinator=0):
    with cluster.connect(coordinator=coordinator) as db:
        rows = db.execute(query).fetchall()
        [(names,)] = db.execute("SELECT arg_max_null(served_by, started_at) FROM sys.queries WHERE sql = %s", [query])
        db.execute("SET derived_files = off")
        assert rows == db.execute(query).fetchall()
        return names


class Table:
    def __init__(self, cluster, kind):
        self.cluster, self.kind, self.name = cluster, kind, f"t{next(NUMBERS)}"
        self.derived = f"of_{self.name}"
        declared, self.query = (text.format(self.name) for text in KINDS[kind])
        cluster.sql(f"CREATE TABLE {self.name} WITH (auto_compact = false) AS {ROWS.format(300_000)}")
        cluster.sql(f"CREATE {kind} {self.derived} AS {declared}")
        self.await_service()

    def await_service(self):
        for coordinator in (0, 1):
            wait_until(lambda at=coordinator: served_by(self.cluster, self.query, at) == self.derived, self.derived)

    def listed(self, column):
        return self.cluster.sql(f"SELECT {column} FROM sys.derived WHERE table_name = '{self.name}'")[0][0]


@pytest.fixture(params=KINDS)
def table(cluster, request):
    return Table(cluster, request.param)


def test_new_rows_are_covered_without_a_version(cluster, table):
    cluster.sql(f"INSERT INTO {table.name} {ROWS.format(100_000)}")
    version = cluster.sql("SELECT max(version) FROM sys.history")
    wait_until(lambda: table.listed("rows_covered") == 400_000, "the new rows")
    assert served_by(cluster, table.query) == table.derived
    assert cluster.sql("SELECT max(version) FROM sys.history") == version


@pytest.mark.parametrize("is_missing", [False, True])
def test_a_lost_file_costs_only_time(cluster, table, is_missing):
    bucket = Bucket(cluster, "varve")
    for key in table.listed("object_keys"):
        content = bucket.request("GET", f"db/{key}")
        bucket.request("PUT", f"db/{key}", body=flipped(content, len(content) - 50))
        if is_missing:
            bucket.delete(f"db/{key}")
    cluster.empty_caches()
    assert served_by(cluster, table.query).startswith("not used")
    table.await_service()


def test_a_clone_shares_the_files_until_the_last_table_lets_them_go(cluster, table):
    keys = {f"db/{key}" for key in table.listed("object_keys")}
    cluster.sql(f"CREATE TABLE twin CLONE {table.name}")
    cluster.sql(f"DROP {table.kind} {table.derived}")
    wait_until(lambda: served_by(cluster, table.query) is None, "the drop")
    wait_until(lambda: served_by(cluster, table.query.replace(table.name, "twin")).startswith("twin_"), "the clone")
    assert keys <= {f"db/{key}" for (key,) in cluster.sql("SELECT unnest(object_keys) FROM sys.derived")}
    cluster.sql("DROP TABLE twin")
    wait_until(lambda: keys.isdisjoint(Bucket(cluster, "varve").list("db/data/")), "collection")


@pytest.mark.parametrize("source_stays", [False, True])
def test_an_undropped_clone_has_its_files_again(cluster, table, source_stays):
    twin, witness = f"twin_of_{table.name}", f"witness_of_{table.name}"
    cluster.sql(f"CREATE TABLE {twin} CLONE {table.name}")
    cluster.sql(f"CREATE TABLE {witness} WITH (retention = '1s') AS {ROWS.format(300_000)}")
    keys = {f"db/{key}" for (key,) in cluster.sql(f"SELECT object_key FROM sys.files WHERE table_name = '{witness}'")}
    for name in [twin, *([] if source_stays else [table.name]), witness]:
        cluster.sql(f"DROP TABLE {name}")
    wait_until(lambda: keys.isdisjoint(Bucket(cluster, "varve").list("db/data/")), "a collection")
    cluster.sql(f"UNDROP TABLE {twin}")
    query = table.query.replace(table.name, twin)
    wait_until(lambda: (served_by(cluster, query) or "").startswith(twin), "its files")


@pytest.mark.parametrize("kind", KINDS)
def test_a_table_that_cannot_read_the_files_does_not_keep_them(cluster, kind):
    """The clone is older than the declaration. The late rows' part is small enough to stay for past versions."""
    name = f"t{next(NUMBERS)}"

    def listed():
        keys = cluster.sql(f"SELECT unnest(object_keys) FROM sys.derived WHERE name = 'of_{name}'")
        return {f"db/{key}" for (key,) in keys}

    rows = f"SELECT * REPLACE (i::INT % 5000 AS shop) FROM ({ROWS.format(400_000)})"
    cluster.sql(f"CREATE TABLE {name} WITH (retention = '1s', file_rows = 400000) AS {rows}")
    cluster.sql(f"INSERT INTO {name} SELECT * REPLACE (-1 AS i) FROM ({ROWS.format(20_000)})")
    cluster.sql(f"CREATE TABLE twin_of_{name} CLONE {name}")
    cluster.sql(f"CREATE {kind} of_{name} AS {KINDS[kind][0].format(name)}")
    cluster.sql(f"OPTIMIZE {name}")
    late = listed()
    cluster.sql(f"DELETE FROM {name} WHERE i = -1")
    late -= listed()
    assert late
    wait_until(lambda: late.isdisjoint(Bucket(cluster, "varve").list("db/data/")), "collection")


def test_a_materialized_view_keeps_a_summary(cluster):
    cluster.sql(f"CREATE TABLE viewed AS {ROWS.format(300_000)}")
    cluster.sql("CREATE MATERIALIZED VIEW shops AS SELECT shop, sum(amount) FROM viewed GROUP BY 1")
    cluster.sql("OPTIMIZE viewed")
    assert served_by(cluster, "SELECT * FROM shops ORDER BY 1").startswith("viewed_summary")
    cluster.sql("DROP MATERIALIZED VIEW shops")
    wait_until(lambda: not cluster.sql("FROM sys.derived WHERE table_name = 'viewed'"), "the drop")


def test_traffic_alone_gives_a_large_table_a_summary_and_a_small_one_none(cluster):
    for name, rows in {"small": 100_000, "large": 4_100_000}.items():
        cluster.sql(f"CREATE TABLE {name} WITH (auto_compact = false) AS {ROWS.format(rows)}")
    query = " UNION ALL ".join(f"SELECT shop, max(amount) FROM {name} GROUP BY 1" for name in ("small", "large"))
    wait_until(lambda: (served_by(cluster, f"{query} ORDER BY 1, 2") or "").startswith("large_summary"), "the choice")
    assert not cluster.sql("FROM sys.derived WHERE table_name = 'small'")


def test_a_sort_that_chosen_files_wait_for_hurries_without_any_traffic(make_cluster):
    """A hurry that queries had earned is forgotten at a restart, and a busy host never runs a sort without one."""
    cluster = make_cluster(**CLUSTER_OPTIONS)
    cluster.sql(f"CREATE TABLE late WITH (auto_compact = false) AS SELECT *, 1 AS n FROM ({ROWS.format(4_100_000)})")
    query = "SELECT shop, max(amount) FROM late GROUP BY 1 ORDER BY 1"
    wait_until(lambda: (served_by(cluster, query) or "").startswith("late_summary"), "the choice")
    cluster.down()
    cluster.up().sql("ALTER TABLE late SET (auto_compact = true, cluster_by = 'period(n, 7), shop')")
    nodes = cluster.nodes("coordinator")
    wait_until(lambda: any("the sort of late hurries" in node.log() for node in nodes), "a hurried sort")


def test_a_chosen_summary_has_the_column_of_its_users_policy(cluster):
    cluster.sql(f"CREATE TABLE ruled WITH (auto_compact = false) AS {ROWS.format(4_100_000)}")
    cluster.sql("CREATE USER ann PASSWORD 'pw'; GRANT READ ON ruled TO ann")
    cluster.sql("ALTER TABLE ruled ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON ruled USING (shop = 3)")
    with cluster.connect(options="-c derived_files=off") as db:
        expected = db.execute("SELECT sum(amount) FROM ruled WHERE shop = 3").fetchall()
    with cluster.connect(user="ann", password="pw") as ann:

        def is_served():
            assert ann.execute("SELECT sum(amount) FROM ruled").fetchall() == expected
            # Only an administrator is told what served her.
            return cluster.sql("FROM sys.queries WHERE user_name = 'ann' AND starts_with(served_by, 'ruled_summary')")

        wait_until(is_served, "the choice")


def test_a_restored_backup_builds_them_again(make_cluster):
    cluster = make_cluster(**CLUSTER_OPTIONS)
    tables = [Table(cluster, kind) for kind in KINDS]
    cluster.varve("backup", "--to", "s3://backups/one")
    assert restore(cluster, "s3://backups/one", "s3://restored/one").returncode == 0
    restored = make_cluster(workers=1, **Bucket(cluster, "restored").cluster_options("one"))
    for table in tables:
        wait_until(lambda t=table: served_by(restored, t.query) == t.derived, table.derived)


def test_the_spoiler_of_the_fault_runs_both_deletes_and_damages(cluster):
    bucket, choices = Bucket(cluster, "varve"), random.Random(1)
    for number in range(12):
        bucket.request("PUT", f"spoilt/{number}", body=b"whole")
        assert spoil_derived(bucket.endpoint, f"/varve/spoilt/{number}", bucket.credentials, choices)
    left = bucket.contents("spoilt/")
    assert 0 < len(left) < 12
    assert b"whole" not in left.values()


def test_earlier_states_go_once_their_versions_have_expired(cluster):
    def listed():
        return set(cluster.sql("SELECT 'db/' || unnest(object_keys) FROM sys.derived WHERE name = 'of_brief'"))

    cluster.sql("CREATE TABLE wings WITH (retention = '1s') AS SELECT i::INT AS shop, i % 3 AS wing FROM range(7) t(i)")
    cluster.sql(f"CREATE TABLE brief WITH (retention = '1s') AS {ROWS.format(100_000)}")
    cluster.sql("CREATE SUMMARY of_brief AS SELECT sum(amount) FROM brief JOIN wings USING (shop) GROUP BY wing")
    keys = set()
    for change in ["SELECT 1", f"INSERT INTO brief {ROWS.format(10)}", "UPDATE wings SET wing = 0 WHERE shop = 1"]:
        cluster.sql(change)
        cluster.sql("OPTIMIZE brief")
        keys |= listed()
    earlier = {key for (key,) in keys - listed()}
    assert len(earlier) >= 2
    wait_until(lambda: earlier.isdisjoint(Bucket(cluster, "varve").list("db/data/")), "collection")


@pytest.mark.parametrize("is_missing", [False, True])
@pytest.mark.parametrize("write", ["INSERT INTO lost VALUES (1, 5)", "DELETE FROM lost WHERE shop = 7"])
def test_optimize_builds_a_summary_whose_step_meets_a_lost_file(make_cluster, write, is_missing):
    """The load is stepped in, and the deleted cell's mask is folded away. Both read the old cells."""
    cluster, query = make_cluster(workers=1), "SELECT shop, sum(amount) FROM lost GROUP BY 1"
    shops = 100 if write.startswith("INSERT") else 30_000
    cluster.sql(f"CREATE TABLE lost AS SELECT n % {shops} AS shop, n AS amount FROM generate_series(1, 200000) g(n)")
    cluster.sql(f"CREATE SUMMARY of_lost AS {query}")
    cluster.sql("OPTIMIZE lost")
    cluster.sql(write)
    bucket = Bucket(cluster, "varve")
    spoilt = {key for (key,) in cluster.sql("SELECT unnest(object_keys) FROM sys.derived")}
    for key in spoilt:
        content = bucket.request("GET", f"db/{key}")
        bucket.request("PUT", f"db/{key}", body=flipped(content, len(content) - 1))
        if is_missing:
            bucket.delete(f"db/{key}")
    cluster.empty_caches()
    cluster.sql("OPTIMIZE lost")
    assert spoilt.isdisjoint(key for (key,) in cluster.sql("SELECT unnest(object_keys) FROM sys.derived"))
    assert served_by(cluster, query) == "of_lost"
