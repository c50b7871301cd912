"""DELETE, UPDATE and MERGE, against plain DuckDB running the same statements."""

import itertools
import random

import duckdb
import pytest

from tests.support.sessions import sqlstate

CLUSTER_OPTIONS = {"workers": 3, "dialect": "duckdb"}
numbers = itertools.count()

ROWS = """
    SELECT i::INTEGER AS id, (i // 500)::INTEGER AS day,
           (CASE WHEN i % 11 > 0 THEN i % 97 / 4 END)::DECIMAL(8, 2) AS amount,
           'note ' || i % 13 AS note, [i % 3, NULL, i]::INTEGER[] AS tags
    FROM range(12000) r(i)"""
SOURCE = "SELECT (i * 7)::INTEGER AS id, (i % 5)::INTEGER AS kind, 'from ' || i AS note FROM range(1500, 2000) r(i)"

STATEMENTS = [
    "DELETE FROM {t}",
    "DELETE FROM {t} WHERE false",
    "DELETE FROM {t} WHERE day = 3",
    "DELETE FROM {t} WHERE day >= 7 AND amount > 3",
    "DELETE FROM {t} WHERE day < 12 AND id % 2 = 0",
    "DELETE FROM {t} WHERE day IN (0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 20)",
    "DELETE FROM {t} WHERE amount IS NULL OR note LIKE '%2'",
    "DELETE FROM {t} WHERE amount >= 0",
    "DELETE FROM {t} AS a USING {s} b WHERE a.id = b.id AND b.kind > 1",
    "DELETE FROM {t} AS a USING {s} b WHERE a.day = b.kind",
    "DELETE FROM {t} WHERE id NOT IN (SELECT id FROM {s})",
    "DELETE FROM {t} AS a WHERE EXISTS (FROM {s} b WHERE b.id = a.id AND b.kind < a.day - 20)",
    "DELETE FROM {t} WHERE id NOT IN (SELECT min(id) FROM {t} GROUP BY note, day)",
    "WITH big AS MATERIALIZED (SELECT max(amount) AS top FROM {t}) DELETE FROM {t} WHERE amount = (FROM big)",
    "UPDATE {t} SET amount = amount * 2",
    "UPDATE {t} SET amount = 1.005, note = DEFAULT WHERE day = 5",
    "UPDATE {t} SET id = day, day = id WHERE id % 1000 = 1",
    "UPDATE {t} SET tags = list_append(tags, day), note = repeat(note, 5) WHERE id % 3 = 0",
    "UPDATE {t} SET (amount, note) = (NULL, 'x') WHERE id = 11999",
    "UPDATE {t} AS a SET note = b.note FROM {s} b WHERE a.id = b.id",
    "UPDATE {t} AS a SET amount = (SELECT avg(amount) FROM {t} b WHERE b.day = a.day) WHERE amount IS NULL",
    "UPDATE {t} SET note = (SELECT note FROM {s} b WHERE b.id = {t}.id) WHERE day > 20",
    "MERGE INTO {t} a USING {s} b ON a.id = b.id WHEN MATCHED THEN DELETE",
    "MERGE INTO {t} a USING {s} b ON a.id = b.id WHEN NOT MATCHED THEN INSERT (note, id) VALUES (b.note, b.id)",
    """MERGE INTO {t} a USING {s} b ON a.id = b.id
       WHEN MATCHED AND kind = 0 THEN DELETE
       WHEN MATCHED AND kind = 1 THEN UPDATE SET note = b.note, tags = [kind]
       WHEN MATCHED AND kind = 2 THEN DO NOTHING
       WHEN MATCHED THEN UPDATE SET amount = a.amount + kind, tags = []
       WHEN NOT MATCHED AND kind > 0 THEN INSERT VALUES (b.id, kind, 1.5, DEFAULT, [1])""",
    """MERGE INTO {t} a USING {s} b USING (id)
       WHEN NOT MATCHED BY SOURCE AND day > 3 THEN DELETE
       WHEN NOT MATCHED BY SOURCE THEN UPDATE SET note = 'old'
       WHEN NOT MATCHED THEN INSERT (id) VALUES (b.id)""",
    """MERGE INTO {t} USING (SELECT id + 11000 AS id, day, amount, 'new' AS note, tags FROM {t} WHERE id < 2000) b
       USING (id) WHEN MATCHED THEN UPDATE WHEN NOT MATCHED THEN INSERT""",
    """MERGE INTO {t} a USING (VALUES (5, 'five'), (-1, 'none')) b(id, note) USING (id)
       WHEN MATCHED AND a.id IN (SELECT kind + 1 FROM {s}) THEN UPDATE BY NAME WHEN NOT MATCHED THEN INSERT BY NAME""",
    "INSERT INTO {t} SELECT * REPLACE (id + 20000 AS id) FROM {t} WHERE day = 2",
]


class Pair:
    """A table and a source for it, in Varve and in DuckDB."""

    def __init__(self, connection, options="file_rows = 5000"):
        self.varve, self.plain = connection, duckdb.connect()
        number = next(numbers)
        self.names = {"t": f"t{number}", "s": f"s{number}"}
        self.table = self.names["t"]
        self.varve.execute(f"CREATE TABLE {self.table} WITH (auto_compact = false, {options}) AS {ROWS}")
        self.plain.execute(f"CREATE TABLE {self.table} AS {ROWS}")
        for database in (self.varve, self.plain):
            database.execute(f"CREATE TABLE {self.names['s']} AS {SOURCE}")

    def run(self, statement):
        text = statement.format(**self.names)
        assert self.varve.execute(text).rowcount == self.plain.execute(text).fetchone()[0], text
        self.compare(text)

    def compare(self, reason=""):
        query = f"FROM {self.table} ORDER BY ALL"
        assert self.varve.execute(query).fetchall() == self.plain.execute(query).fetchall(), reason

    def files(self):
        return {id for (id,) in self.varve.execute("SELECT file_id FROM sys.files WHERE table_name = %s", [self.table])}


@pytest.fixture
def connection(cluster):
    with cluster.connect() as opened:
        yield opened


@pytest.mark.parametrize("statement", STATEMENTS)
def test_a_statement_does_what_duckdb_does(connection, statement):
    Pair(connection).run(statement)


@pytest.mark.parametrize(("seed", "options"), [(0, "file_rows = 700"), (1, "cluster_by = 'day, id', file_rows = 3000")])
@pytest.mark.parametrize("ending", ["COMMIT", "ROLLBACK"])
def test_a_transaction_builds_on_its_own_changes(connection, seed, options, ending):
    pair = Pair(connection, options)
    repeatable = [text for text in STATEMENTS[2:] if "NOT IN" not in text and "id = day" not in text]
    for database in (pair.varve, pair.plain):
        database.execute("BEGIN")
    for statement in random.Random(seed).sample(repeatable, 12):
        pair.run(statement)
    for database in (pair.varve, pair.plain):
        database.execute(ending)
    pair.compare()


def test_a_row_that_joins_several_is_updated_and_counted_once(connection):
    pair = Pair(connection)
    statement = "UPDATE {t} AS a SET amount = amount + 1 FROM {s} b WHERE a.day = b.kind".format(**pair.names)
    assert connection.execute(statement).rowcount == 2500
    pair.plain.execute(f"UPDATE {pair.table} SET amount = amount + 1 WHERE day < 5")
    pair.compare()


def test_parameters_are_typed_by_their_use(connection):
    pair = Pair(connection)
    connection.execute(f"UPDATE {pair.table} SET amount = %s, note = %s WHERE id = ANY(%s)", ["2.5", "it's", [1, 7000]])
    connection.execute(f"DELETE FROM {pair.table} WHERE day = %s AND note <> %s", ["4", "note 1"], prepare=True)
    merge = f"MERGE INTO {pair.table} USING (SELECT %s AS n) ON id = n WHEN MATCHED THEN UPDATE SET day = day + %s"
    assert connection.execute(merge, [9, 2]).statusmessage == "MERGE 1"
    pair.plain.execute(f"UPDATE {pair.table} SET amount = 2.5, note = 'it''s' WHERE id IN (1, 7000)")
    pair.plain.execute(f"DELETE FROM {pair.table} WHERE day = 4 AND note <> 'note 1'")
    pair.plain.execute(f"UPDATE {pair.table} SET day = day + 2 WHERE id = 9")
    pair.compare()

    connection.pgconn.prepare(b"described", f"UPDATE {pair.table} SET amount = $1 WHERE id = $2".encode())
    description = connection.pgconn.describe_prepared(b"described")
    assert ([description.param_type(i) for i in range(2)], description.nfields) == ([1700, 23], 0)


def test_only_files_with_affected_rows_are_replaced(connection):
    pair = Pair(connection, "cluster_by = 'day', file_rows = 1000")
    for statement in ["UPDATE {t} SET amount = 0 WHERE day = 5", "DELETE FROM {t} WHERE id + 0 = 7777"]:
        before = pair.files()
        pair.run(statement)
        assert (len(before - pair.files()), len(pair.files() - before)) == (1, 1)
    history = "SELECT operation, rows_added, rows_removed FROM sys.history WHERE table_name = %s ORDER BY version"
    assert connection.execute(history, [pair.table]).fetchall()[-2:] == [("UPDATE", 500, 500), ("DELETE", 0, 1)]


def test_a_file_that_matches_entirely_is_dropped_unread(connection):
    pair = Pair(connection, "cluster_by = 'day', file_rows = 1000")
    before = pair.files()
    pair.run("DELETE FROM {t} WHERE day BETWEEN 2 AND 7")
    assert pair.files() < before
    scanned = "SELECT files_counted FROM sys.queries WHERE sql LIKE %s"
    assert connection.execute(scanned, [f"DELETE FROM {pair.table} %"]).fetchall() == [(0,)]


def test_changes_too_many_for_one_message_are_made_in_ranges(connection):
    connection.execute("CREATE TABLE tall AS SELECT i, 0 AS n FROM range(4000000) r(i)")
    assert connection.execute("UPDATE tall SET n = 1, i = -i WHERE i % 8 > 0").rowcount == 3_500_000
    check = "SELECT count(DISTINCT abs(i)), sum(n), count(*) FILTER (n = (i < 0)::INTEGER) FROM tall"
    assert connection.execute(check).fetchone() == (4_000_000, 3_500_000, 4_000_000)


def test_a_volatile_condition_is_evaluated_once(connection):
    pair = Pair(connection)
    deleted = connection.execute(f"DELETE FROM {pair.table} WHERE random() < 0.5").rowcount
    assert 5000 < deleted < 7000
    assert connection.execute(f"SELECT count(*) FROM {pair.table}").fetchone() == (12000 - deleted,)


def test_every_type_survives_a_rewrite(connection):
    values = """i, i::HUGEINT << 70 AS h, to_days(i) AS span, {'a': i, 'b': [i::VARCHAR]} AS s, MAP {i: 'x'} AS m,
                [i, 1]::INTEGER[2] AS a, 'b'::ENUM ('a', 'b') AS e, -0.0::DOUBLE * i AS z, i::VARCHAR::BLOB AS b"""
    rows = f"SELECT {values} FROM (SELECT range::INTEGER AS i FROM range(3000))"
    connection.execute(f"CREATE TABLE typed AS {rows}")
    connection.execute(
        """UPDATE typed t SET h = u.h, span = u.span, s = u.s, m = u.m, a = u.a, e = u.e, z = u.z, b = u.b
           FROM typed u WHERE t.i = u.i AND t.i % 2 = 0"""
    )
    connection.execute(
        """MERGE INTO typed t USING typed u USING (i) WHEN MATCHED AND t.i < 10 THEN DELETE
           WHEN MATCHED AND t.i < 100 THEN UPDATE SET a = u.a, s = u.s WHEN MATCHED THEN UPDATE"""
    )
    text = "SELECT x::VARCHAR FROM ({}) x WHERE i >= 10 ORDER BY i"
    assert connection.execute(text.format("FROM typed")).fetchall() == duckdb.sql(text.format(rows)).fetchall()


@pytest.mark.parametrize(
    ("statement", "code"),
    [
        ("UPDATE {t} SET n = NULL WHERE n = 2", "23502"),
        ("MERGE INTO {t} USING range(9) ON n = range WHEN NOT MATCHED THEN INSERT DEFAULT VALUES", "23502"),
        ("MERGE INTO {t} USING range(9) ON n < range WHEN MATCHED THEN DELETE", "21000"),
        ("MERGE INTO {t} USING range(9) ON n = range WHEN MATCHED AND n = 2 THEN ERROR 'two'", "22000"),
        ("MERGE INTO {t} USING range(1) ON n = range WHEN NOT MATCHED BY SOURCE THEN INSERT VALUES (1)", "0A000"),
        ("UPDATE {t} SET n = n * 2000000000", "22003"),
        ("UPDATE {t} SET missing = 1", "42703"),
        ("UPDATE {t} SET _loaded_version = 1", "42703"),
        ("DELETE FROM {t} RETURNING n", "0A000"),
        ("DELETE FROM missing", "42P01"),
        ("DELETE FROM sys.history", "42501"),
        ("DELETE FROM {t} WHERE n IN (FROM read_csv('/etc/hostname'))", "42501"),
    ],
)
def test_a_refused_statement_changes_nothing(connection, statement, code):
    table = f"t{next(numbers)}"
    connection.execute(f"CREATE TABLE {table} (n INTEGER NOT NULL); INSERT INTO {table} VALUES (1), (2)")
    assert sqlstate(connection, statement.format(t=table)) == code
    assert connection.execute(f"FROM {table} ORDER BY n").fetchall() == [(1,), (2,)]


def test_workers_write_the_result_of_a_query_that_they_compute(connection):
    connection.execute(
        "CREATE TABLE wide WITH (file_rows = 200000) AS SELECT i, md5(i::VARCHAR) AS h FROM range(1000000) r(i)"
    )
    assert connection.execute("CREATE TABLE copied AS SELECT h, i FROM wide").rowcount == 1_000_000
    assert connection.execute("INSERT INTO copied (i) SELECT i FROM wide WHERE i % 1000 = 0").rowcount == 1000
    check = "SELECT count(DISTINCT i), count(*), count(*) FILTER (h = md5(i::VARCHAR)) FROM copied"
    assert connection.execute(check).fetchone() == (1_000_000, 1_001_000, 1_000_000)
    per_version = (
        "SELECT count(*) FROM sys.files WHERE table_name = 'copied' GROUP BY added_version ORDER BY added_version"
    )
    (by_workers,), (gathered,) = connection.execute(per_version).fetchall()
    assert (by_workers > 1, gathered) == (True, 1)

    connection.execute("CREATE TABLE strict (i BIGINT NOT NULL)")
    assert sqlstate(connection, "INSERT INTO strict SELECT nullif(i, 777777) FROM wide") == "23502"
