"""What a node's disk damages is neither committed nor answered."""

import gzip
import io

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tests.support.bucket import Bucket
from tests.support.cluster import wait_until
from tests.support.damage import flip_bit, flipping
from tests.support.sessions import answer

pytestmark = pytest.mark.usefixtures("without_reuse")

CLUSTER_OPTIONS = {"workers": 1, "worker_memory": "512MB", "coordinator_memory": "384MB", "copy_to": "s3://lake"}
ROWS = "SELECT range AS id, hash(range) AS k, hash(range + 1) // 7 AS z FROM range({})"
SUMS = "SELECT count(*), sum(id), sum(k), sum(z) FROM {}"
PLACES = [300_001, 600_002, 900_003]
TRIES = 3


def under_damage(cluster, pattern, statement):
    """Each try's number and rows, until one reports the damage. The disk needs luck to be in time."""
    nodes = cluster.nodes("worker") + cluster.nodes("coordinator")
    for attempt in range(TRIES):
        with flipping(nodes, pattern, PLACES):
            try:
                rows = cluster.sql(statement.format(attempt))
            except psycopg.errors.DataCorrupted as error:
                assert "damaged the scratch file" in str(error)
                return
        yield attempt, rows


@pytest.fixture(scope="module")
def source(cluster):
    cluster.sql("CREATE TABLE source AS " + ROWS.format(6_000_000))
    return cluster.sql(SUMS.format("source"))


@pytest.mark.parametrize(
    ("name", "pattern", "options"),
    [("runs", "run-*", "cluster_by = 'k'"), ("files", "output-*", "auto_compact = false")],
)
def test_a_write_commits_no_damage(cluster, source, name, pattern, options):
    for attempt, _ in under_damage(cluster, pattern, f"CREATE TABLE {name}{{}} WITH ({options}) AS FROM source"):
        assert cluster.sql(SUMS.format(f"{name}{attempt}")) == source


def test_compaction_commits_no_damage(cluster):
    cluster.sql("CREATE TABLE parts (id BIGINT, k UBIGINT, z UBIGINT) WITH (cluster_by = 'k', auto_compact = false)")
    for _ in range(12):
        cluster.sql("INSERT INTO parts " + ROWS.format(200_000))
    before = cluster.sql(SUMS.format("parts"))
    list(under_damage(cluster, "*", "OPTIMIZE parts"))
    assert cluster.sql(SUMS.format("parts")) == before


@pytest.mark.parametrize("ending", ["csv", "parquet"])
def test_an_export_holds_no_damage(cluster, source, ending):
    lake = Bucket(cluster, "lake")
    export = f"COPY (FROM source WHERE id < 1000000 ORDER BY id) TO 's3://lake/{{}}.{ending}'"
    cluster.sql(export.format("right"))
    read = {"csv": bytes, "parquet": lambda content: pq.read_table(io.BytesIO(content))}[ending]
    right = read(lake.request("GET", f"right.{ending}"))
    for attempt, _ in under_damage(cluster, {"csv": "0", "parquet": "output-*"}[ending], export):
        is_right = read(lake.request("GET", f"{attempt}.{ending}")) == right
        assert is_right


def test_a_spill_changes_no_answer(cluster, source):
    query = "SELECT sum(k), sum(z), sum(r * k::HUGEINT) FROM (SELECT *, row_number() OVER (ORDER BY k) r FROM source)"
    right = cluster.sql(query)
    for _, rows in under_damage(cluster, "duckdb_temp_*", query):
        assert rows == right
    assert cluster.sql(query) == right


def parquet_of(numbers):
    pq.write_table(pa.table({"n": numbers}), file := io.BytesIO(), compression="none", use_dictionary=False)
    return file.getvalue()


NUMBERS = range(10**8, 10**8 + 300_000)
LINES = "".join(f"{number}\n" for number in NUMBERS).encode()


@pytest.mark.parametrize(
    ("options", "content"),
    [
        pytest.param("", LINES, id="text"),
        pytest.param("(FORMAT csv)", LINES, id="csv"),
        pytest.param("(FORMAT parquet)", parquet_of(NUMBERS), id="parquet"),
    ],
)
def test_a_copy_commits_no_damage_to_its_spool(cluster, options, content):
    scratch = cluster.node("coordinator-0").dir / "data"
    with cluster.connect() as db:
        db.execute("CREATE OR REPLACE TABLE copied (n BIGINT)")
        with pytest.raises(psycopg.errors.DataCorrupted), db.cursor().copy(f"COPY copied FROM STDIN {options}") as copy:
            copy.write(content)
            spool = wait_until(lambda: [p for p in scratch.glob("**/0") if p.stat().st_size > 200_000], "the spool")
            flip_bit(spool[0], 100_008)
        assert answer(db, "SELECT count(*) FROM copied") == [(0,)]


def test_a_load_commits_no_damage_to_what_it_has_unpacked(cluster, loads):
    path = loads.file("in.csv.gz", gzip.compress(b"n\n" + LINES * 20, 1))
    loads.create("(n BIGINT)")
    with flipping(cluster.nodes("coordinator"), "input-*", [100_010]):
        result = loads.run(path)
    assert result.returncode == 0 or "damaged the scratch file" in result.stderr
    assert cluster.sql(f"SELECT sum(n) FROM {loads.table}") == [(None if result.returncode else 20 * sum(NUMBERS),)]
