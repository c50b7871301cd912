"""COPY FROM an Iceberg table, as an ordinary user."""

import gzip
import io
import os
import random
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, date, datetime, time
from decimal import Decimal
from uuid import UUID

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyiceberg.types import DecimalType, DoubleType, LongType, StringType

from tests.iceberg.handmade import Handmade
from tests.iceberg.lake import put, rows_in_place, scanned
from tests.support.sessions import answer, rows, sqlstate
from tools.local_cluster import wait_until

# Iceberg's type, ours, Arrow's, Avro's and a value.
SAMPLES = [
    ("boolean", "BOOLEAN", pa.bool_(), "boolean", True),
    ("int", "INT", pa.int32(), "int", -(2**31)),
    ("long", "BIGINT", pa.int64(), "long", -(2**63)),
    ("float", "REAL", pa.float32(), "float", 0.25),
    ("double", "DOUBLE", pa.float64(), "double", float("-inf")),
    (
        "decimal(9, 2)",
        "DECIMAL(9,2)",
        pa.decimal128(9, 2),
        {"type": "fixed", "name": "d", "size": 4, "logicalType": "decimal", "precision": 9, "scale": 2},
        Decimal("-0.05"),
    ),
    ("date", "DATE", pa.date32(), {"type": "int", "logicalType": "date"}, date(1500, 1, 31)),
    ("time", "TIME", pa.time64("us"), {"type": "long", "logicalType": "time-micros"}, time(23, 59, 59, 999999)),
    (
        "timestamp",
        "TIMESTAMP",
        pa.timestamp("us"),
        {"type": "long", "logicalType": "local-timestamp-micros"},
        datetime(1969, 1, 2, 3, 4, 5, 6),
    ),
    (
        "timestamptz",
        "TIMESTAMPTZ",
        pa.timestamp("us", "UTC"),
        {"type": "long", "logicalType": "timestamp-micros"},
        datetime(2026, 3, 29, 1, 30, tzinfo=UTC),
    ),
    ("string", "TEXT", pa.string(), "string", "it's \\ é"),
    ("uuid", "UUID", pa.uuid(), {"type": "fixed", "name": "u", "size": 16}, UUID(int=2**127 + 5)),
    ("fixed[2]", "BYTEA", pa.binary(2), {"type": "fixed", "name": "f", "size": 2}, b"\0\1"),
    ("binary", "BYTEA", pa.binary(), "bytes", b"\0\\x\xff"),
]
NAMES = [f"c{i}" for i in range(len(SAMPLES))]
ICEBERG_TYPES, OUR_TYPES, ARROW_TYPES, AVRO_TYPES, VALUES = zip(*SAMPLES, strict=True)
RAW_VALUES = [value.bytes if isinstance(value, UUID) else value for value in VALUES]
OF_EVERY_TYPE = (
    f"CREATE TABLE t (id INT, {', '.join(map('{} {}'.format, NAMES, OUR_TYPES))}); SET TimeZone = 'Asia/Tokyo'"
)


def load(db, location, options=""):
    db.execute("TRUNCATE t")
    count = db.execute(f"COPY t FROM '{location}' {options}").rowcount
    loaded = rows(db, "t")
    assert count == len(loaded)
    if not options:
        assert rows_in_place(db, location) == loaded
    return loaded


def test_every_type(db, catalog):
    columns = [pa.array([value, None], type) for value, type in zip(RAW_VALUES, ARROW_TYPES, strict=True)]
    content = pa.table([[1, 2], *columns], names=["id", *NAMES])
    table = catalog.create_table("shop.types", content.schema)
    table.append(content)
    db.execute(OF_EVERY_TYPE)
    assert load(db, table.metadata_location) == [(1, *VALUES), (2, *[None] * len(VALUES))]


def test_a_manifest_gives_the_partition_columns_that_files_lack(db):
    table = Handmade(
        {"id": "int"} | dict(zip(NAMES, ICEBERG_TYPES, strict=True)), dict(zip(NAMES, AVRO_TYPES, strict=True))
    )
    location = table.commit(table.rows({"id": [1]}, RAW_VALUES), table.rows({"id": [2]}, [None] * len(VALUES)))
    db.execute(OF_EVERY_TYPE)
    assert load(db, location) == [(1, *VALUES), (2, *[None] * len(VALUES))]


@pytest.mark.parametrize("version", ["1", "2"])
def test_each_metadata_file_gives_its_own_snapshot(db, catalog, version):
    content = pa.table({"id": range(100), "region": ["north", "a/b c=d", None, "NULL"] * 25})
    table = catalog.create_table(f"shop.history{version}", content.schema, properties={"format-version": version})
    steps = [
        lambda: None,
        lambda: table.append(content[:50]),
        lambda: table.update_spec().add_identity("region").commit(),
        lambda: table.append(content[50:]),
        lambda: table.delete("id >= 40 AND id < 60"),
        lambda: table.overwrite(content[:3]),
        lambda: table.manage_snapshots().rollback_to_snapshot(table.snapshots()[1].snapshot_id).commit(),
        lambda: table.delete(),
    ]
    locations = [(step(), table.metadata_location)[1] for step in steps]
    db.execute("CREATE TABLE t (id INT, region TEXT)")
    loaded = [load(db, location) for location in locations]
    assert loaded == [scanned(location) for location in locations]
    assert list(map(len, loaded)) == [0, 50, 50, 100, 80, 3, 100, 0]


def test_columns_match_by_id_through_every_change_of_schema(db, catalog):
    old = {"id": pa.array([1], pa.int32()), "a": ["was a"], "b": ["was b"], "again": ["dropped"], "gone": [1]}
    old |= {"x": pa.array([0.1], pa.float32()), "d": pa.array([Decimal("1.50")], pa.decimal128(5, 2))}
    old |= {"file_row_number": [5], "file_index": [6]}
    table = catalog.create_table("shop.changed", pa.table(old).schema)
    table.append(pa.table(old))
    table.update_schema().rename_column("a", "spare").delete_column("again").delete_column("gone").commit()
    table.update_schema().rename_column("b", "a").add_column("again", StringType()).commit()
    with table.update_schema() as change:
        change.rename_column("spare", "b").update_column("id", LongType()).update_column("x", DoubleType())
        change.update_column("d", DecimalType(20, 2)).move_first("d")
    db.execute("""CREATE TABLE t (id BIGINT, a TEXT, b TEXT, again TEXT DEFAULT 'ours', x TEXT, d DECIMAL(20,2),
                  file_row_number INT, file_index INT, own INT DEFAULT 9)""")
    right = [(1, "was b", "was a", None, "0.10000000149011612", Decimal("1.50"), 5, 6, 9)]
    assert load(db, table.metadata_location) == right
    db.execute("ALTER TABLE t DROP COLUMN a")
    assert sqlstate(db, f"COPY t FROM '{table.metadata_location}'") == "42703"
    assert load(db, table.metadata_location, "(IGNORE_EXTRA_COLUMNS)") == [right[0][:1] + right[0][2:]]


def test_fields_match_by_id_at_any_depth(db, catalog):
    point = pa.struct({"x": pa.int32(), "y": pa.int32(), "z": pa.string(), "at": pa.timestamp("us", "UTC")})
    value = {"x": 1, "y": 2, "z": "dropped", "at": datetime(2026, 1, 1, tzinfo=UTC)}
    content = pa.table(
        {
            "id": [1, 2, 3],
            "s": pa.array([value, {}, None], point),
            "l": pa.array([[[value, None], None], [], None], pa.list_(pa.list_(point))),
            "m": pa.array([[("k", [value]), ("n", None)], [], None], pa.map_(pa.string(), pa.list_(point))),
        }
    )
    table = catalog.create_table("shop.nested", content.schema)
    table.append(content)
    for path in [("s",), ("l", "element", "element"), ("m", "value", "element")]:
        table.update_schema().rename_column((*path, "x"), "it's").delete_column((*path, "z")).commit()
        table.update_schema().rename_column((*path, "y"), "x").add_column((*path, "z"), StringType()).commit()
    ours = """STRUCT(x INT, "it's" INT, z TEXT, "at" TIMESTAMPTZ)"""
    db.execute(f"CREATE TABLE t (id INT, s {ours}, l {ours}[][], m MAP(TEXT, {ours}[])); CREATE TABLE u AS FROM t")
    new = '{x: 2, "it\'s": 1, z: NULL, "at": TIMESTAMPTZ \'2026-01-01 00:00:00+00\'}'
    db.execute(f"""SET dialect = duckdb; INSERT INTO u VALUES
                   (1, {new}, [[{new}, NULL], NULL], MAP {{'k': [{new}], 'n': NULL}}),
                   (2, (NULL, NULL, NULL, NULL), [], MAP {{}}), (3, NULL, NULL, NULL)""")
    assert load(db, table.metadata_location) == rows(db, "u")


def test_adopted_files_have_their_ids_from_the_name_mapping(db, catalog):
    content, file = pa.table({"id": [1], "old": ["kept"], "l": [[{"old": 2}]]}), io.BytesIO()
    pq.write_table(content, file)
    table = catalog.create_table("shop.adopted", content.schema)
    table.add_files([put("s3://lake/in/hive/other=5/no ending?*", file.getvalue())])
    table.update_schema().rename_column("old", "new").rename_column("l.element.old", "new").commit()
    db.execute("CREATE TABLE t (id INT, new TEXT, l STRUCT(new INT)[], other INT)")
    load(db, table.metadata_location)
    assert answer(db, "SELECT new, l[1].new, other FROM t") == [("kept", 2, None)]
    table.transaction().remove_properties("schema.name-mapping.default").commit_transaction()
    assert sqlstate(db, f"COPY t FROM '{table.metadata_location}'") == "0A000"


def test_older_rows_have_a_column_s_initial_default(db):
    defaults = {"int": -7, "string": "it's", "binary": "00FF", "date": "2026-01-31", "decimal(4,2)": "1.50"}
    defaults |= {"timestamptz": "2026-01-31T12:00:00.000001+00:00", "boolean": False, "double": 0.1}
    table = Handmade({"id": "int"} | dict(zip(NAMES, defaults, strict=False)))
    for field in table.fields[1:]:
        field["initial-default"] = defaults[field["type"]]
    location = table.commit(table.rows({"id": [1]}), table.rows({"id": [2], "c0": [None]}))
    db.execute(
        """CREATE TABLE t (id INT, c0 INT, c1 TEXT, c2 BYTEA, c3 DATE, c4 DECIMAL(4,2), c5 TIMESTAMPTZ,
           c6 BOOL, c7 DOUBLE)"""
    )
    rest = ("it's", b"\0\xff", date(2026, 1, 31), Decimal("1.5"), datetime(2026, 1, 31, 12, 0, 0, 1, UTC), False, 0.1)
    assert load(db, location) == [(1, -7, *rest), (2, None, *rest)]


@pytest.mark.parametrize("codec", ["null", "deflate", "snappy", "zstandard"])
def test_only_position_deletes_apply_to_the_rows_of_their_own_commit(db, codec):
    table = Handmade({"id": "long"}, codec=codec)
    table.folder = table.folder.replace("s3:", "s3a:")
    file = table.rows({"id": [1, 2, 3]})
    table.commit(file, table.position_deletes([(file, 1)]), table.equality_deletes({"id": [3]}))
    db.execute("CREATE TABLE t (id INT)")
    assert load(db, table.publish(pack=gzip.compress).replace("s3a:", "s3:")) == [(1,), (3,)]


@pytest.mark.parametrize("kind", ["positions", "vector"])
def test_positions_count_from_the_file_s_start(db, kind):
    """A vector has runs, bitmaps and lists for these."""
    dead = {*range(70_000), *range(131_072, 196_608, 3), *range(200_000, 300_000, 999), 299_999}
    table = Handmade({"id": "long"})
    file = table.rows({"id": range(300_000)}, row_group_size=50_000)
    if kind == "vector":
        location = table.commit(file, *table.deletion_vectors([(file, dead)]))
    else:
        location = table.commit(file, table.position_deletes([(file, position) for position in dead]))
    db.execute("CREATE TABLE t (id INT)")
    assert load(db, location) == scanned(location) == [(id,) for id in range(300_000) if id not in dead]


def test_deletes_compare_widened_and_dropped_columns_and_dead_rows_need_not_fit(db):
    table = Handmade({"id": "int", "code": "string", "n": "long"})
    table.commit(table.rows({"id": [1, 2, 3, 4], "code": ["a", "b", "A", "c"], "n": [None, 2**40, 3, 2**40]}))
    table.fields[0]["type"] = "long"
    table.commit(table.equality_deletes({"code": ["a"]}), table.equality_deletes({"id": [2, 2**32 + 3]}))
    del table.fields[1]
    db.execute("CREATE TABLE t (id INT, n INT NOT NULL)")
    with pytest.raises(Exception, match=r'0000.parquet: live row 2, column "n"'):
        load(db, table.publish())
    assert load(db, table.commit(table.equality_deletes({"id": [4]}))) == [(3, 3)]


@pytest.mark.parametrize("seed", range(int(os.environ.get("VARVE_ICEBERG_SEEDS", "3"))))
def test_random_commits_against_a_model(db, seed):
    pick, used = random.Random(seed), Counter()
    table = Handmade({"id": "long", "k": "int", "s": "string", "region": "string"}, {"region": "string"})
    values = {"k": [None, *range(6)], "s": [None, "", "a", "a "], "region": [None, "north", "south"]}
    files, next_id = [], 0  # Each with its partition and its live rows by position.
    db.execute("CREATE TABLE t (id INT, k INT, s TEXT, region TEXT)" + " WITH (cluster_by = 'k')" * (seed % 2))

    def remove(kind, live, positions):
        used[kind] += sum(live.pop(position, None) is not None for position in positions)

    for _ in range(25):
        commit = []
        for _ in range(pick.randrange(2)):
            partition = pick.choice([(), (pick.choice(values["region"]),)])
            key = {name: pick.choice(values[name]) for name in pick.sample(list(values), pick.randint(1, 3))}
            commit.append(table.equality_deletes({name: [value] for name, value in key.items()}, partition))
            for _, own, live in files:
                matches = [at for at, row in live.items() if partition in ((), own) and key.items() <= row.items()]
                remove("in a partition" if partition else "everywhere", live, matches)
        for _ in range(pick.randint(1, 2)):
            partition = pick.choice([(), *((region,) for region in values["region"])])
            stored = ["id", *pick.sample(list(values), pick.randint(2, 3))]
            live = {}
            for position in range(20):
                live[position] = {"id": (next_id := next_id + 1)}
                live[position] |= {name: pick.choice(values[name]) if name in stored else None for name in values}
                live[position] |= zip(["region"], partition, strict=False)
            commit.append(table.rows({name: [row[name] for row in live.values()] for name in stored}, partition))
            files.append((commit[-1], partition, live))
        partition = pick.choice(files)[1]
        alike = [(file, live, pick.sample(range(20), 2)) for file, own, live in files if own == partition]
        chosen = pick.sample(alike, min(len(alike), pick.randint(1, 3)))
        if (kind := pick.choice(["vector", "positions", "bounded positions"])) == "vector":
            commit += table.deletion_vectors([(file, positions) for file, _, positions in chosen])
        else:
            places = [(file, position) for file, _, positions in chosen for position in positions]
            commit.append(table.position_deletes(places, partition, kind != "positions"))
        for _, live, positions in chosen:
            remove(kind, live, positions)
        assert load(db, table.commit(*commit)) == [tuple(row.values()) for *_, live in files for row in live.values()]
    assert len(+used) == 5


def test_a_rewritten_manifest_keeps_its_files_ages(db):
    table = Handmade({"id": "long"})
    table.sequence = 4
    table.commit(table.equality_deletes({"id": [1, 2, 3]}))
    kept = [table.rows({"id": [id]}) | {"sequence_number": sequence} for id, sequence in [(1, 4), (2, 5)]]
    db.execute("CREATE TABLE t (id INT)")
    assert load(db, table.commit(*kept, table.rows({"id": [3]}))) == [(2,), (3,)]


def test_a_request_id_covers_the_deletes(db):
    table = Handmade({"id": "long"})
    first = table.commit(table.rows({"id": [1, 2]}))
    db.execute("CREATE TABLE t (id INT)")
    statement = "SET request_id = 'snapshot'; COPY t FROM '{}'"
    for _ in range(2):
        db.execute(statement.format(first))
    assert sqlstate(db, statement.format(table.commit(table.equality_deletes({"id": [1]})))) == "22023"
    assert rows(db, "t") == [(1,), (2,)]


@pytest.fixture(scope="module")
def large_table(cluster):
    """Three shares' worth. Each file loses its first three rows, each to another kind of delete."""
    table, each = Handmade({"old": "long", "twice": "long"}), 1_000_000
    starts = range(0, 12 * each, each)
    plain = {"compression": "none", "use_dictionary": False, "row_group_size": 100_000}
    files = [
        table.rows(
            {"old": pa.arange(start, start + each), "twice": pa.arange(2 * start, 2 * (start + each), 2)}, **plain
        )
        for start in starts
    ]
    table.commit(*files, table.position_deletes([(file, 0) for file in files]))
    deletes = table.equality_deletes({"old": [start + 1 for start in starts]})
    table.fields[0]["name"] = "n"
    location = table.commit(deletes, *table.deletion_vectors([(file, [2]) for file in files]))
    return location, [(12 * (each - 3), sum(range(12 * each)) - sum(3 * start + 3 for start in starts))]


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_workers_load_each_live_row_once_though_one_is_lost(cluster, db, large_table, fault):
    location, right = large_table
    db.execute("CREATE TABLE t (n BIGINT, twice BIGINT) WITH (cluster_by = 'n')")

    def at_work():
        return [node.name for node in workers if any(node.dir.glob("**/scratch/write/*/0"))]

    workers = cluster.nodes("worker")
    with ThreadPoolExecutor() as pool:
        loading = pool.submit(db.execute, f"COPY t FROM '{location}'")
        victim = wait_until(at_work, "a worker at its share")[0]
        getattr(cluster, fault)(victim)
        loading.result()
    if fault == "pause":
        cluster.resume(victim)
    cluster.wait_for_workers(3)
    assert answer(db, "SELECT count(*), sum(n) FROM t WHERE twice = 2 * n") == right


def test_without_workers_the_coordinator_applies_the_deletes(cluster, db, large_table):
    location, right = large_table
    cluster.pause("host")
    cluster.sql("CREATE TABLE t (n BIGINT, twice BIGINT); CREATE WAREHOUSE unstarted")
    cluster.sql(f"SET warehouse = unstarted; COPY t FROM '{location}'")
    cluster.sql("DROP WAREHOUSE unstarted")
    cluster.resume("host")
    assert answer(db, "SELECT count(*), sum(n) FROM t") == right
