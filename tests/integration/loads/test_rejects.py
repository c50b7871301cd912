"""Loads that set bad rows aside."""

import json
import random

import pyarrow as pa
import pytest

from tests.support.sessions import sqlstate


def load(loads, *arguments):
    """Gives the file, line and content of each reject."""
    loads.load(*arguments, f"--rejects-table={loads.table}_bad")
    return loads.cluster.sql(f"SELECT file, line, content FROM {loads.table}_bad ORDER BY ALL")


def test_csv_keeps_each_bad_record_as_it_was_written(cluster, loads):
    loads.create("(n INT NOT NULL, s TEXT)")
    content = b'n,s\r\n1,"two\r\nlines"\r\n\r\nx,"a ""b"""\r\n2,a,b\r\n,null\r\n3,\xff\r\n4,"a"b\r\n5,last'
    assert load(loads, loads.file("in.csv", content)) == [
        ("in.csv", 5, 'x,"a ""b"""'),
        ("in.csv", 6, "2,a,b"),
        ("in.csv", 7, ",null"),
        ("in.csv", 8, r"3,\xff"),
        ("in.csv", 9, '4,"a"b'),
    ]
    assert loads.texts() == ["1|two\r\nlines", "5|last"]
    causes = cluster.sql(f"SELECT cause FROM {loads.table}_bad ORDER BY line")
    for (cause,), part in zip(causes, ['"x"', "found 3", "NOT NULL", "not valid text", "closing quote"], strict=True):
        assert part in cause
    commits = f"SELECT count(DISTINCT version) FROM sys.history WHERE rows_added > 0 AND table_name ^@ '{loads.table}'"
    assert cluster.sql(commits) == [(1,)]


@pytest.mark.parametrize("order", ["", "WITH (cluster_by = 'id')"])
@pytest.mark.parametrize("kind", ["csv", "jsonl", "parquet"])
def test_each_row_is_either_loaded_or_set_aside(cluster, loads, kind, order):
    loads.create(f"(id BIGINT, n SMALLINT NOT NULL, pad TEXT, source TEXT) {order}")
    draw, size, files, good, bad = random.Random(1), 60_000, [], {}, []
    for number, share in enumerate([0.002, 0, 0.02]):
        name, ids = f"{number}.{kind}", range(number * size, (number + 1) * size)
        values = [draw.choice([None, "x", "70000", "1,2"]) if draw.random() < share else "7" for _ in ids]
        values[0] = values[-1] = "x" if share else "7"
        columns = {"id": ids, "n": values, "pad": [draw.randbytes(20).hex() for _ in ids]}
        rows = list(zip(*columns.values(), strict=True))
        if kind == "parquet":
            files.append(loads.parquet(columns, name, group_rows=7000))
        elif kind == "csv":
            files.append(loads.file(name, "id,n,pad\n" + "".join(f"{i},{n or ''},{pad}\n" for i, n, pad in rows)))
        else:
            lines = (json.dumps(dict(zip(columns, row, strict=True))).replace('"1,2"', "1,2") for row in rows)
            files.append(loads.file(name, "\n".join(lines)))
        good[name] = [i for i, n, _ in rows if n == "7"]
        bad += [(name, line) for line, n in enumerate(values, 2 if kind == "csv" else 1) if n != "7"]
    rejects = load(loads, *files, "--filename-column=source")
    assert [(file, line) for file, line, _ in rejects] == bad
    assert rows[-1][2] in rejects[-1][2]
    assert dict(cluster.sql(f"SELECT source, list(id ORDER BY id) FROM {loads.table} GROUP BY 1")) == good


def test_parquet_may_have_columns_named_like_those_of_the_reader(loads):
    loads.create("(file_row_number TINYINT)")
    file = loads.parquet({"file_row_number": [1, 1000, 0]})
    assert load(loads, file) == [("in.parquet", 2, '{"file_row_number": "1000"}')]
    assert loads.texts() == ["0", "1"]


def test_a_new_table_is_made_from_the_other_lines(loads):
    assert load(loads, loads.file("a.jsonl", '{"n": 1}\noops\n{"m": 2}')) == [("a.jsonl", 2, "oops")]
    assert loads.texts() == ["1|NULL", "NULL|2"]


def test_a_file_may_have_no_good_row(loads):
    loads.create("(n INT)")
    assert len(load(loads, loads.file("a.jsonl", "oops"), loads.csv("n / x"), loads.parquet({"n": [0.5]}))) == 3
    assert loads.texts() == []


@pytest.mark.parametrize(
    ("lines", "cause"),
    [
        ("n,s / x,a / 1,a / y,a / z,a", 'line 5: column "n"'),
        ("n,s / 1 / 2 / 3", "more than 2 bad rows"),
        ('n,s / 1,"a / 2,b / 3,c', "quote is not closed"),
        ("n,typo / 1,a", 'no column "typo"'),
    ],
)
def test_too_many_bad_rows_or_a_bad_file_commit_nothing(loads, lines, cause):
    loads.create("(n INT, s TEXT)")
    assert cause in loads.refusal(loads.csv(lines), "--rejects-table=unmade", "--reject-limit=2")


def test_the_rejects_table_is_the_users_own(cluster, loads):
    loads.create("(n INT)")
    cluster.sql(f"CREATE USER ann PASSWORD 'of ann'; GRANT SELECT, INSERT ON {loads.table} TO ann")
    cluster.sql("CREATE SCHEMA etl")
    cluster.sql('CREATE TABLE etl."Bad rows" (file TEXT, line INT, cause TEXT, content TEXT, seen DATE DEFAULT now())')
    copy = f"COPY {loads.table} FROM STDIN (FORMAT csv, REJECTS_TABLE '{{}}')"
    with cluster.connect(user="ann", password="of ann") as db:

        def send(table):
            with db.cursor().copy(copy.format(table)) as stream:
                stream.write("1\nx\n")

        for table in ['etl."Bad rows"', "etl.made"]:
            with pytest.raises(Exception, match="permission denied"):
                send(table)
        with pytest.raises(Exception, match="needs the columns"):
            send(loads.table)
        assert sqlstate(db, copy.format("a; DROP TABLE b")) == "42601"
        assert sqlstate(db, copy.replace("csv", "text")) == "0A000"
        cluster.sql('GRANT SELECT, INSERT ON etl."Bad rows" TO ann')
        send('etl."Bad rows"')
    assert loads.texts() == ["1"]
    assert cluster.sql('SELECT file, line, content, seen IS NOT NULL FROM etl."Bad rows"') == [("stdin", 2, "x", True)]


def test_the_temporary_tables_that_a_load_makes_are_its_session_s_own(cluster, loads):
    loads.create("(n INT)")
    for typo in ["first", "second"]:
        with cluster.connect() as db:
            with db.cursor().copy(f"COPY {loads.table} FROM STDIN (FORMAT csv, REJECTS_TABLE 'pg_temp.bad')") as copy:
                copy.write(typo)
            assert db.execute("SELECT content FROM pg_temp.bad").fetchall() == [(typo,)]
    loads.table = "pg_temp.made"
    assert all("created table" in loads.load(loads.csv("n / 1")) for _ in range(2))


def test_an_element_that_is_too_long_is_set_aside(loads):
    loads.create("(codes VARCHAR(2)[])")
    files = [
        loads.csv('codes / "{a,abc}" / {ab}'),
        loads.file("in.jsonl", '{"codes": ["ab"]}\n{"codes": ["abc"]}\n'),
        loads.parquet({"codes": [["ab"], [None, "abc"]]}),
    ]
    assert [(file, line) for file, line, _ in load(loads, *files)] == [(file.name, 2) for file in files]
    assert loads.cluster.sql(f"SELECT codes FROM {loads.table}") == [(["ab"],)] * 3


def test_a_parquet_map_with_a_repeated_key_is_set_aside(loads):
    loads.create("(n INT, maps MAP(TEXT, INT)[])")
    maps = pa.array([[[("a", 1)]], [[("a", 1), ("a", 2)]], None], pa.list_(pa.map_(pa.string(), pa.int32())))
    [(_, line, content)] = load(loads, loads.parquet({"n": [1, 2, 3], "maps": maps}))
    assert (line, json.loads(content)) == (2, {"n": "2", "maps": "[{a=1, a=2}]"})
    assert loads.cluster.sql(f"SELECT n FROM {loads.table} ORDER BY n") == [(1,), (3,)]


@pytest.mark.xfail(strict=True, reason="bug 7095")
@pytest.mark.parametrize(
    ("column", "values"),
    [("JSON", pa.array(["1", "{"], pa.json_())), ("TIMESTAMP", pa.array([0, 2**62], pa.timestamp("ms")))],
)
def test_a_parquet_value_that_the_reader_refuses_is_set_aside(loads, column, values):
    loads.create(f"(v {column})")
    assert [line for _, line, _ in load(loads, loads.parquet({"v": values}))] == [2]
