"""Each query twice: as SQL, and as its answer over the model. All have the constants a and b, days, and k."""

import numpy as np

from tests.promises.model import NULL, between

DAYS = "s.day BETWEEN {a} AND {b}"
QUERIES = {}


def query(sql):
    def register(answer):
        QUERIES[answer.__name__] = sql, answer
        return answer

    return register


def tables_of(shape):
    return [table for table in ("sales", "stores", "customers") if f" {table} " in QUERIES[shape][0]]


class Selection:
    """Some rows of a table. A column is copied only once it is used."""

    def __init__(self, table, rows):
        self._table, self._rows = table, np.flatnonzero(rows) if rows.dtype == bool else rows

    def __len__(self):
        return len(self._rows)

    def __getattr__(self, name):
        vars(self)[name] = getattr(self._table, name)[self._rows]
        return vars(self)[name]

    def where(self, rows):
        return Selection(self._table, self._rows[rows])


def expected(tables, shape, a, b, k):
    """The rows, in the order of the query's ORDER BY."""
    sales = Selection(tables["sales"], between(tables["sales"].day, a, b))
    rows = QUERIES[shape][1](sales, tables, k)
    return [[value.item() if isinstance(value, np.generic) else value for value in row] for row in rows]


def grouped(keys, values):
    """The keys in order, and each one's count and sum."""
    counts = np.bincount(keys - NULL)
    sums = np.zeros_like(counts)
    np.add.at(sums, keys - NULL, values)
    found = np.flatnonzero(counts)
    return found + NULL, counts[found], sums[found]


def by_text(keys, values):
    return sorted((f"t{key}", count, total) for key, count, total in zip(*grouped(keys, values), strict=True))


def matches(keys, unique_keys):
    """Which keys have a match, and the positions of those matches."""
    positions = np.full(keys.max(initial=0) + 2, -1)  # The last one is NULL's.
    near = np.flatnonzero(unique_keys < len(positions) - 1)
    positions[unique_keys[near]] = near
    found = positions[keys]
    return found >= 0, found[found >= 0]


def best(values, ties, count):
    """The positions of the greatest values, with the least of `ties` first among equal ones."""
    near = np.flatnonzero(values >= np.sort(values)[-count:][:1]) if len(values) else np.zeros(0, int)
    return near[np.lexsort((ties[near], -values[near]))[:count]]


def total(values):
    return values.sum() if len(values) else None


@query(f"SELECT count(*) FROM sales s WHERE {DAYS}")
def count(s, t, k):
    return [(len(s),)]


@query(f"SELECT count(cust), sum(amount), min(amount), max(store) FROM sales s WHERE {DAYS} AND amount > {{k}}")
def totals(s, t, k):
    s = s.where(s.amount > k)
    return [
        ((s.cust != NULL).sum(), s.amount.sum(), s.amount.min(), s.store.max()) if len(s) else (0, None, None, None)
    ]


@query(f"SELECT tag, count(*), sum(amount) FROM sales s WHERE {DAYS} AND store >= {{k}} GROUP BY 1 ORDER BY 1")
def tags(s, t, k):
    return by_text(s.tag[s.store >= k], s.amount[s.store >= k])


@query(f"SELECT day, count(*), sum(amount) FROM sales s WHERE {DAYS} AND store IN ({{k}}, 7) GROUP BY 1 ORDER BY 1")
def days(s, t, k):
    s = s.where(np.isin(s.store, [k, 7]))
    return zip(*grouped(s.day, s.amount), strict=True)


@query(f"SELECT tag, count(*), sum(amount) FROM sales s WHERE {DAYS} GROUP BY 1 ORDER BY 1")
def few_tags(s, t, k):
    """Small enough to become a cube, like the next."""
    return by_text(s.tag, s.amount)


@query(f"SELECT count(*), sum(amount) FROM sales s JOIN stores d USING (store) WHERE {DAYS} AND d.region = 't2'")
def one_region(s, t, k):
    copies = np.bincount(t["stores"].store[t["stores"].region == 2], minlength=s.store.max(initial=0) + 1)[s.store]
    return [(copies.sum(), total((s.amount * copies)[copies > 0]))]


@query(
    "SELECT region, count(*), sum(amount * rate) FROM sales s JOIN stores d USING (store)"
    f" WHERE {DAYS} AND d.rate > {{k}} % 4 GROUP BY 1 ORDER BY 1"
)
def regions(s, t, k):
    by_store = {store: (n, amount) for store, n, amount in zip(*grouped(s.store, s.amount), strict=True)}
    sums = {}
    for store, region, rate in zip(*vars(t["stores"]).values(), strict=True):
        if store in by_store and rate > k % 4:
            sums[f"t{region}"] = sums.get(f"t{region}", 0) + np.array(by_store[store]) * (1, rate)
    return sorted((region, *values) for region, values in sums.items())


@query(f"SELECT count(*), sum(amount) FROM sales s ANTI JOIN stores d USING (store) WHERE {DAYS}")
def orphans(s, t, k):
    amounts = s.amount[~np.isin(s.store, t["stores"].store)]
    return [(len(amounts), total(amounts))]


@query(
    "SELECT segment, count(*), sum(amount) FROM sales s JOIN customers c USING (cust)"
    f" WHERE {DAYS} AND c.cust >= {{k}} GROUP BY 1 ORDER BY 1"
)
def segments(s, t, k):
    customers = t["customers"].where(t["customers"].cust >= k)
    hit, at = matches(s.cust, customers.cust)
    return by_text(customers.segment[at], s.amount[hit])


@query(
    "SELECT cust, segment, sum(amount) FROM sales s JOIN customers c USING (cust)"
    f" WHERE {DAYS} GROUP BY 1, 2 ORDER BY 3 DESC, 1 LIMIT 20"
)
def top_customers(s, t, k):
    cust, _, sums = grouped(s.cust, s.amount)
    hit, at = matches(cust, t["customers"].cust)
    cust, sums, segment = cust[hit], sums[hit], t["customers"].segment[at]
    return [(cust[i], f"t{segment[i]}", sums[i]) for i in best(sums, cust, 20)]


@query(
    "SELECT count(*), sum(n * (coalesce(cust, -1) + 2)), sum(total) FROM (SELECT cust, count(*) n, sum(amount) total"
    f" FROM sales s WHERE {DAYS} GROUP BY 1 HAVING sum(amount) > {{k}})"
)
def many_groups(s, t, k):
    cust, counts, sums = grouped(s.cust, s.amount)
    return [((sums > k).sum(), total((counts * (cust + 2))[sums > k]), total(sums[sums > k]))]


@query(f"SELECT tag, count(DISTINCT cust) FROM sales s WHERE {DAYS} AND store <> {{k}} GROUP BY 1 ORDER BY 1")
def distincts(s, t, k):
    s = s.where(s.store != k)
    pairs = np.sort(s.cust * 256 + s.tag)
    pairs = pairs[np.diff(pairs, prepend=-999) != 0]
    return [(tag, not_null) for tag, _, not_null in by_text(pairs % 256, (pairs >= 0).astype(int))]


@query(f"SELECT id, amount FROM sales s WHERE {DAYS} AND store > {{k}} ORDER BY amount DESC, id LIMIT 15")
def top_rows(s, t, k):
    s = s.where(s.store > k)
    return [(s.id[i], s.amount[i]) for i in best(s.amount, s.id, 15)]


@query(
    "SELECT sum(n * (id % 97)), sum(running % 1000) FROM (SELECT id, row_number() OVER w n, sum(amount) OVER w running"
    f" FROM sales s WHERE {DAYS} WINDOW w AS (PARTITION BY cust ORDER BY id))"
)
def windows(s, t, k):
    s = s.where(np.argsort(s.cust * 2**32 + s.id))
    start = np.searchsorted(s.cust, s.cust)
    running = np.cumsum(s.amount)
    running -= (running - s.amount)[start]
    return [(total((np.arange(len(s)) - start + 1) * (s.id % 97)), total(np.fmod(running, 1000)))]


@query(f"SELECT count(*), sum(s.amount - o.amount) FROM sales s JOIN sales o ON o.id = s.cust + {{k}} WHERE {DAYS}")
def self_join(s, t, k):
    s = s.where(s.cust != NULL)
    hit, at = matches(s.cust + k, t["sales"].id)
    return [(hit.sum(), total(s.amount[hit] - t["sales"].amount[at]))]


@query(f"SELECT id, amount, tag FROM sales s WHERE {DAYS} AND store = {{k}} ORDER BY id")
def rows(s, t, k):
    s = s.where(s.store == k)
    return [(s.id[i], s.amount[i], f"t{s.tag[i]}") for i in np.argsort(s.id)]
