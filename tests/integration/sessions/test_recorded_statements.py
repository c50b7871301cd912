"""The history has every statement of a session, and no secret that one gave to set_config."""

import contextlib

import psycopg
import pytest

CLUSTER_OPTIONS = {"workers": 1}


def recorded(cluster, tag, statements):
    with contextlib.closing(cluster.connect(options=f"-c query_tag={tag}")) as db:
        for statement in statements:
            with contextlib.suppress(psycopg.Error):
                db.execute(statement)
    query = "SELECT sql, coalesce(sqlstate, '') FROM sys.query_history WHERE query_tag = %s ORDER BY started_at"
    return cluster.sql(query, [tag])


def test_statements_of_cursors_and_of_a_failed_transaction_are_recorded(cluster):
    expected = [
        ("DECLARE early CURSOR FOR SELECT 1", "25P01"),
        ("BEGIN", ""),
        ("DECLARE c CURSOR FOR FROM range(5)", ""),
        ("FETCH 1 FROM c", ""),
        ("MOVE 1 IN c", ""),
        ("CLOSE c", ""),
        ("DEALLOCATE ALL", ""),
        ("FETCH c", "34000"),
        ("DROP TABLE t", "25P02"),
        ("CLOSE ALL", "25P02"),
        ("ROLLBACK", ""),
    ]
    assert recorded(cluster, "all", [statement for statement, _ in expected]) == expected


@pytest.mark.parametrize(
    ("statement", "kept"),
    [
        ("SELECT set_config('app.jwt_secret', 'plum', false)", "SELECT set_config('app.jwt_secret', '***', false)"),
        (
            "SELECT pg_catalog.SET_CONFIG ('Token', $$plum$$, true)",
            "SELECT pg_catalog.SET_CONFIG ('Token', '***', true)",
        ),
        (
            "SELECT \"set_config\"('a.PASSWORD', 12 || 'x', true)",
            "SELECT \"set_config\"('a.PASSWORD', '***' || '***', true)",
        ),
        (
            "SELECT set_config(k, v, true) FROM (SELECT 'a' k, 'b' v)",
            "SELECT set_config(k, v, true) FROM (SELECT '***' k, '***' v)",
        ),
        ("SELECT set_config('app.tenant', 'plum', false)", "SELECT set_config('app.tenant', 'plum', false)"),
    ],
)
@pytest.mark.parametrize("before", [[], ["BEGIN", "CLOSE missing"]])
def test_a_secret_in_set_config_is_not_kept(cluster, request, statement, kept, before):
    tag = f"secret{request.node.callspec.indices['statement']}_{len(before)}"
    assert [text for text, _ in recorded(cluster, tag, [*before, statement])] == [*before, kept]
