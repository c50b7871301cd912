"""sys.query_history: what it keeps, who sees it, and deleting from it."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from tests.support.cluster import wait_until
from tests.support.intercepted_lake import InterceptedLake, failure
from tests.support.metrics import count
from tests.support.sessions import answer, sqlstate, version

CLUSTER_OPTIONS = {"coordinators": 2, "store_error_rate": 0.02}
TAGGED = "SELECT {} FROM sys.query_history WHERE query_tag = '{}' ORDER BY started_at"


def run_tagged(cluster, tag, statements, coordinator=0, **options):
    with cluster.connect(coordinator, options=f"-c query_tag={tag}", **options) as connection:
        return [
            sqlstate(connection, statement) if "fails" in statement else connection.execute(statement)
            for statement in statements
        ]


def test_it_has_every_coordinators_statements_at_once_and_makes_no_version(cluster):
    cluster.sql("CREATE TABLE sales AS SELECT 1 AS n; CREATE VIEW seen AS FROM sales")
    run_tagged(cluster, "both", ["SELECT n FROM seen"] * 2, application_name="board")
    run_tagged(cluster, "both", ["SELECT fails", "INSERT INTO sales VALUES (2)"], coordinator=1)
    with cluster.connect() as connection:
        columns = "sql, coordinator, state, sqlstate, list_sort(tables), application_name, client_address"
        read = ("SELECT n FROM seen", "coordinator-0", "finished", None, ["sales", "seen"], "board", "127.0.0.1")
        assert answer(connection, TAGGED.format(columns, "both")) == [
            read,
            read,
            ("SELECT fails", "coordinator-1", "failed", "42703", [], "", "127.0.0.1"),
            ("INSERT INTO sales VALUES (2)", "coordinator-1", "finished", None, ["sales"], "", "127.0.0.1"),
        ]
        assert "kept result" in answer(connection, TAGGED.format("savings", "both"))[1][0]
        assert answer(connection, TAGGED.format("version", "both"))[-1] == (version(connection),)
        both = "SELECT count(*) FROM (FROM sys.queries INTERSECT FROM sys.query_history) WHERE query_tag = 'both'"
        assert answer(connection, both) == [(4,)]


@pytest.mark.parametrize(
    ("condition", "found"),
    [
        ("started_at > now() - INTERVAL '1 hour'", 1),
        ("now() + INTERVAL '2 hours' < started_at", 0),
        ("started_at BETWEEN now() - INTERVAL '1 day' AND now()", 1),
        ("started_at < now() - INTERVAL '2 hours' OR sql = 'SELECT 7'", 1),
        ("NOT started_at < now() - INTERVAL '2 hours'", 1),
        ("started_at BETWEEN '-infinity' AND 'infinity'", 1),
        ("started_at > '1900-01-01' AND started_at <> now()", 1),
        ("started_at < '1900-01-01'", 0),
    ],
)
def test_a_condition_on_the_time_changes_no_answer(cluster, request, condition, found):
    tag = f"time{request.node.callspec.indices['condition']}"
    run_tagged(cluster, tag, ["SELECT 7"])
    query = f"SELECT count(*) FROM sys.query_history WHERE query_tag = '{tag}' AND ({condition})"
    assert cluster.sql(query) == [(found,)]


def test_a_user_sees_no_more_than_in_sys_queries(cluster):
    run_tagged(cluster, "rights", ["CREATE USER ada PASSWORD 'sesame'", "CREATE TABLE pay AS SELECT 1 AS n"])
    cluster.sql("GRANT SELECT ON pay TO ada; ALTER TABLE pay ENABLE ROW LEVEL SECURITY")
    login = {"user": "ada", "password": "sesame"}
    run_tagged(cluster, "rights", ["SELECT n FROM pay"], **login)
    seen = "sql, tables, worker_cpu_ms, files_total"
    with cluster.connect(**login) as ada:
        assert answer(ada, TAGGED.format(seen, "rights")) == [("SELECT n FROM pay", None, None, None)]
        assert answer(ada, "SELECT DISTINCT user_name FROM sys.query_history") == [("ada",)]
        assert answer(ada, "SELECT count(*) FROM sys.query_history WHERE files_total >= 0") == [(0,)]
        assert sqlstate(ada, "DELETE FROM sys.query_history") == "42501"
    assert cluster.sql(TAGGED.format("tables, files_total IS NULL", "rights"))[-1] == (["pay"], False)
    assert cluster.sql("SELECT count(*) FROM sys.query_history WHERE contains(sql, 'ses' || 'ame')") == [(0,)]

    cluster.sql("DROP TABLE pay; DROP USER ada; CREATE USER ada PASSWORD 'sesame'")
    with cluster.connect(**login) as another_ada:
        assert answer(another_ada, TAGGED.format("sql", "rights")) == []


def test_deletes_beside_new_statements_take_exactly_their_rows(cluster):
    def run_and_delete(number):
        for turn in range(3):
            run_tagged(cluster, "race", [f"SELECT '{fate} {number} {turn}'" for fate in ("kept", "gone")], number % 2)
            with cluster.connect(turn % 2) as connection:
                removal = "DELETE FROM sys.query_history h WHERE h.sql = %s"
                assert connection.execute(removal, [f"SELECT 'gone {number} {turn}'"]).rowcount == 1

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(run_and_delete, range(4)))
    kept = [(f"SELECT 'kept {number} {turn}'",) for number in range(4) for turn in range(3)]
    assert sorted(cluster.sql(TAGGED.format("sql", "race"))) == kept


@pytest.mark.parametrize(
    ("statement", "code"),
    [
        ("BEGIN; DELETE FROM sys.query_history", "25001"),
        ("SET default_transaction_read_only = on; COMMIT; DELETE FROM sys.query_history", "25006"),
        ("DELETE FROM sys.query_history RETURNING sql", "0A000"),
        ("DELETE FROM sys.query_history USING sys.users", "0A000"),
        ("DELETE FROM sys.query_history WHERE nothing = 1", "42703"),
        ("UPDATE sys.query_history SET sql = ''", "42501"),
        ("DELETE FROM sys.queries", "42501"),
    ],
)
def test_other_changes_are_refused(cluster, statement, code):
    with cluster.connect() as connection:
        assert sqlstate(connection, statement) == code


def test_it_outlives_the_coordinators_folder_and_a_crash(make_cluster):
    cluster = make_cluster(workers=1)
    run_tagged(cluster, "lasting", ["SELECT 'stopped'"])
    cluster.down()
    for file in cluster.dir.glob("coordinator-0/data/queries*"):
        file.unlink()
    cluster.up()
    run_tagged(cluster, "lasting", ["SELECT 'crashed'"])
    # A process also saves as soon as it has a lease, which may take only the statements before this one.
    [(ended,)] = cluster.sql("SELECT count(*) FROM sys.queries WHERE state <> 'running' OR query_tag = 'lasting'")
    wait_until(lambda: count(cluster, "query_history_saved") >= ended, "a save in the background")
    cluster.kill("coordinator-0")
    cluster.start_node("coordinator-0")
    assert cluster.sql(TAGGED.format("sql", "lasting")) == [("SELECT 'stopped'",), ("SELECT 'crashed'",)]
    assert cluster.sql("SELECT count(*) FROM sys.queries WHERE sql = 'SELECT ''stopped'''") == [(0,)]


@pytest.mark.parametrize(
    ("refusal", "of_deletion"), [((403, "AccessDenied"), "57P03"), ((507, "QuotaExceeded"), "53100")]
)
def test_a_deletion_fails_while_a_coordinator_cannot_save(cluster, make_cluster, refusal, of_deletion):
    deletion = "DELETE FROM sys.query_history WHERE query_tag = 'waiting'"
    with contextlib.closing(InterceptedLake(cluster)) as lake:
        options = {"store": f"s3://lake/{of_deletion}", "workers": 1, "coordinators": 2}
        refused = make_cluster(**lake.cluster_options() | options)
        lake.intercept = lambda sent: failure(*refusal) if sent.method == "PUT" and "/history/" in sent.path else None
        run_tagged(refused, "waiting", ["SELECT 'quoted'"], coordinator=1)
        with refused.connect() as connection:
            assert sqlstate(connection, deletion) == of_deletion
            if of_deletion == "53100":
                assert answer(connection, TAGGED.format("sql", "waiting")) == []
            else:
                assert sqlstate(connection, "FROM sys.query_history") == "57P03"
            lake.intercept = lambda _: None
            assert connection.execute(deletion).rowcount == 1
        refused.down()


def test_a_deletion_reaches_sys_queries_and_the_coordinators_folders(make_cluster):
    cluster = make_cluster(workers=1, coordinators=2)

    def holders():
        return {file.parts[-3] for file in cluster.dir.glob("*/data/queries*") if b"erase me" in file.read_bytes()}

    run_tagged(cluster, "folders", ["SELECT 'erase me'", "SELECT 'keep me'"], coordinator=1)
    cluster.down()
    cluster.up()
    run_tagged(cluster, "folders", ["SELECT 'erase me'"])
    wait_until(lambda: holders() == {"coordinator-0", "coordinator-1"}, "both folders to have it")
    cluster.sql("DELETE FROM sys.query_history WHERE contains(sql, %s)", ["erase me"])
    assert holders() == set()
    for _ in range(2):
        assert cluster.sql("SELECT sql FROM sys.queries WHERE query_tag = 'folders'") == [("SELECT 'keep me'",)]
        cluster.down()
        cluster.up()


class StillThereError(AssertionError):
    pass


@pytest.mark.xfail(strict=True, raises=StillThereError, reason="bug 7262")
def test_a_deletion_reaches_a_coordinator_that_was_stopped(make_cluster):
    cluster = make_cluster(workers=1, coordinators=2)
    run_tagged(cluster, "stopped", ["SELECT 'erase me'"], coordinator=1)
    cluster.stop_node("coordinator-1")
    cluster.sql("DELETE FROM sys.query_history WHERE query_tag = 'stopped'")
    cluster.start_node("coordinator-1")
    assert cluster.sql(TAGGED.format("sql", "stopped"), coordinator=1) == []
    if cluster.sql("SELECT sql FROM sys.queries WHERE query_tag = 'stopped'", coordinator=1):
        raise StillThereError


@pytest.mark.parametrize(
    ("statement", "recorded"),
    [
        ("ALTER USER varve SET PASSWORD = 'plum'", "ALTER USER varve SET password = '***'"),
        ("ALTER DATABASE varve SET api_token TO plum", "ALTER DATABASE SET api_token = '***'"),
        ("SET PASSWORD = 'plum'", "SET password = '***'"),
        ("SET s3_access_key_id = 'plum'", "SET s3_access_key_id = '***'"),
        ("SET app.db_password = 'plum'", "SET app.db_password = '***'"),
        ("SET app.tenant = 'plum'", "SET app.tenant = 'plum'"),
        ("SET TIME ZONE 'Europe/Oslo'", "SET TIME ZONE 'Europe/Oslo'"),
        ("SET dialect = 'plum'", "SET dialect = 'plum'"),
    ],
)
def test_what_may_be_a_password_is_not_kept(cluster, request, statement, recorded):
    tag = f"secret{request.node.callspec.indices['statement']}"
    with cluster.connect(options=f"-c query_tag={tag}") as connection, contextlib.suppress(psycopg.Error):
        connection.execute(statement)
    assert cluster.sql(TAGGED.format("sql", tag)) == [(recorded,)]
    assert cluster.sql(TAGGED.format("sql", tag).replace("query_history", "queries")) == [(recorded,)]


@pytest.mark.parametrize(
    ("statement", "recorded"),
    [
        ("INSERT INTO cards VALUES ('4111', 1)", "INSERT INTO cards VALUES ..."),
        ("INSERT INTO cards VALUES ('4111', (SELECT 1)), (')', 2)", "INSERT INTO cards VALUES ..."),
        (
            "WITH one AS (SELECT 1 AS n) INSERT INTO cards (number, owner) values('4111', (SELECT n FROM one))",
            "WITH one AS (SELECT 1 AS n) INSERT INTO cards (number, owner) values...",
        ),
        (
            "INSERT INTO cards SELECT * FROM (VALUES ('4111', 1), ('4112', 2)) AS listed WHERE 'values (' > ''",
            "INSERT INTO cards SELECT * FROM (VALUES ...) AS listed WHERE 'values (' > ''",
        ),
        (
            "MERGE INTO cards USING (SELECT 9 AS n) s ON owner = n WHEN NOT MATCHED THEN INSERT VALUES ('4111', n)"
            " WHEN MATCHED THEN DELETE",
            "MERGE INTO cards USING (SELECT 9 AS n) s ON owner = n WHEN NOT MATCHED THEN INSERT VALUES ..."
            " WHEN MATCHED THEN DELETE",
        ),
    ],
)
def test_the_history_of_versions_has_no_inserted_row(cluster, statement, recorded):
    with cluster.connect() as connection:
        connection.execute("CREATE OR REPLACE TABLE cards (number text, owner int)")
        connection.execute(statement)
        last = f"SELECT statement FROM sys.history WHERE version = {version(connection)}"
        assert answer(connection, last) == [(recorded,)]
