"""Defaults: for new rows, and for the rows that a table had when a column was added."""

import pytest

from tests.support.sessions import answer, commit, sqlstate

CLUSTER_OPTIONS = {"workers": 2}


@pytest.fixture(params=["on", "off"])
def db(cluster, request):
    """The table t has 200,000 rows in files without `tax`, and two in one with it."""
    with cluster.connect(options=f"-c fused_kernels={request.param}") as connection:
        connection.execute("CREATE OR REPLACE TABLE t WITH (auto_compact = false) AS SELECT n FROM range(200000) r(n)")
        connection.execute("ALTER TABLE t ADD COLUMN tax INT DEFAULT 21")
        connection.execute("INSERT INTO t VALUES (-1, 7), (-2, NULL)")
        yield connection


def taxes(db, table="t"):
    return dict(answer(db, f"SELECT tax, count(*) FROM {table} GROUP BY 1"))


def test_old_rows_have_the_default_of_the_time_under_every_condition(db):
    db.execute("ALTER TABLE t ALTER tax SET DEFAULT 9")
    assert answer(db, "SELECT sum(rows_removed) FROM sys.history WHERE operation = 'ALTER TABLE'") == [(0,)]
    assert taxes(db) == {21: 200_000, 7: 1, None: 1}
    counts = {
        "= 21": 200_000,
        "= 7": 1,
        "> 7": 200_000,
        "< 21": 1,
        "IS NULL": 1,
        "IS NOT NULL": 200_001,
        "IN (1, 9)": 0,
    }
    for condition, count in counts.items():
        assert answer(db, f"SELECT count(*) FROM t WHERE tax {condition}") == [(count,)], condition
    assert answer(db, "SELECT min(tax), max(tax), count(tax), sum(tax) FROM t") == [(7, 21, 200_001, 4_200_007)]
    assert answer(db, "SELECT tax FROM t ORDER BY tax DESC NULLS LAST LIMIT 1") == [(21,)]
    assert answer(db, "SELECT count(*) FROM t JOIN (VALUES (21)) v(tax) USING (tax)") == [(200_000,)]


def test_rewrites_keep_it(db):
    db.execute("ALTER TABLE t ALTER tax DROP DEFAULT")
    assert db.execute("UPDATE t SET n = 0 WHERE n = 5").rowcount == 1
    assert db.execute("DELETE FROM t WHERE tax IS NULL OR (tax = 21 AND n < 10)").rowcount == 11
    db.execute("OPTIMIZE t")
    assert taxes(db) == {21: 199_990, 7: 1}


def test_every_kind_of_write_fills_it_in(cluster, db, tmp_path):
    db.execute("TRUNCATE t; ALTER TABLE t ALTER tax SET DEFAULT 9")
    db.execute("INSERT INTO t (n) VALUES (1); INSERT INTO t VALUES (2, DEFAULT), (3, 0); INSERT INTO t DEFAULT VALUES")
    db.execute("INSERT INTO t (n) SELECT 4; UPDATE t SET tax = DEFAULT WHERE n = 3")
    db.execute("MERGE INTO t USING (SELECT 5 AS m) ON n = m WHEN NOT MATCHED THEN INSERT (n) VALUES (m)")
    with db.cursor().copy("COPY t (n) FROM STDIN") as copy:
        copy.write_row([6])
    (tmp_path / "without.csv").write_text("n\n7\n")
    (tmp_path / "with.csv").write_text("n,tax\n8,\n")
    cluster.load("t", tmp_path / "without.csv", tmp_path / "with.csv")
    assert taxes(db) == {9: 8, None: 1}


def test_clones_that_share_files_keep_their_own(db):
    before = commit(db, "ALTER TABLE t DROP tax")
    for name, tax in (("low", 1), ("high", 2)):
        db.execute(f"CREATE OR REPLACE TABLE {name} CLONE t; ALTER TABLE {name} ADD tax INT NOT NULL DEFAULT {tax}")
        assert taxes(db, name) == {tax: 200_002}
        assert answer(db, f"SELECT sum(tax) FROM t JOIN {name} USING (n)") == [(200_002 * tax,)]
    assert taxes(db, f"t AT (VERSION => {before - 1})") == {21: 200_000, 7: 1, None: 1}


def test_values_of_every_plain_type_survive_widening_and_are_listed(db):
    defaults = {
        "REAL": "0.1", "TEXT": "'it''s longer than twelve bytes'", "DATE": "DATE '2026-01-31'", "DECIMAL(6, 2)": "-1.5",
        "BOOLEAN": "true", "HUGEINT": str(10**30), "INTERVAL": "'1 month 2 hours'", "BLOB": "'\\x00'",
        "UUID": f"'{'a' * 32}'", "TIMESTAMP_NS": "'2026-01-31 01:02:03.000000004'", "TIME": "'23:59'", "JSON": "'{}'",
        "ENUM('a', 'b')": "'b'", "DECIMAL(30, 4)": "1e20", "DOUBLE": "'NaN'", "VARCHAR": "''", "BIGNUM": "5",
        "VARBIT": "'101'",
    }  # fmt: skip
    for i, (type_, value) in enumerate(defaults.items()):
        db.execute(f"ALTER TABLE t ADD c{i} {type_} DEFAULT {value}")
    db.execute("INSERT INTO t (n) VALUES (0); ALTER TABLE t ALTER c0 TYPE DOUBLE")
    for i, (type_, value) in enumerate(defaults.items()):
        right = f"CAST({value} AS {type_})"
        assert answer(db, f"SELECT count(*) FROM t WHERE c{i} = {right}") == [(200_003,)], type_
        assert answer(db, f"SELECT c{i} = {right}, count(*) FROM t GROUP BY c{i}") == [(True, 200_003)], type_
    listed = "SELECT column_default FROM information_schema.columns WHERE table_name = 't' ORDER BY ordinal_position"
    assert answer(db, listed)[:2] == [(None,), ("21",)]


@pytest.mark.parametrize(
    ("column", "code"),
    [
        ("INT DEFAULT 'x'", "22P02"),
        ("DATE DEFAULT now() + INTERVAL 1 DAY", "0A000"),
        ("TIMESTAMPTZ DEFAULT '2026-01-01'", "0A000"),
        ("INT[] DEFAULT '[]'", "0A000"),
    ],
)
def test_a_default_that_cannot_be_kept_is_refused(cluster, column, code):
    with cluster.connect() as db:
        assert sqlstate(db, f"CREATE TABLE refused (c {column})") == code


@pytest.mark.parametrize("dialect", ["postgres", "duckdb"])
@pytest.mark.parametrize("made", ["CREATE", "ADD", "SET"])
def test_a_widened_column_has_its_default_as_it_was_written(cluster, dialect, made):
    columns = [("rate", "real", "0.123456789"), ("code", "varchar(2)", "'a   '")]
    with cluster.connect(options=f"-c dialect={dialect}") as db:
        declared = [f"{name} {type} {f'DEFAULT {value}' * (made != 'SET')}" for name, type, value in columns]
        db.execute(f"CREATE OR REPLACE TABLE fees ({', '.join(['id int', *declared * (made != 'ADD')])})")
        for name, _, value in columns:
            if made == "SET":
                db.execute(f"ALTER TABLE fees ALTER {name} SET DEFAULT {value}")
        db.execute("INSERT INTO fees (id) VALUES (1)")
        for column in declared * (made == "ADD"):
            db.execute(f"ALTER TABLE fees ADD {column}")
        with db.cursor().copy("COPY fees (id) FROM STDIN") as copy:
            copy.write_row([2])
        db.execute("ALTER TABLE fees ALTER rate TYPE float8; ALTER TABLE fees ALTER code TYPE varchar(9)")
        db.execute("INSERT INTO fees (id) VALUES (3)")
        narrow = (0.12345679104328156, "a " if dialect == "postgres" else "a   ")
        assert db.execute("SELECT rate, code FROM fees ORDER BY id").fetchall() == [
            narrow,
            narrow,
            (0.123456789, "a   "),
        ]
