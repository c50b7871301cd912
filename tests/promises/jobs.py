"""What each client does, again and again. A job of several statements breaks off at the first that fails."""

import itertools
import time
from collections import Counter

from tests.promises import grants, model, policies
from tests.promises.clients import Client, plain_rows
from tests.promises.queries import QUERIES
from tests.support.metrics import SAVINGS

FIRST_NEW_ID = 100_000_000
IDS_PER_WRITE = 10_000
CONTESTED = 120_000  # Rivals meet in the rows with the lowest IDs.
CHANGING = 240_000  # The other first rows stay in their files, which grow hot in the caches.
BULK_FACTOR = 7
HISTORY_OVERLAP = 200
LEAST_WORKERS, MOST_WORKERS = 3, 5
OUTLASTS_RETENTION_S = 8
DASHBOARDS = (
    *("count", "totals", "tags", "days", "few_tags", "one_region", "regions", "orphans", "segments", "brands"),
    *("one_brand", "one_segment", "weights", "one_weight", "catalogue", "viewed", "reach"),
)
SUMMARISED = ("visits", "assortment", "receipt", "materialized")
TILES = ("tile_reach", "tile_skus", "tile_tags")
STEPPED = ("takings", "daily_takings")
AIMED = ("masked", "unsold", "mended", *TILES, *STEPPED)  # Each has a client of its own.
ANALYSES = tuple(shape for shape in QUERIES if shape not in (*DASHBOARDS, *SUMMARISED, "archived", *AIMED))
LASTING = tuple(shape for shape in QUERIES if shape not in ("bonuses", "bonus_brands", "cloned", *AIMED))
BULK = "regexp_matches(sql, '^(COPY|INSERT INTO) archive') AND worker_us > 0"
PATHS = {
    "reused files": "files_reused > 0",
    "stolen files": "files_stolen > 0",
    "reissued files": "files_reissued > 0",
    "sorted copies": "starts_with(served_by, 'by_')",
    "summaries": "starts_with(served_by, 'daily')",
    "distinct counts": "served_by = 'visits'",
    "look-ups": "served_by = 'receipts'",
    "materialized views": "starts_with(served_by, 'lines_summary')",
    "tenants' derived files": f"user_name IN {policies.TENANTS} AND regexp_matches(served_by, '^[a-z_]+$')",
    "spoilt derived files": "starts_with(served_by, 'not used')",
    "shuffles": "shuffled_bytes > 0",
    "redone shuffles": "units_redone > 0",
    "bulk loads on workers": BULK,
    "Iceberg loads on workers": f"{BULK} AND contains(sql, 'metadata.json')",
    "redone bulk loads": f"{BULK} AND files_reissued + units_redone > 0",
} | {saving: f"contains(savings, '{saving}')" for saving in SAVINGS}
LAYOUTS = {
    "masks": "SELECT mask_key FROM sys.files WHERE masked_rows > 0",
    "sorts by periods": "SELECT version FROM sys.history WHERE table_name = 'sales' AND operation = 'COMPACT'",
    "resumed warehouses": "SELECT version FROM sys.history WHERE contains(operation, 'naps FROM 0')",
}
# A run without one of these has shown too little.
NEEDED = (*LAYOUTS, *SAVINGS, "sorted copies", "summaries", "distinct counts", "look-ups", "materialized views")
NEEDED += ("tenants' derived files", "spoilt notes", "damaged masks", "Iceberg loads on workers")
# A client's place decides its seed, so new ones go last.
JOBS = (
    *("dashboard", "brand_manager", "slider", "analyst", "analyst", "auditor", "transaction", "cursor_reader"),
    *("writer", "writer", "loader", "merchant", "steward", "cloner", "archivist", "tinkerer"),
    *("scripter", "warden", "resizer", "historian", "wall_display", "wall_display", "waker"),
    *("clerk", "corrector", "officer", "reconciler"),
)


def coverage(events):
    found = {(path, name) for event in events for path, names in event.get("paths", {}).items() for name in names}
    return Counter(path for path, _ in found)


def shortfalls(events):
    needed = {path for event in events for path in event.get("needed", ())}
    return [] if any(event.get("plain") for event in events) else sorted(needed - coverage(events).keys())


def bulk_sources_sql(rows):
    yield from model.bulk_exports_sql(rows * BULK_FACTOR)
    yield f"COPY staged FROM '{model.BULK_FOLDER}/*.parquet'"
    yield f"COPY staged TO '{model.BULK_FOLDER}/table/' (FORMAT iceberg)"


class User(Client):
    """`rows` is the number of sales at the start."""

    paths = PATHS

    def __init__(self, cluster, *arguments, rows, **login):
        super().__init__(cluster.dsns, *arguments, **login)
        self.cluster, self.rows = cluster, rows
        self.started, self.first_version = time.time(), self.recorder.newest
        self.loads = itertools.count(1000)
        self.history_read = 0

    def rest(self, mean_s):
        """Says whether to go on."""
        return not self.recorder.stopping.wait(self.random.expovariate(1 / mean_s))

    def set_up(self, guest_password, is_plain, more_sql, **described):
        spread = min(1 + self.rows // 1_000_000, 3)
        for sql in (
            *model.SCHEMA,
            *(() if is_plain else model.LAYOUT),
            *more_sql,
            *(f"CREATE USER {guest} PASSWORD '{guest_password}'" for guest in grants.GUESTS + policies.TENANTS),
            f"CREATE ROLE {grants.ROLE}",
            *policies.SCHEMA,
            f"CREATE {'' if is_plain else 'MATERIALIZED'} {model.ID_SUMS}",
            "CREATE WAREHOUSE solo SIZE = 1",  # One worker finishes a whole query by itself.
            "GRANT READ ON WAREHOUSE solo TO PUBLIC",
            "CREATE WAREHOUSE naps SUSPEND_AFTER = '500ms'",
        ):
            self.run(sql)
        self.recorder.add(kind="set up", version=self.version(), plain=is_plain, **described)
        self.write(["insert", 0, self.rows, 0, spread])
        self.write(["open_stores", 0, 190, 6], ["add_customers", 0, 160_000 * spread])
        self.write(["add_products", model.SKUS * 4 // 5], ["replace_view", 0])
        self.write(["grant", grants.ROLE, "sales", []], ["grant", "ada", "products", ["brand"]], ["give_role", "ada"])
        self.write(["add_lines", 0, 200_000, 0, 1], ["open_shops", 220])
        self.write(
            *(["grant", tenant, table, []] for tenant in policies.TENANTS for table in policies.READABLE),
            *(["assign_stores", tenant, 1 + 30 * n] for n, tenant in enumerate(policies.TENANTS)),
            *(["set_condition", table, next(iter(choices)), 0] for table, choices in policies.CONDITIONS.items()),
            ["guard", "lines", True],
        )

    def wind_up(self):
        """It is called once the faults are over and all other clients have stopped."""

    def draw_query(self, shapes):
        """Half are repeats of a few texts, and the others have new constants."""
        draw, days = self.random, self.rows // 10_000
        a = draw.randrange(days)
        constants = [a, a + draw.randrange(days), draw.randrange(260)]
        if draw.random() < 0.5:
            constants = draw.choice([[0, 9999, 3], [0, 9, 50], [20, 30, 3], [days - 2, 9999, 100]])
        return [draw.choice(shapes), *constants]

    def draw_past(self):
        draw = self.random
        if draw.random() < 0.5:
            moment = max(time.time() - draw.expovariate(1 / 4), self.started)
            return {"at_us": int((moment + 3600 * (draw.random() < 0.03)) * 10**6)}
        version = max(self.recorder.newest - int(draw.expovariate(1 / 40)), self.first_version)
        return {"as_of": version + 10**6 * (draw.random() < 0.03)}

    def draw_sales(self, count):
        """Days and spreads grow, so that values keep leaving the bounds that plans were built on."""
        spread = self.random.randint(1, min(1 + self.recorder.newest // 50, 9))
        day = self.random.choice([self.random.randrange(40), self.rows // 10_000 + self.recorder.newest // 20])
        return [FIRST_NEW_ID + next(self.serials) * IDS_PER_WRITE, count, day, spread]

    def draw_stores_step(self):
        draw, store = self.random, self.random.randrange(220)
        steps = [
            ["open_stores", draw.choice([store, store * 5]), draw.randint(1, 30), draw.randint(3, 40)],
            ["close_stores", store, store + 5],
            ["move_stores", store, store + 40, draw.randrange(30)],
        ]
        return draw.choice(steps)

    def draw_step(self):
        draw = self.random
        low, cust = draw.randrange(draw.choice([CONTESTED // 20, CONTESTED, CHANGING])), draw.randrange(150_000)
        steps = [
            [draw.choice(["insert", "copy"]), *self.draw_sales(draw.randint(1, 900))],
            ["delete", low, low + 3000, draw.randint(2, 40)],
            ["update", low, low + draw.randrange(5000), draw.randrange(99)],
            ["merge", low, 800, low // 10000, 1],
            *(self.draw_stores_step() for _ in range(3)),
            ["replace_stores", draw.randint(150, 400), draw.randint(3, 12)],
            ["move_customers", cust, cust + 9000, draw.randrange(9)],
        ]
        return draw.choice(steps)

    def dashboard(self):
        self.read(self.draw_query(DASHBOARDS))

    def brand_manager(self):
        """Scans often by one joined column, so that workers order their rows by it and keep the rows' partners."""
        self.read([self.random.choice(["one_brand"] * 5 + ["brands"]), 0, 9999, self.random.randrange(999)])

    def wall_display(self):
        """Repeats a few texts that derived files serve, so that their partials are rolled up between changes."""
        shape = self.random.choice(("one_brand", "one_brand", "tags", "few_tags", "weights"))
        self.read([shape, 0, 9999, 190], plain=True, **self.draw_past() if self.random.random() < 0.2 else {})

    def slider(self):
        """One shape with ever new constants, which share a plan."""
        shape = self.random.choice(("few_tags", "one_region", "regions", "orphans", "viewed"))
        for step in range(12):
            self.read([shape, self.random.randrange(30), self.random.randrange(30, 400), 1], stay=step > 0, plain=True)
            self.rest(0.03)

    def analyst(self):
        self.read(self.draw_query(ANALYSES))

    def auditor(self):
        self.read(
            self.draw_query([shape for shape in QUERIES if shape not in (*SUMMARISED, *AIMED)]), **self.draw_past()
        )

    def guest(self):
        """Sends the texts whose results the administrator's dashboards have left behind."""
        query = self.draw_query([*DASHBOARDS, *["catalogue"] * 3])
        self.read(query, **self.draw_past() if self.random.random() < 0.3 else {})

    def tenant(self):
        """Sends the texts of others, whose kept plans and results hold rows that a policy may hide."""
        shapes = self.random.choice([DASHBOARDS, DASHBOARDS, SUMMARISED, ANALYSES])
        self.read(self.draw_query(shapes), **self.draw_past() if self.random.random() < 0.3 else {})

    def officer(self):
        """Lifts the policies for part of the time, so that guests also read without any."""
        draw = self.random
        table = draw.choice(list(policies.CONDITIONS))
        if self.write(["guard", table, True]):
            for _ in range(3):
                condition = ["set_condition", table, draw.choice(list(policies.CONDITIONS[table])), draw.randrange(99)]
                stores = ["assign_stores", draw.choice(policies.TENANTS), draw.randrange(190)]
                self.rest(0.7)
                self.write(draw.choice([condition, stores]))
        if draw.random() < 0.6 and self.write(["guard", table, False]):
            self.rest(1.5)

    def clerk(self):
        self.read(self.draw_query(SUMMARISED), **self.draw_past() if self.random.random() < 0.2 else {})

    def corrector(self):
        """Changes so few rows that a summary loses only their cells. Look-ups ask for those rows."""
        draw, low = self.random, self.random.choice([3, 50, 100, self.random.randrange(260)]) * 19
        steps = [
            ["move_shop", draw.randrange(220), draw.randrange(6)],
            ["update", low, low + 2, draw.randrange(99), "lines"],
            ["delete", low, low + 5, 3, "lines"],
            ["add_lines", self.draw_sales(1)[0], draw.randint(1, 9), draw.randrange(25), 1],
        ]
        if self.rest(1):
            self.write(draw.choice(steps))

    def reconciler(self):
        """Subqueries where they have hidden bugs: in a MERGE's condition, and over a summarised and corrected table."""
        draw = self.random
        self.write(["reconcile", draw.randrange(CHANGING), 300, draw.randrange(220)])
        for _ in range(3):
            self.read(self.draw_query(["unsold"]))
            self.rest(0.7)

    def transaction(self):
        """Reads for longer than the retention."""
        if self.control("BEGIN"):
            snapshot = next(self.serials)
            for _ in range(6):
                if not self.read(self.draw_query(LASTING), snapshot=snapshot, stay=True):
                    return
                self.recorder.stopping.wait(OUTLASTS_RETENTION_S / 5)
            self.control("ROLLBACK", stay=True)

    def cursor_reader(self):
        is_held = self.random.random() < 0.5

        def fetch(sql, event):
            self.run("BEGIN")
            self.run(f"DECLARE slow CURSOR {'WITH HOLD' * is_held} FOR {sql}")
            event["version"] = self.version()
            rows = plain_rows(self.run("FETCH 5 slow"))
            if is_held:
                self.run("COMMIT")
            self.recorder.stopping.wait(self.random.choice([0.5, OUTLASTS_RETENTION_S]))
            rows += plain_rows(self.run("FETCH ALL slow"))
            self.run("CLOSE slow" if is_held else "COMMIT")
            return rows

        self.read(self.draw_query(["stream", "stream", "rows", "regulars"]), fetch=fetch, is_cursor=True)

    def writer(self):
        steps = [self.draw_step() for _ in range(self.random.choice([1, 1, 1, 2]))]
        if self.random.random() < 0.08:
            self.attempt(steps, next(self.serials), None, "ROLLBACK")
        else:
            self.write(*steps)
        self.rest(0.5)

    def scripter(self):
        """Transactions that repair from the newest version, load through a temporary table, or take a step back."""
        newest, sales = self.recorder.newest, self.draw_sales(self.random.randint(1, 900))
        repair = ["close_stores", 0, 10**6], ["refill_stores", newest, self.random.randrange(220)]
        self.write(*repair, as_of=newest, tables=["stores"])
        self.write(["stage", *sales], ["insert_staged", *sales], ["drop_staging"])
        self.write(["savepoint"], ["insert", *sales], ["roll_back_to"], ["insert", *self.draw_sales(10)])
        self.rest(2)

    def loader(self):
        """Has no request_id and never repeats. The history shows such a load by its count of rows."""
        count = next(self.loads)
        sales = self.draw_sales(count)
        self.attempt([["copy", *sales]], next(self.serials), None)
        if count % 20 == 0:
            self.write(["delete", FIRST_NEW_ID, sales[0] - 300 * IDS_PER_WRITE, 1])
        self.rest(1.5)

    def merchant(self):
        """Changes the products seldom enough for workers to build on them, and often takes the change back."""
        draw, low, before = self.random, self.random.randrange(model.SKUS), self.recorder.newest
        steps = [
            ["rebrand", low, low + draw.choice([50, 3000, 30_000]), draw.randrange(23)],
            ["retire", low, low + 100],
            ["renumber", draw.randrange(1, model.SKUS)],
        ]
        if self.write(draw.choice(steps)) and draw.random() < 0.4 and self.rest(1.5):
            self.write(["restore", before, "products"], as_of=before, tables=["products"])
        self.rest(5)

    def steward(self):
        """The life of a column, whose drop a restore may take back, along with the latest loads."""
        draw, low = self.random, self.random.randrange(CHANGING)
        steps = [["set_default", draw.randrange(20)], ["raise_bonus", low, low + 5000], ["widen_bonus"]]
        for step in (["drop_bonus"], ["add_bonus", draw.randrange(20)], *draw.sample(steps, 3), ["drop_bonus"]):
            if not ((version := self.write(step)) and self.rest(0.8)):
                return
            self.read(self.draw_query(["bonuses", "bonus_brands"]))
        if draw.random() < 0.5 and self.write(["restore", version - 1, "sales"], as_of=version - 1, tables=["sales"]):
            self.read(self.draw_query(["bonuses"]))
        self.write(["replace_view", draw.randrange(800)])
        self.rest(2)

    def cloner(self):
        """A clone shares its files with sales, and outlives its source's retention."""

        def then_read(step, **past):
            version = self.write(step, **past)
            self.rest(1.5)
            self.read(self.draw_query(["cloned"]))
            return version

        low, source = self.random.randrange(self.rows), max(self.recorder.newest - 3, self.first_version)
        if (
            self.write(["drop_trial"])
            and then_read(["clone", source], as_of=source, tables=["sales"])
            and then_read(["delete", low, low + 9000, 3, "trial"])
            and (dropped := then_read(["drop_trial"]))
        ):
            then_read(["undrop"], as_of=dropped - 1, tables=["trial"])
        self.rest(2)

    def archivist(self):
        """Loads that are large enough for the workers to write."""
        count = self.rows * BULK_FACTOR
        for step in (["bulk_copy", count], ["bulk_insert", count, self.random.randrange(99)], ["bulk_iceberg", count]):
            if self.write(step):
                self.read(["archived", 0, 9999, 0], plain=True)
            self.write(["truncate_archive"])
            if not self.rest(3):
                return

    def tinkerer(self):
        """Changes that only this session may see: in a temporary table that hides stores, or in a transaction."""
        is_temporary = self.random.random() < 0.6
        private = [["replace_stores", self.random.randint(150, 400), 5, "TEMP"]] if is_temporary else []
        private += [self.draw_stores_step() if is_temporary else self.draw_step() for _ in range(2)]
        shapes = ("one_region", "regions", "orphans") if is_temporary else DASHBOARDS
        snapshot = None if is_temporary else next(self.serials)
        begun = None if is_temporary else time.time()  # Its first write takes its snapshot.
        going = self.control("SELECT 1" if is_temporary else "BEGIN")
        for done in range(1, len(private) + 1):
            if going:
                with self.recorded("control", stay=True, private=private[:done]) as event:
                    self.send_step(*private[done - 1])
                going = "error" not in event and self.rest(0.7)
            for _ in range(2):
                query = self.draw_query(shapes)
                going = going and self.read(query, stay=True, private=private[:done], snapshot=snapshot, begun=begun)
        self.close()

    def warden(self):
        draw = self.random
        grantee, table = draw.choice([*grants.GUESTS, grants.ROLE]), draw.choice(["sales", "products"])
        columns = [column for column in model.COLUMNS[table] if draw.random() < 0.7]
        whole = draw.choice([table, "stores", "customers", "big_sales"])
        changes = [
            [["grant", grantee, whole, []]],
            [["revoke", grantee, whole]],
            [["grant", grantee, table, columns]],
            [["revoke", grantee, table], ["grant", grantee, table, columns]],
            [[draw.choice(["give_role", "take_role"]), draw.choice(grants.GUESTS)]],
        ]
        self.write(*draw.choice(changes))
        self.rest(0.6)

    def resizer(self):
        if self.rest(8):
            self.resize(self.random.randint(LEAST_WORKERS, MOST_WORKERS))

    def waker(self):
        self.read(self.draw_query(DASHBOARDS), warehouse="naps")
        self.rest(2)

    def historian(self):
        """The history forgets, and must not change."""
        self.history_read = self.read_history(max(self.history_read - HISTORY_OVERLAP, 0))
        self.note_coverage()
        self.rest(10)

    def note_coverage(self):
        """Statements that took the paths which a run aims at, as far as the coordinators remember them."""
        recent = "state = 'finished' AND started_at > now() - INTERVAL 60 SECOND"
        lists = ", ".join(f"list(query_id) FILTER ({condition})" for condition in self.paths.values())
        with self.recorded("coverage") as event:
            found = self.run(f"SELECT {lists} FROM sys.queries WHERE {recent}").fetchone()
            event["paths"] = {path: ids or [] for path, ids in zip(self.paths, found, strict=True)}
            event["paths"] |= {path: [name for (name,) in self.run(sql)] for path, sql in LAYOUTS.items()}
