"""What the clients of aimed.py send, and what the manual lets them receive. It does no I/O."""

from collections import Counter, defaultdict

import numpy as np

LONGEST_S = 60
UNKNOWN = ("lost", "40003")
EXCHANGES = ("scan", "text", "try", "slice", "erase", "merge", "feed", "arrivals", "export")
READS = ("scan", "text", "slice", "merge", "arrivals", "export")


def moments(values):
    return [len(values), sum(values), sum(value * value for value in values)]


def grouped(values, k):
    sums = Counter()
    for n in values:
        sums[n % (k * 500)] += n
    return moments(list(sums.values()))


def joined(values, k):
    present = set(values)
    return moments([n for n in values if n - k in present])


MOMENTS = "count(*), sum(a.n), sum(a.n::HUGEINT * a.n)"
# This keeps workers in the middle of a batch, which a paused one then delivers late.
SLOWLY = "WHERE md5(repeat(n::text, 2000)) <> ''"
SCANS = {
    "total": (f"SELECT {MOMENTS} FROM wide a {SLOWLY}", lambda values, _: moments(values)),
    "cursor": (f"SELECT n FROM wide {SLOWLY}", lambda values, _: moments(values)),
    "groups": (f"SELECT {MOMENTS} FROM (SELECT sum(n) AS n FROM wide GROUP BY n % ({{k}} * 500)) a", grouped),
    "join": (f"SELECT {MOMENTS} FROM wide a JOIN wide b ON a.n = b.n + {{k}}", joined),
}
SHUFFLES = ("groups", "join")

DIALECTS = ("postgres", "duckdb")
# Each text has one meaning for each of DIALECTS. They read the ledger, and the views are of its halves.
TEXTS = {
    "SELECT sum(n / {k}) FROM ledger": (lambda v, k: sum(n // k for n in v), lambda v, k: sum(v) / k),
    "SELECT sum(n / 2) FROM ledger WHERE n > {k}": (
        lambda v, k: sum(n // 2 for n in v if n > k),
        lambda v, k: sum(n / 2 for n in v if n > k),
    ),
    "SELECT count(*) FROM ledger WHERE n / {k} > 3": (
        lambda v, k: sum(n // k > 3 for n in v),
        lambda v, k: sum(n / k > 3 for n in v),
    ),
    "SELECT sum(substr(n::text, -1, 3)::int) FROM ledger WHERE n > {k}": (
        lambda v, k: sum(int(str(n)[0]) for n in v if n > k),
        lambda v, k: sum(n % 10 for n in v if n > k),
    ),
    "SELECT nullif(n, {k}) FROM ledger ORDER BY 1 DESC LIMIT 1": (lambda *_: None, lambda v, _: max(v)),
    "SELECT sum(half) FROM postgres_view WHERE n > {k}": (lambda v, k: sum(n // 2 for n in v if n > k),) * 2,
    "SELECT sum(half) FROM duckdb_view WHERE n > {k}": (lambda v, k: sum(n / 2 for n in v if n > k),) * 2,
}

# Each request adds its number to both tables. A query after a write must find that number once.
BOOK = ["INSERT INTO ledger VALUES ({n})", "INSERT INTO wide VALUES ({n})"]
LOOK = "SELECT count(*) FROM ledger WHERE n = {n}"
STAGE = ["CREATE TEMP TABLE staged (n BIGINT)", "INSERT INTO staged VALUES ({n})"]
MOVE = ["INSERT INTO ledger SELECT n FROM staged", "INSERT INTO wide SELECT n FROM staged"]
REQUESTS = {
    "writes": BOOK,
    "query first": [LOOK, *BOOK],
    "query between": [BOOK[0], LOOK, BOOK[1]],
    "temporary": [*STAGE, *MOVE],
    "temporary and query": [*STAGE, "SELECT count(*) FROM staged", *MOVE, "DROP TABLE staged"],
}
SKIPPED_WHOLE = ("writes", "query first")


# `dated` is sorted by periods. Request number j masks its rows of one store, those with n % ERASURES = j.
DATED_ROWS, ERASURES = 400_000, 20_000
DATED = (
    "CREATE TABLE dated WITH (cluster_by = 'period(day, 7), store', auto_compact = false) AS"
    f" SELECT n, n // 20000 AS day, n % 100 AS store, n % 997 AS item FROM range({DATED_ROWS}) r(n)",
    "CREATE SORTED COPY by_item AS SELECT n FROM dated ORDER BY item",
    "CREATE SUMMARY daily AS SELECT day, store, count(*), sum(n) FROM dated GROUP BY 1, 2",
    "OPTIMIZE dated",
    # Any sooner, the background could do the sort that OPTIMIZE is counted for.
    "ALTER TABLE dated SET (auto_compact = true)",
)
SLICES = {
    "item BETWEEN {k} AND {k} + 30": lambda n, k: (n % 997 >= k) & (n % 997 <= k + 30),
    "day <> {k} % 20": lambda n, k: n // 20000 != k % 20,
    "store <= {k} AND n % 3 > 0": lambda n, k: (n % 100 <= k) & (n % 3 > 0),
}
# Its one period has many files, and a change of ranks leaves rows that belong in all of them.
RANKED_ROWS = 8000
RANKED = f"""CREATE TABLE ranked WITH (cluster_by = 'period(n, 100000), rank', file_rows = 500, auto_compact = false)
    AS SELECT n + 4 AS n, n % 997 AS rank FROM range({RANKED_ROWS}) r(n)"""
FLIPS = 90

# Objects with the numbers 0, 1, 2... arrive in one folder. Each has a row for each of PRICES, and then a bad one.
LAKE = "s3://lake/aimed"
PRICES = ("1.50", "2", "3.125")
FED = "CREATE TABLE fed (n BIGINT, price NUMERIC, source TEXT)"
FEED = f"COPY fed FROM '{LAKE}/in/*' (ONLY_NEW, FILENAME_COLUMN source, REJECTS_TABLE 'rejected')"
ARRIVALS = """SELECT coalesce(source, file), ns, prices, lines
    FROM (SELECT source, sum(n) AS ns, string_agg(price::text, ' ' ORDER BY price) AS prices FROM fed GROUP BY 1) f
    FULL JOIN (SELECT file, array_agg(line) AS lines FROM rejected GROUP BY 1) r ON source = file ORDER BY 1"""
# The options of an export, and what loads it back.
EXPORTS = {"FORMAT iceberg": "metadata/v1.metadata.json", "PARTITION_BY (part)": "**"}

NEEDED = ("masks", "wide merges", "sorts by periods", "reads of a sorted copy", "reads of a summary")
NEEDED += ("loads of new objects", "exports")


def object_url(n):
    return f"{LAKE}/in/{n:06}.jsonl.zst"


def object_text(n):
    return "".join(f'{{"n": {n}, "price": "{price}"}}\n' for price in (*PRICES, "dear"))


def is_told(attempt):
    return "version" in attempt


class Checker:
    def __init__(self, events):
        self.of = defaultdict(list)
        for event in events:
            self.of[event["kind"]].append(event)
        self.end = self.of["end"][-1]
        self.versions, self.tries = defaultdict(set), defaultdict(list)
        for job, version in self.end["commits"]:
            self.versions[job].add(version)
        for attempt in self.of["try"]:
            self.tries[attempt["job"]].append(attempt)

    def breaches(self):
        exchanges = [event for kind in EXCHANGES for event in self.of[kind]]
        for event in exchanges:
            if event["received"] - event["sent"] > LONGEST_S:
                yield "bounded time", event
            if "error" in event and not self.may_fail(event):
                yield "available", event
        seen = sorted((event["received"], event["version"]) for event in exchanges if is_told(event))[::-1]
        newest, reads = 0, [event for kind in READS for event in self.of[kind]]
        for read in sorted(filter(is_told, reads), key=lambda event: event["sent"]):
            while seen and seen[-1][0] < read["sent"]:
                newest = max(newest, seen.pop()[1])
            if read["version"] < newest:
                yield "monotonic", f"after {newest}: {read}"
            if read["answer"] != (right := self.expected(read)):
                yield "exact", f"not {right}: {read}"
        for job in self.tries.keys() | self.versions.keys():
            yield from self.check_job(self.tries[job], self.versions[job])
        for erasure in filter(is_told, self.of["erase"]):
            if [version for job, version in self.end["erasures"] if job == erasure["job"]] != [erasure["version"]]:
                yield "exactly once", erasure
        yield from self.check_feeds()

    def check_feeds(self):
        """A load has taken at least what was stored before it, and loads together count no row twice."""
        feeds = list(filter(is_told, self.of["feed"]))
        for read in filter(is_told, self.of["arrivals"]):
            earlier, objects = [feed for feed in feeds if feed["version"] <= read["version"]], len(read["answer"])
            if any(feed["stored"] > objects for feed in earlier):
                yield "durable", read
            if sum(feed["count"] for feed in earlier) > objects * len(PRICES):
                yield "exactly once", read

    def may_fail(self, event):
        if event["error"] == "22023":
            return event.get("altered")
        return event["error"] in UNKNOWN and any(
            fault["node"] == f"coordinator-{event['coordinator']}"
            and fault["start"] <= event["received"]
            and event["sent"] <= fault["end"]
            for fault in self.of["fault"]
        )

    def expected(self, read):
        if read["kind"] == "merge":
            n = np.arange(RANKED_ROWS) + 4
            flips = [merge["k"] for merge in filter(is_told, self.of["merge"]) if merge["sent"] <= read["sent"]]
            rank = np.where(np.bincount(flips, minlength=FLIPS)[n % FLIPS] % 2, 996 - (n - 4) % 997, (n - 4) % 997)
            return [RANKED_ROWS, RANKED_ROWS, int(n @ rank)]
        if read["kind"] == "arrivals":
            rows = len(PRICES)
            return [[object_url(n), n * rows, " ".join(PRICES), [rows + 1]] for n in range(len(read["answer"]))]
        if read["kind"] == "slice":
            n = np.arange(DATED_ROWS)
            erased = np.isin(n % ERASURES, [job for job, version in self.end["erasures"] if version <= read["as_of"]])
            n = n[SLICES[read["condition"]](n, read["k"]) & ~erased]
            return [len(n), int(n.sum())]
        booked = [job for job, version in self.end["commits"] if version <= read["version"]]
        if read["kind"] == "export":
            return moments([*range(self.end["ledger"]), *booked])
        if read["kind"] == "scan":
            return SCANS[read["shape"]][1]([*range(self.end["wide"]), *booked], read["k"])
        return TEXTS[read["text"]][DIALECTS.index(read["dialect"])]([*range(self.end["ledger"]), *booked], read["k"])

    def check_job(self, tries, versions):
        if len(versions) != 1 or {attempt["version"] for attempt in tries if is_told(attempt)} != versions:
            yield "exactly once", f"committed as {versions}: {tries}"
        may_be_repeat = is_repeat = False
        for attempt in tries:
            if is_told(attempt):
                outcome = self.outcome(attempt)
                if attempt["altered"]:
                    yield "other rows are refused", attempt
                elif not (outcome == "ran" and not is_repeat) and not (outcome == "repeated" and may_be_repeat):
                    yield "a repeat is never executed", attempt
            is_repeat |= is_told(attempt)
            may_be_repeat |= attempt["sent_commit"]

    @staticmethod
    def outcome(attempt):
        """None for a try that did something between running and being skipped."""
        counts, found, shape = set(attempt["counts"]), set(attempt["found"]), attempt["shape"]
        is_stopped = attempt.get("stopped", False)
        if counts == {1} and found <= {int(shape != "query first")}:
            # A lost try's commit may still be under way, so one that ran can hear of it at its own.
            return "ran" if not is_stopped else "repeated" if attempt["overlaps"] else None
        if counts == {0} and is_stopped != (shape in SKIPPED_WHOLE):
            return "repeated" if found == ({1} if shape == "query first" else set()) else None
        return None

    def coverage(self):
        """What the faults met. A run in which they met nothing shows nothing."""
        counts = Counter(f"{fault['action']} {fault['node'].partition('-')[0]}" for fault in self.of["fault"])
        counts.update(f"{kind} {event.get('error', 'ok')}" for kind in EXCHANGES for event in self.of[kind])
        for tries in self.tries.values():
            if (first := next(filter(is_told, tries), None)) and first["overlaps"]:
                counts[f"lost at its commit, then {self.outcome(first)}"] += 1
        counts["loads of new objects"] = sum(feed.get("count", 0) > 0 for feed in self.of["feed"][1:])
        counts["exports"] = counts.pop("export ok", 0)
        counts["25V01"] = sum("stopped" in attempt for attempt in self.of["try"])
        return dict(sorted(counts.items())) | self.end["paths"]
