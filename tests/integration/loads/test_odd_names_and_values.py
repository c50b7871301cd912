"""Names and values that a reader could take for something else."""

import pyarrow as pa
import pytest

from tests.support.s3 import put_object
from tests.support.sessions import rows

CLUSTER_OPTIONS = {"copy_from": "s3://lake/in", "workers": 1}


def test_an_end_marker_is_a_value_in_a_stored_csv_of_one_column(cluster):
    content = b"a\n\\.\n"
    put_object(cluster, "lake/in/last.csv", content)
    put_object(cluster, "lake/in/middle.csv", content + b"b\n")
    with cluster.connect() as db, db.cursor() as cursor:
        db.execute("CREATE TABLE marks (s TEXT)")
        assert db.execute("COPY marks FROM 's3://lake/in/last.csv' (FORMAT csv)").rowcount == 2
        assert db.execute("COPY marks FROM 's3://lake/in/middle.csv' (FORMAT csv)").rowcount == 3
        with cursor.copy("COPY marks FROM STDIN (FORMAT csv)") as copy:
            copy.write(content)
        assert cursor.rowcount == 1


def test_a_header_may_name_a_column_like_null(cluster):
    with cluster.connect() as db:
        db.execute("CREATE TABLE named (nil INT, y INT)")
        with db.cursor().copy("COPY named FROM STDIN (HEADER, NULL 'nil')") as copy:
            copy.write("y\tnil\nnil\t1\n")
        assert rows(db, "named") == [(1, None)]


def test_a_parquet_column_that_differs_in_case_fills_no_other(loads):
    file = loads.parquet({"price": [1], "Price": [2], "price_1": [3]})
    loads.create("(price INT, price_1 INT)")
    assert "more than once" in loads.refusal(file, "--ignore-extra-columns")
    loads.create("(price_1 INT)")
    loads.load(file, "--ignore-extra-columns")
    assert loads.texts() == ["3"]


def test_inner_lists_do_not_become_texts(loads):
    loads.create("(words TEXT[])")
    assert "more dimensions" in loads.refusal(loads.parquet({"words": [None, [["a", "b"], ["c", "d"]]]}))


@pytest.mark.parametrize("number", ["2", "0.5", "-1"])
def test_a_json_number_does_not_become_true(loads, number):
    loads.create("(flag BOOLEAN)")
    loads.load(loads.parquet({"flag": pa.array(["true", "0", "1"], pa.json_())}))
    assert "row 2" in loads.refusal(loads.parquet({"flag": pa.array(["true", number], pa.json_())}))
