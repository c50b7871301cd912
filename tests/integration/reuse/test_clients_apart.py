"""What is kept for one client serves another only if nothing that tells them apart was read."""

import itertools

import pytest

from tests.support.reuse import last_work

CLIENTS = {"reader": "1min", "owner": "2min"}
constants = itertools.count(1)


@pytest.fixture(scope="module", autouse=True)
def tables(cluster):
    with cluster.connect() as admin:
        admin.execute("CREATE USER reader PASSWORD 'p'; CREATE USER owner PASSWORD 'p'; CREATE SCHEMA owner")
        admin.execute("GRANT WRITE ON SCHEMA owner TO owner; GRANT WRITE ON SCHEMA public TO PUBLIC")
        admin.execute("CREATE TABLE public.sales AS SELECT 1 AS amount")
        admin.execute("CREATE TABLE owner.sales AS SELECT 500.5::DOUBLE AS amount")
        admin.execute("""CREATE TABLE labels AS
                         FROM (VALUES ('reader', 1), ('1min', 1), ('owner', 2), ('2min', 2)) v(label, n)""")


def connect(cluster, user):
    options = f"-c statement_timeout={CLIENTS[user]}"
    return cluster.connect(user=user, password="p", application_name=user, options=options)


@pytest.mark.parametrize("reuse", ["on", "off"])
def test_the_user_in_a_search_path_chooses_the_table(cluster, reuse):
    for user, amount in (("reader", 1), ("owner", 500.5)):
        with connect(cluster, user) as session:
            session.execute(f'SET search_path = "$user", public; SET result_reuse = {reuse}')
            assert session.execute("SELECT amount FROM sales").fetchall() == [(amount,)]
            shape = f"SELECT sum(amount) FROM sales WHERE amount > -{next(constants)}"
            assert session.execute(shape).fetchall() == [(amount,)]
            assert session.execute("SELECT amount FROM sales WHERE amount = %s", [str(amount)]).fetchall()


@pytest.mark.parametrize(
    "fact", ["current_user", "current_setting('application_name')", "current_setting('statement_timeout')"]
)
@pytest.mark.parametrize(
    "query",
    ["SELECT sum(n) FROM labels WHERE label = {}", "SELECT sum(n) FILTER (WHERE label = {}) FROM labels WHERE n > 0"],
)
def test_a_fact_that_a_query_reads_is_each_clients_own(cluster, query, fact):
    for n, user in 2 * list(enumerate(CLIENTS, 1)):
        with connect(cluster, user) as session:
            assert session.execute(query.format(fact)).fetchall() == [(n,)]


def test_clients_share_a_result_that_read_nothing_of_theirs(cluster):
    scanned = []
    for user in CLIENTS:
        with connect(cluster, user) as session:
            session.execute("SELECT label FROM labels WHERE n = 2 ORDER BY label")
            scanned.append(last_work(session).scanned)
    assert scanned == [1, 0]
