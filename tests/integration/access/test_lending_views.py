"""A view made WITH (security_invoker = false) lends its maker's grants, and tells its reader only of its rows."""

import itertools

import psycopg
import pytest

from tests.integration.access.bound_sessions import outcome
from tests.support.sessions import answer, version

CLUSTER_OPTIONS = {"workers": 1}
LENDING = "WITH (security_invoker = false)"
numbers = itertools.count()


class Shop:
    """Max may read the schema, and makes the view `north`. Ann may read only that."""

    def __init__(self, cluster):
        number = next(numbers)
        self.cluster, self.schema = cluster, f"lend{number}"
        self.names = {"ann": f"ann{number}", "max": f"max{number}", "schema": self.schema}
        self.admin = self.connect()
        self.run("""CREATE USER {ann} PASSWORD 'p'; CREATE USER {max} PASSWORD 'p'; CREATE SCHEMA {schema};
            GRANT CREATE ON SCHEMA {schema} TO {ann}, {max}; GRANT READ ON SCHEMA {schema} TO {max};
            CREATE TABLE people AS FROM (VALUES (1, 'north', '1111-2222', 10), (2, 'south', '3333-4444', 20),
                (3, 'north', '5555-6666', 30)) v(id, region, card, pay)""")
        self.ann, self.max = self.connect("ann"), self.connect("max")
        self.lend("north", "SELECT id, right(card, 4) AS card, pay FROM people WHERE region = 'north'")

    def connect(self, user=None):
        login = {"user": self.names[user], "password": "p"} if user else {}
        return self.cluster.connect(options=f"-c search_path={self.schema}", **login)

    def run(self, script):
        self.admin.execute(script.format(**self.names))

    def lend(self, name, query, options=LENDING):
        self.max.execute(f"CREATE OR REPLACE VIEW {name} {options} AS {query}")
        self.max.execute(f"GRANT SELECT ON {name} TO {self.names['ann']}")

    def cards(self, source="north"):
        return outcome(self.ann, f"SELECT card FROM {source} ORDER BY 1")


@pytest.fixture
def shop(cluster):
    made = Shop(cluster)
    with made.admin, made.ann, made.max:
        yield made


def message(session, statement):
    with pytest.raises(psycopg.Error) as error:
        session.execute(statement).fetchall()
    return f"{error.value.sqlstate} {error.value}"


@pytest.mark.parametrize("dialect", ["postgres", "duckdb"])
def test_the_view_opens_its_rows_and_not_its_table(shop, dialect):
    shop.max.execute(f"SET dialect = {dialect}")
    shop.lend("north", "SELECT id, right(card, 4) AS card FROM people WHERE region = 'north'")
    assert shop.cards() == ["2222", "6666"]
    for source in "people", "(SELECT p.card FROM north, people p)", "(SELECT p.card FROM people p, north)":
        assert shop.cards(source) == "42501"
    assert outcome(shop.ann, "CREATE TABLE copied CLONE people") == "42501"
    assert outcome(shop.ann, "SELECT relname FROM pg_class WHERE relname IN ('north', 'people')") == ["north"]
    assert outcome(shop.ann, "SELECT reloptions FROM pg_class WHERE relname = 'north'") == [
        ["security_invoker=false", f"lender={shop.names['max']}"]
    ]


def test_a_plain_view_names_the_option(shop):
    shop.lend("plain", "FROM people", options="")
    assert message(shop.ann, "FROM plain").startswith("42501")
    assert LENDING in message(shop.ann, "FROM plain")
    assert LENDING not in message(shop.ann, "FROM people")


def test_the_database_gives_the_default(shop):
    shop.run("ALTER DATABASE varve SET security_invoker = false")
    try:
        shop.max.close()
        shop.max = shop.connect("max")
    finally:
        shop.run("ALTER DATABASE varve RESET security_invoker")
    with shop.max:
        shop.lend("lent", "SELECT card FROM people WHERE id = 1", options="")
        shop.lend("plain", "FROM people", options="WITH (security_invoker = true, security_barrier)")
    assert [shop.cards("lent"), shop.cards("plain")] == [["1111-2222"], "42501"]


@pytest.mark.parametrize("begin", ["SET result_reuse = on", "SET result_reuse = off", "BEGIN"])
@pytest.mark.parametrize(
    "loss",
    [
        "REVOKE READ ON SCHEMA {schema} FROM {max}",
        "REVOKE SELECT ON north FROM {ann}",
        "DROP USER {max}; CREATE USER {max} PASSWORD 'p' ADMIN",
    ],
)
def test_each_use_checks_the_grants(shop, begin, loss):
    shop.ann.execute(begin)
    assert shop.cards() == shop.cards() == ["2222", "6666"]
    shop.run(loss)
    assert shop.cards() == "42501"


def test_only_the_makers_columns_are_lent(shop):
    shop.run("REVOKE READ ON SCHEMA {schema} FROM {max}; GRANT SELECT (id, region, card) ON people TO {max}")
    assert shop.cards() == ["2222", "6666"]
    assert outcome(shop.ann, "SELECT pay FROM north") == "42703"


def test_whoever_replaces_a_view_lends_her_own_grants(shop):
    shop.run("GRANT ADMIN ON north TO {ann}")
    assert outcome(shop.ann, f"CREATE OR REPLACE VIEW north {LENDING} AS FROM people") == "42501"


def test_each_view_of_a_chain_says_whose_grants_count(shop):
    shop.max.execute(f"CREATE VIEW inner_plain AS FROM people; CREATE VIEW inner_lent {LENDING} AS FROM people")
    shop.lend("over_lent", "SELECT card FROM inner_lent WHERE id = 2")
    shop.lend("over_plain", "SELECT card FROM inner_plain WHERE id = 2")
    shop.lend("plain_over_north", "FROM north", options="")
    assert shop.cards("over_lent") == ["3333-4444"]
    assert shop.cards("plain_over_north") == ["2222", "6666"]
    assert shop.cards("over_plain") == shop.cards("inner_lent") == "42501"


def test_policies_bind_the_reader(shop):
    shop.run("""ALTER TABLE people ENABLE ROW LEVEL SECURITY; CREATE POLICY maker ON people TO {max} USING (true);
        GRANT ADMIN ON people TO {max}""")
    assert shop.cards() == []
    shop.run("CREATE POLICY reader ON people USING (pay = 30 AND current_user = '{ann}')")
    assert shop.cards() == ["6666"]


def test_a_policy_can_read_a_lending_view(shop):
    shop.run("""CREATE TABLE notes AS SELECT i::int AS id FROM range(5) r(i); GRANT READ ON notes TO {ann};
        ALTER TABLE notes ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON notes USING (id IN (SELECT id FROM north))""")
    assert outcome(shop.ann, "SELECT id FROM notes ORDER BY 1") == [1, 3]
    shop.run("REVOKE READ ON SCHEMA {schema} FROM {max}")
    assert outcome(shop.ann, "SELECT id FROM notes ORDER BY 1") == "42501"


def test_the_past_is_not_lent(shop):
    shop.lend("north", "SELECT card FROM people")
    then = version(shop.max)
    shop.lend("north", "SELECT right(card, 4) AS card FROM people")
    shop.lend("dated", f"SELECT card FROM people AT (VERSION => {then})")
    shop.lend("changes", f"SELECT card FROM table_changes('people', 0, {then})")
    assert "only for the present" in message(shop.ann, f"FROM north AT (VERSION => {then})")
    assert shop.cards("dated") == shop.cards("changes") == "42501"
    shop.ann.execute(f"SET as_of = {then}")
    assert shop.cards() == "42501"


def test_no_table_of_the_reader_takes_a_sources_place(shop):
    shop.lend("chosen", 'WITH "Ids" AS (SELECT 1 AS id) SELECT card FROM people JOIN ids USING (id)')
    shop.ann.execute("CREATE TEMP TABLE ids AS SELECT 2 AS id; CREATE TEMP TABLE people AS SELECT 2 AS id, 'x' AS card")
    assert shop.cards("chosen") == ["1111-2222"]
    computed = f"CREATE VIEW computed {LENDING} AS FROM query_table(coalesce(current_setting('app.t'), 'people'))"
    assert outcome(shop.max, computed) == "0A000"


def test_writes_and_exports_read_through_the_view(shop):
    shop.ann.execute("CREATE TABLE mine AS FROM north; INSERT INTO mine FROM north")
    shop.ann.execute("UPDATE mine SET pay = n.pay + 1 FROM north n WHERE mine.id = n.id AND n.card::int > 3000")
    shop.ann.execute("MERGE INTO mine USING north n ON mine.id = n.id AND n.pay = 10 WHEN MATCHED THEN DELETE")
    assert answer(shop.ann, "FROM mine") == [(3, "6666", 31)] * 2
    with shop.ann.cursor().copy("COPY (SELECT card FROM north ORDER BY 1) TO STDOUT") as copy:
        assert b"".join(copy) == b"2222\n6666\n"
    for write in "DELETE FROM north", "DELETE FROM people USING north", "INSERT INTO people FROM people":
        assert outcome(shop.ann, write) in ("42501", "42809")
    assert outcome(shop.ann, "CREATE MATERIALIZED VIEW kept AS FROM north") == "42501"
    assert outcome(shop.ann, "CREATE SUMMARY kept AS SELECT sum(pay) FROM north GROUP BY id") == "42501"


def test_plans_counters_and_bounds_stay_hidden(shop):
    for _ in range(2):  # The second has a kept plan.
        assert outcome(shop.ann, "EXPLAIN SELECT pay FROM north WHERE id = 2") == [
            "A view that lends its maker's grants hides the plan"
        ]
    assert len(outcome(shop.max, "EXPLAIN SELECT pay FROM north WHERE id = 2")) > 1
    for query in "SELECT stats(pay) FROM north", "SELECT bitstring_agg(pay) FROM north":
        assert outcome(shop.ann, query) == "42501"
    assert outcome(shop.max, "SELECT card FROM north ORDER BY 1") == shop.cards() == shop.cards()
    work = "SELECT files_total IS NULL AND worker_cpu_ms IS NULL FROM sys.queries WHERE sql LIKE 'SELECT card %'"
    assert outcome(shop.ann, work) == [True, True]
    for table in "sys.tables", "sys.files", "sys.history":
        assert outcome(shop.ann, f"SELECT count(*) FROM {table} WHERE table_name LIKE '%people'") == [0]


def test_no_error_quotes_what_the_view_computes_from(shop):
    shop.lend("numbers", "SELECT id, card::bigint % 100 AS last_two FROM people")
    assert "-2222" in message(shop.max, "SELECT last_two FROM numbers WHERE id = 1")
    for statement in ["SELECT last_two FROM numbers WHERE id = 1"] * 2 + ["CREATE TABLE kept AS FROM numbers"]:
        text = message(shop.ann, statement)
        assert text.startswith("22P02") and "details are hidden" in text
    assert "misspelt" in message(shop.ann, "SELECT id FROM numbers WHERE misspelt = 1")


# The rows with even IDs are shown. Each statement would fail, or give another outcome, if it met one of the others.
ROWS = """CREATE OR REPLACE TABLE facts WITH (file_rows = 500, cluster_by = 'id', auto_compact = false) AS
      SELECT i::int AS id, (i % 2)::int AS shop, (i % 2 + 10)::int AS item, if(i % 2 = 0, 1, {0})::int AS n,
        if(i % 2 = 0, '1', '{1}') AS note, if(i % 2 = 0, 1, {0})::decimal(18, 2) AS price,
        DATE '2026-01-01' + i::int // 10 AS day FROM range(4000) r(i);
    CREATE OR REPLACE TABLE items AS FROM (VALUES (10, '1', 1), (11, '{1}', {0}), ({0}, '{1}', 1)) v(item, label, size);
    CREATE OR REPLACE TABLE shops AS FROM (VALUES (0, 'open'), (1, 'closed')) v(shop, state)"""
COLUMNS = "id, item, n, note, price, day, note::int AS number"
VIEWS = {
    "filter": f"SELECT {COLUMNS}, note AS label, n AS size FROM facts WHERE id::text ~ '[02468]$'",
    "join": f"SELECT {COLUMNS}, label, size FROM facts JOIN items USING (item) JOIN shops USING (shop) "
    "WHERE state = 'open'",
    "subquery": f"SELECT {COLUMNS}, note AS label, n AS size FROM facts "
    "WHERE EXISTS (FROM shops s WHERE s.shop = facts.shop AND s.shop + facts.id >= 0 AND state = 'open')",
    "having": f"SELECT {COLUMNS}, note AS label, n AS size FROM facts "
    "GROUP BY id, item, n, note, price, day HAVING min(shop) = 0",
}
FAILS = "CASE WHEN {} > 5000 THEN 'x'::int = 1 ELSE true END"
PROBES = [
    "SELECT count(*) FROM v WHERE note::int = 1",
    "SELECT count(*) FROM v WHERE label::int = 1",
    "SELECT count(*) FROM v WHERE number = 1",
    "SELECT count(*) FROM v WHERE id = 7 AND 1 // (n - 9000) < 5",
    "SELECT count(*) FROM v WHERE n * 1000000 > 0",
    "SELECT count(*) FROM v WHERE sqrt(5000 - size) > 0",
    "SELECT count(*) FROM v WHERE price <> 0.00000000000000000000000000000000001",
    "SELECT count(*) FROM v WHERE CASE WHEN n > 5000 THEN error(note) ELSE true END",
    f"SELECT count(*) FROM v WHERE {FAILS.format('n')}",
    f"SELECT count(*) FROM v WHERE {FAILS.format('size')}",
    f"SELECT count(*) FROM v JOIN mine ON id = k AND {FAILS.format('n')}",
    f"SELECT count(*) FROM v a, v b WHERE a.id = b.id AND {FAILS.format('b.size')}",
    "SELECT count(*) FROM v WHERE list_transform([n], x -> sqrt(5000 - x))[1] > 0",
    "SELECT count(*) FROM (SELECT sqrt(5000 - n) AS root FROM v) WHERE root > 0",
    "SELECT count(*) FROM (SELECT sqrt(5000 - n) AS root FROM v GROUP BY 1) WHERE root > 0",
    "SELECT count(*) FROM (SELECT sqrt(5000 - n) AS root FROM v UNION ALL SELECT 1) WHERE root > 0",
    "WITH w AS (SELECT sqrt(5000 - n) AS root FROM v) SELECT count(*) FROM w WHERE root > 0",
    "SELECT count(*) FROM v JOIN mine ON note::int = k",
    "SELECT count(*) FROM v JOIN mine ON number = k WHERE k = 1",
    "SELECT count(*) FROM mine WHERE EXISTS (FROM v WHERE id = k AND note::int = 1)",
    "SELECT count(*) FROM mine, LATERAL (FROM v WHERE note::int = k LIMIT 1)",
    "SELECT count(*) FROM mine WHERE NOT EXISTS (FROM v WHERE sqrt(5000 - n) > k)",
    "SELECT (SELECT max(note::int) FROM v WHERE item = k) FROM mine ORDER BY 1",
    "SELECT (SELECT sqrt(5000 - k) FROM v WHERE n = k LIMIT 1) FROM mine ORDER BY 1",
    "SELECT count(*) FROM v WHERE EXISTS (FROM mine WHERE k = note::int)",
    "SELECT max((SELECT sqrt(5000 - n) FROM mine WHERE k = 1)) FROM v",
    "SELECT count(*) FROM v a WHERE EXISTS (FROM v WHERE id = a.id AND n * a.size * 1000000 > 0)",
    "SELECT count(*) FROM mine WHERE k IN (SELECT label::int FROM v)",
    "SELECT count(*) FROM v JOIN (SELECT k, sqrt(5000 - k) AS root FROM mine) ON k = n WHERE root > 0",
    "SELECT count(root) FROM v JOIN (SELECT k, sqrt(5000 - k) AS root FROM mine) ON k = item",
    "SELECT count(*) FROM v JOIN mine ON bad::int = id WHERE n > 5000",
    "SELECT count(*) FROM v, unnest(range(0, 2, if(n > 5000, 1 // 0, 1)))",
    "SELECT count(*) FROM v WHERE date_trunc(if(n > 5000, 'no unit', 'day'), day::timestamp) <= day",
    "SELECT sum(sqrt(5000 - n)) FROM v",
    "SELECT sum(n * 1000000), sum(note::int), sum(number) FROM v",
    "SELECT sum(sqrt(5000 - size)) FROM v",
    "SELECT label::int FROM v GROUP BY 1",
    "SELECT count(DISTINCT label::int) FROM v",
    "SELECT sum(n) FILTER (label::int = 1) FROM v GROUP BY size * 1000000",
    "SELECT note::int FROM v ORDER BY n * 1000000 DESC, label::int LIMIT 1",
    "DELETE FROM mine USING v WHERE id = k + 9000 AND note::int = 1",
    "UPDATE mine SET k = k FROM v WHERE label::int = k",
]


@pytest.mark.parametrize("view", VIEWS)
def test_no_outcome_depends_on_the_rows_that_are_left_out(shop, view):
    shop.ann.execute("CREATE TABLE mine AS SELECT i::int AS k, 'x' AS bad FROM (VALUES (1), (2), (10), (9000)) v(i)")
    observed = []
    for hidden in (1, "1"), (9000, "secret"):
        shop.run(ROWS.format(*hidden))
        shop.lend("v", VIEWS[view])
        observed.append({probe: outcome(shop.ann, probe) for probe in PROBES})
    assert not [f"{probe}: {result}" for probe, result in observed[1].items() if result != observed[0][probe]]
    # Only a row of her own may fail a probe. One that is refused would prove nothing.
    assert not [probe for probe, result in observed[0].items() if result == "0A000"]
    assert not [probe for probe, result in observed[0].items() if isinstance(result, str) and " mine" not in probe]
    assert observed[0][PROBES[0]] == [2000]


def test_a_fence_lets_no_condition_skip_files(shop):
    shop.run(ROWS.format(9000, "secret"))
    shop.lend("v", VIEWS["join"])
    query = "SELECT id FROM v WHERE id BETWEEN 7 AND 9 AND note::int = 1"
    assert outcome(shop.ann, query) == [8]
    assert outcome(shop.admin, f"SELECT files_pruned > 0 FROM sys.queries WHERE sql = '{query}'") == [False]


@pytest.mark.parametrize(
    "query",
    [
        "SELECT k FROM words WHERE word::int = 1 AND EXISTS (SELECT FROM v WHERE pay > {})",
        "SELECT word::int FROM words WHERE NOT EXISTS (SELECT FROM v WHERE pay > {}) ORDER BY k LIMIT 1",
    ],
)
def test_a_failure_on_the_readers_own_row_tells_no_bound_of_hidden_rows(shop, query):
    shop.run("""CREATE TABLE pays AS
            SELECT i::int AS id, (i % 2)::int AS shop, if(i = 7, 7345, 1)::int AS pay FROM range(400) r(i);
        CREATE TABLE words AS FROM (VALUES (1, '1'), (2, '1'), (3, '1'), (4, 'x'), (5, '1'), (6, 'x')) v(k, word);
        GRANT SELECT ON words TO {ann}""")
    shop.lend("v", "SELECT id, pay FROM pays WHERE shop = 0")
    assert outcome(shop.ann, query.format(7344)) == outcome(shop.ann, query.format(7345))


def test_a_summary_serves_the_view(shop):
    shop.run("""CREATE TABLE lines AS SELECT (i % 4)::int AS shop, (i % 3)::int AS item, i::int AS n,
            DATE '2026-01-01' + (i % 5)::int AS day FROM range(300000) r(i);
        CREATE TABLE shops AS SELECT i::int AS shop, 'region ' || i % 2 AS region FROM range(4) r(i);
        CREATE SUMMARY by_item AS SELECT sum(n * 2) FROM lines GROUP BY shop, item, day""")
    shop.run("OPTIMIZE lines")
    shop.lend("v", "SELECT shop, item, n, day FROM lines JOIN shops USING (shop) WHERE region = 'region 1'")
    query = "SELECT sum(n * 2) FROM v WHERE item = 1 AND day BETWEEN $$2026-01-01$$ AND $$2026-12-31$$"
    assert outcome(shop.ann, query) == [sum(2 * i for i in range(300000) if i % 2 == 1 and i % 3 == 1)]
    assert "by_item" in outcome(shop.admin, f"SELECT served_by FROM sys.queries WHERE sql = '{query}'")[0]


@pytest.mark.parametrize("rows", ["id % 2 = 0", "id IN (SELECT id + 1 FROM days)"])
@pytest.mark.parametrize(
    ("kind", "hidden"),
    [
        ("date", "infinity"),
        ("date", "5000000-01-01"),
        ("date", "5000000-01-01 (BC)"),
        ("timestamp", "-infinity"),
        ("timestamp", "294247-01-10 04:00:54"),
        ("timestamp", "290309-12-22 (BC) 00:00:00"),
    ],
)
def test_a_far_date_in_a_hidden_row_fails_no_query(shop, rows, kind, hidden):
    shop.run(f"""SET dialect = duckdb;
        CREATE TABLE days AS FROM (VALUES (1, {kind} '{hidden}'), (2, {kind} '2001-01-01')) v(id, day)""")
    shop.lend("v", f"SELECT * FROM days WHERE {rows}")
    for zone, condition in itertools.product(
        ["UTC", "America/Lima", "Asia/Tokyo"],
        [
            "day > timestamp '2000-01-01 12:00'",
            "day < now() - interval '1 day'",
            "date_trunc('century', day) <= day",
            "day::date = '2001-01-01'",
        ],
    ):
        shop.ann.execute(f"SET TimeZone = '{zone}'")
        assert outcome(shop.ann, f"SELECT id FROM v WHERE {condition}") == [2], (zone, condition)


@pytest.mark.parametrize("reader", ["ann", "max"])
def test_a_correlated_subquery_reads_the_view(shop, reader):
    outer = "FROM (VALUES (1), (2), (3)) o(k)"
    for query, rows in {
        f"SELECT k {outer} WHERE EXISTS (FROM north WHERE id = k)": [1, 3],
        f"SELECT k {outer} WHERE NOT EXISTS (FROM north WHERE id = k AND card::int > 3000)": [1, 2],
        f"SELECT (SELECT max(pay) FROM north WHERE id <= k) {outer}": [10, 10, 30],
        f"SELECT pay {outer}, LATERAL (FROM north WHERE card::int > k * 1000 ORDER BY id LIMIT 1)": [10, 10, 30],
    }.items():
        assert outcome(getattr(shop, reader), f"{query} ORDER BY 1") == rows, query
