"""_loaded_version and table_changes."""

import itertools

import pytest

from tests.support.sessions import commit, sqlstate

CLUSTER_OPTIONS = {"workers": 2}
numbers = itertools.count()


class Table:
    def __init__(self, connection):
        self.connection, self.name = connection, f"t{next(numbers)}"
        self.created = self.write("CREATE TABLE {t} (n INTEGER, note VARCHAR) WITH (auto_compact = false)")

    def write(self, statement):
        return commit(self.connection, statement.format(t=self.name))

    def load(self, first, end):
        return self.write(f"INSERT INTO {{t}} SELECT range, 'x' FROM range({first}, {end})")

    def rows(self, query, parameters=None):
        return self.connection.execute(query.format(t=self.name), parameters).fetchall()

    def changes(self, after, through):
        return self.rows("FROM table_changes('{t}', %s, %s) ORDER BY _version, _change, n", [after, through])


@pytest.fixture
def table(cluster):
    with cluster.connect() as connection:
        yield Table(connection)


def test_loaded_version_is_kept_through_updates_and_compaction(table):
    first, second, third = (table.load(start, start + 3000) for start in (0, 3000, 6000))
    table.write("UPDATE {t} SET note = 'y' WHERE n % 2 = 0 AND n < 4000")
    merged = table.write(
        "MERGE INTO {t} USING range(8990, 9010) ON n = range"
        " WHEN MATCHED THEN UPDATE SET note = 'z' WHEN NOT MATCHED THEN INSERT VALUES (range, 'z')"
    )
    loads = "SELECT _loaded_version, min(n), count(*) FROM {t} GROUP BY ALL ORDER BY ALL"
    expected = [(first, 0, 3000), (second, 3000, 3000), (third, 6000, 3000), (merged, 9000, 10)]
    assert table.rows(loads) == expected
    table.write("OPTIMIZE {t}")
    assert table.rows(loads) == expected
    table.write(f"DELETE FROM {{t}} WHERE _loaded_version = {second}")
    assert table.rows(loads) == expected[:1] + expected[2:]
    assert table.rows("FROM {t} WHERE n = 1") == [(1, "x")]


def test_loaded_version_prunes_and_joins(table):
    versions = [table.load(start, start + 10) for start in (0, 10, 20)]
    query = f"SELECT sum(n) FROM {{t}} WHERE _loaded_version = {versions[1]}"
    assert table.rows(query) == [(145,)]
    assert any("1 of 3 files" in line for (line,) in table.rows("EXPLAIN " + query))
    assert table.rows("SELECT count(*) FROM {t} WHERE _loaded_version IN (%s, %s) OR n = 11", versions[::2]) == [(21,)]
    assert table.rows("SELECT count(*) FROM {t} WHERE _loaded_version % 2 = n % 2") == [(15,)]
    joined = "SELECT operation, count(*) FROM {t} JOIN sys.history ON version = _loaded_version GROUP BY ALL"
    assert table.rows(joined) == [("INSERT", 30)]
    newest = "SELECT min(n) FROM {t} WHERE _loaded_version = (SELECT max(_loaded_version) FROM {t})"
    assert table.rows(newest) == [(20,)]
    assert table.rows("SELECT n FROM {t} ORDER BY _loaded_version DESC, n LIMIT 1") == [(20,)]


def test_rows_get_their_loaded_version_when_they_commit(table):
    old = table.load(0, 2)
    table.write("BEGIN")
    table.load(2, 5)
    table.write("UPDATE {t} SET note = 'y' WHERE n > 0")
    table.write("DELETE FROM {t} WHERE n = 4")
    query = "SELECT _loaded_version FROM {t} ORDER BY n"
    assert table.rows(query) == [(old,), (old,), (None,), (None,)]
    new = table.write("COMMIT")
    assert table.rows(query) == [(old,), (old,), (new,), (new,)]
    assert table.rows("SELECT count(*) FROM {t} WHERE _loaded_version = %s", [new]) == [(2,)]


def test_table_changes_gives_net_rows_for_each_version(table):
    loaded = table.load(0, 5000)
    twice = table.write("INSERT INTO {t} VALUES (7, 'x'), (7, 'x'), (NULL, NULL)")
    updated = table.write("UPDATE {t} SET note = CASE WHEN n = 3 THEN 'y' ELSE note END WHERE n < 100")
    table.write("OPTIMIZE {t}")
    deleted = table.write("DELETE FROM {t} WHERE n = 7 OR n IS NULL")
    assert table.changes(loaded, deleted) == [
        *[(7, "x", "insert", twice)] * 2,
        (None, None, "insert", twice),
        (3, "x", "delete", updated),
        (3, "y", "insert", updated),
        *[(7, "x", "delete", deleted)] * 3,
        (None, None, "delete", deleted),
    ]
    assert table.changes(updated, deleted - 1) == table.changes(deleted, deleted) == []
    emptied = table.write("TRUNCATE {t}")
    totals = "SELECT _change, count(*) FROM table_changes('{t}', %s, %s) GROUP BY ALL ORDER BY ALL"
    assert table.rows(totals, [table.created, emptied]) == [("delete", 5004), ("insert", 5004)]


def test_table_changes_refuses_what_it_cannot_answer(table):
    last = table.load(0, 1)
    replaced = table.write("CREATE OR REPLACE TABLE {t} AS SELECT 'text' AS n")
    for arguments, code in [
        (f"'missing', 0, {last}", "42P01"),
        (f"'{{t}}', {last}, {last - 1}", "22023"),
        (f"'{{t}}', {last}, {replaced + 1000}", "22023"),
        (f"'{{t}}', NULL, {last}", "22023"),
        (f"'{{t}}', {last}, {replaced}", "0A000"),
    ]:
        assert sqlstate(table.connection, f"FROM table_changes({arguments})".format(t=table.name)) == code
