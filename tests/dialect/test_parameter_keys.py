"""Group keys with different parameters are different keys, whatever their values."""

import psycopg
import pytest

CLUSTER_OPTIONS = {"workers": 1}


@pytest.mark.parametrize("keys", ["i + $1, i + $2", "i + $1, i + 1, i * $2", "i + $1, i + $1, i + $2"])
def test_equal_values_do_not_merge_the_keys_of_a_rollup(cluster, postgres_dsn, keys):
    query = f"SELECT {keys}, grouping({keys}), count(*) FROM generate_series(1, 2) i GROUP BY ROLLUP ({keys})"
    with psycopg.connect(postgres_dsn, autocommit=True) as postgres, cluster.connect() as varve:
        expected, got = (psycopg.RawCursor(db).execute(query, ["1", "1"]).fetchall() for db in (postgres, varve))
        assert sorted(got, key=repr) == sorted(expected, key=repr)
