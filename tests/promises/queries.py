"""Each query twice: as SQL, and as its answer over the model. The constants are a and b, which are days, and k."""

import functools
import hashlib
import re

import numpy as np

from tests.promises.arrays import Selection, best, by_text, distinct_counts, grouped, matches, total
from tests.promises.model import COLUMNS, NULL, SKU_STEP, between

DAYS = "s.day BETWEEN {a} AND {b}"
TABLE_AND_ALIAS = re.compile(rf"\b({'|'.join([*COLUMNS, 'trial', 'fix', 'marked', 'big_sales', 'id_sums'])}) [a-z]\b")
LONGEST_RECORDED = 100
QUERIES = {}


def query(sql):
    def register(answer):
        QUERIES[answer.__name__] = sql, answer
        return answer

    return register


@functools.cache
def columns_read(shape):
    """By table. A query that names a column which two of its tables have must use both."""
    sql = QUERIES[shape][0]
    sql = sql.replace("id_sums", "lines")  # That view never changes.
    tables = set(TABLE_AND_ALIAS.findall(sql)) | ({"sales"} if "big_sales" in sql else set())
    known = COLUMNS | {"sales": (*COLUMNS["sales"], "bonus")}
    return {table: set(re.findall(r"\w+", sql)).intersection(known.get(table, ())) for table in tables}


def shortened(rows):
    return rows if len(rows) <= LONGEST_RECORDED else [[len(rows), hashlib.sha1(repr(rows).encode()).hexdigest()]]


def expected(tables, shape, a, b, k):
    """The rows, in the order of the query's ORDER BY."""
    facts = tables[
        next((name for name in ("trial", "fix", "lines", "marked", "archive") if name in columns_read(shape)), "sales")
    ]
    rows = QUERIES[shape][1](Selection(facts, between(facts.day, a, b)), tables, k)
    if isinstance(rows, np.ndarray):
        return shortened(rows.tolist())
    return shortened([[value.item() if isinstance(value, np.generic) else value for value in row] for row in rows])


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
    """It has few groups, like the next."""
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
    return sorted((f"t{tag}", count) for tag, count in zip(*distinct_counts(s.tag, s.cust), strict=True))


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


@query(f"SELECT id, amount FROM sales s WHERE {DAYS} AND id % 8 = {{k}} % 8")
def stream(s, t, k):
    """Has no order, so that a cursor gets rows as they come. Its client sorts them."""
    s = s.where(s.id % 8 == k % 8)
    return np.column_stack([s.id, s.amount])[np.argsort(s.id, kind="stable")]


@query(f"SELECT id, store FROM sales s WHERE {DAYS} AND store <> {{k}} ORDER BY id DESC LIMIT 30")
def newest(s, t, k):
    s = s.where(s.store != k)
    return [(s.id[i], s.store[i]) for i in best(s.id, s.id, 30)]


@query(f"SELECT count(DISTINCT cust), count(DISTINCT store), count(*) FROM sales s WHERE {DAYS} AND amount > {{k}}")
def reach(s, t, k):
    s = s.where(s.amount > k)
    return [(np.count_nonzero(np.bincount(s.cust - NULL)[1:]), np.count_nonzero(np.bincount(s.store)), len(s))]


@query(
    f"SELECT cust, count(*), max(amount) FROM sales s WHERE {DAYS} AND cust IS NOT NULL GROUP BY 1"
    " HAVING sum(amount) % 5 = {k} % 5 AND count(*) > 1 ORDER BY 2 DESC, 1 LIMIT 25"
)
def regulars(s, t, k):
    s = s.where(s.cust != NULL)
    cust, counts, sums = grouped(s.cust, s.amount)
    greatest = np.full(s.cust.max(initial=0) + 1, -(2**62))
    np.maximum.at(greatest, s.cust, s.amount)
    passing = (np.fmod(sums, 5) == k % 5) & (counts > 1)
    cust, counts = cust[passing], counts[passing]
    return [(cust[i], counts[i], greatest[cust[i]]) for i in best(counts, cust, 25)]


@query(
    f"SELECT store, count(DISTINCT cust) FROM sales s WHERE {DAYS} AND store < 256 GROUP BY 1"
    " HAVING count(DISTINCT cust) > {k} ORDER BY 2 DESC, 1 LIMIT 10"
)
def busiest(s, t, k):
    s = s.where(s.store < 256)
    store, counts = distinct_counts(s.store, s.cust)
    return [(store[i], counts[i]) for i in best(counts, store, 10) if counts[i] > k]


@query(
    "SELECT tag, (median(amount) * 2)::BIGINT, quantile_disc(amount, 0.75) FROM sales s"
    f" WHERE {DAYS} AND store >= {{k}} GROUP BY 1 ORDER BY 1"
)
def quantiles(s, t, k):
    s, offset = s.where(s.store >= k), 2**48
    ordered = np.sort(s.tag * 2 * offset + s.amount + offset) % (2 * offset) - offset
    tags, n, _ = grouped(s.tag, s.amount)
    start = np.cumsum(n) - n
    middles = ordered[start + (n - 1) // 2] + ordered[start + n // 2]
    return sorted(zip((f"t{tag}" for tag in tags), middles, ordered[start + (3 * n + 3) // 4 - 1], strict=True))


@query(f"SELECT coalesce(tag, 'all'), count(*), sum(amount) FROM sales s WHERE {DAYS} GROUP BY ROLLUP (tag) ORDER BY 1")
def rolled_up(s, t, k):
    return [("all", len(s), total(s.amount)), *by_text(s.tag, s.amount)]


@query(
    f"WITH sums AS (SELECT store, sum(amount) total FROM sales s WHERE {DAYS} GROUP BY 1)"
    " SELECT store, total FROM sums WHERE total >= (SELECT max(total) // 2 FROM sums) ORDER BY 1"
)
def leaders(s, t, k):
    store, _, sums = grouped(s.store, s.amount)
    half = np.sign(sums.max()) * (abs(sums.max()) // 2) if len(sums) else 0
    return zip(store[sums >= half], sums[sums >= half], strict=True)


@query(f"SELECT id, amount FROM sales s WHERE {DAYS} AND sku = ({{k}} * 101 + 1)::BIGINT * {SKU_STEP} ORDER BY id")
def needle(s, t, k):
    s = s.where(s.sku == k * 101 + 1)
    return sorted(zip(s.id, s.amount, strict=True))


@query("SELECT min(amount), max(amount), max(id) FROM sales s")
def extremes(s, t, k):
    """Statistics leave only a few files to read."""
    return [(t["sales"].amount.min(), t["sales"].amount.max(), t["sales"].id.max())]


@query(f"SELECT count(*), sum(amount) FROM sales s WHERE {DAYS} HAVING count(*) % 2 = {{k}} % 2")
def perhaps_a_total(s, t, k):
    return [(len(s), total(s.amount))] if len(s) % 2 == k % 2 else []


def with_products(s, products):
    hit, at = matches(s.sku, products.sku)
    return s.where(hit), Selection(products, at)


@query(
    "SELECT brand, count(*), sum(amount * weight) FROM sales s JOIN products p USING (sku)"
    f" WHERE {DAYS} GROUP BY 1 ORDER BY 1"
)
def brands(s, t, k):
    s, p = with_products(s, t["products"])
    return by_text(p.brand, s.amount * p.weight)


@query(
    "SELECT store, count(*), sum(amount) FROM sales s JOIN products p USING (sku)"
    f" WHERE {DAYS} AND brand = 't' || {{k}} % 23 GROUP BY 1 ORDER BY 3 DESC, 1 LIMIT 10"
)
def one_brand(s, t, k):
    """Its filter comes through the join, so workers order their cached rows by a product's brand."""
    s, _ = with_products(s, t["products"].where(t["products"].brand == k % 23))
    store, counts, sums = grouped(s.store, s.amount)
    return [(store[i], counts[i], sums[i]) for i in best(sums, store, 10)]


@query(
    "SELECT count(*), count(DISTINCT sku), sum(amount) FROM sales s JOIN customers c USING (cust)"
    f" WHERE {DAYS} AND segment = 't' || {{k}} % 7"
)
def one_segment(s, t, k):
    s = s.where(matches(s.cust, t["customers"].cust[t["customers"].segment == k % 7])[0])
    return [(len(s), np.count_nonzero(np.bincount(s.sku)), total(s.amount))]


@query(
    "SELECT coalesce(weight, 9), count(*), sum(amount) FROM sales s LEFT JOIN products p USING (sku)"
    f" WHERE {DAYS} GROUP BY 1 ORDER BY 1"
)
def weights(s, t, k):
    hit, at = matches(s.sku, t["products"].sku)
    weight = np.full(len(s), 9)
    weight[hit] = t["products"].weight[at]
    return zip(*grouped(weight, s.amount), strict=True)


@query(
    f"SELECT count(*), sum(amount) FROM sales s WHERE {DAYS}"
    " AND s.sku IN (SELECT p.sku FROM products p WHERE p.weight = {k} % 5)"
)
def one_weight(s, t, k):
    s, _ = with_products(s, t["products"].where(t["products"].weight == k % 5))
    return [(len(s), total(s.amount))]


@query("SELECT * FROM products p ORDER BY ALL LIMIT 30")
def catalogue(s, t, k):
    """The same text gives each user the columns that they may read."""
    shown = {"sku": lambda v: (v * SKU_STEP).tolist(), "brand": lambda v: [f"t{n}" for n in v.tolist()], "weight": list}
    return sorted(zip(*(shown[name](values) for name, values in vars(t["products"]).items()), strict=True))[:30]


@query(f"SELECT bonus, count(*), sum(amount) FROM sales s WHERE {DAYS} AND bonus <> {{k}} % 20 GROUP BY 1 ORDER BY 1")
def bonuses(s, t, k):
    s = s.where(s.bonus != k % 20)
    return zip(*grouped(s.bonus, s.amount), strict=True)


@query(
    f"SELECT brand, count(*), sum(amount) FROM sales s JOIN products p ON p.sku = s.bonus::BIGINT * {SKU_STEP}"
    f" WHERE {DAYS} GROUP BY 1 ORDER BY 1"
)
def bonus_brands(s, t, k):
    """Most files lack the key's column, whose default differs each time that it is added."""
    hit, at = matches(s.bonus, t["products"].sku)
    return by_text(t["products"].brand[at], s.amount[hit])


@query(f"SELECT count(*), sum(amount), sum(id) FROM trial s WHERE {DAYS}")
def cloned(s, t, k):
    return [(len(s), total(s.amount), total(s.id))]


@query(f"SELECT count(*), sum(amount), sum(id) FROM marked s WHERE {DAYS}")
def masked(s, t, k):
    return cloned(s, t, k)


@query(f"SELECT tag, count(*), sum(amount) FROM big_sales s WHERE {DAYS} GROUP BY 1 ORDER BY 1")
def viewed(s, t, k):
    s = s.where(s.amount > t["big_sales"].floor[0])
    return by_text(s.tag, s.amount)


@query(f"SELECT day, count(*), sum(amount), sum(id) FROM archive s WHERE {DAYS} GROUP BY 1 ORDER BY 1")
def archived(s, t, k):
    return zip(np.unique(s.day), *(grouped(s.day, sums)[2] for sums in (s.count, s.amount, s.id)), strict=True)


@query(
    "SELECT region, count(DISTINCT id), sum(id) FROM lines s JOIN shops d USING (store)"
    f" WHERE region = 't' || {{k}} % 6 AND {DAYS} GROUP BY 1 ORDER BY 1"
)
def visits(s, t, k):
    """A summary's distinct counts add up, and one changed shop touches the cells of one store."""
    hit, at = matches(s.store, t["shops"].store[t["shops"].region == k % 6])
    return [(f"t{k % 6}", len(np.unique(s.id[hit])), s.id[hit].sum())] if len(at) else []


@query(f"SELECT day, count(DISTINCT sku) FROM lines s WHERE {DAYS} AND store = {{k}} GROUP BY 1 ORDER BY 1")
def assortment(s, t, k):
    """Its values span a summary's cells, and new rows repeat them."""
    s = s.where(s.store == k)
    return [(day, len(np.unique(s.sku[s.day == day]))) for day in np.unique(s.day)]


@query("SELECT id, store, amount FROM lines s WHERE cust = 361 * {k}::INT * {k} % 15485863 % 170003 ORDER BY id")
def receipt(s, t, k):
    """An index leads to the customer of line 19 k, which updates move to other stores."""
    s = Selection(t["lines"], t["lines"].cust == (19 * k) ** 2 % 15485863 % 170003)
    return sorted(zip(s.id, s.store, s.amount, strict=True))


@query(f"SELECT day, ids FROM id_sums s WHERE {DAYS} ORDER BY 1")
def materialized(s, t, k):
    day, _, ids = grouped(s.day, s.id * 2)
    return zip(day, ids, strict=True)


@query(
    "SELECT store FROM shops d WHERE NOT EXISTS"
    f" (SELECT FROM lines s WHERE s.store = d.store AND {DAYS} AND s.store > {{k}}) ORDER BY 1"
)
def unsold(s, t, k):
    return [(store,) for store in np.setdiff1d(t["shops"].store, s.store[s.store > k])]


@query(
    "SELECT region, count(*), sum(amount), min(amount), max(amount), count(DISTINCT cust)"
    f" FROM lines s JOIN shops d USING (store) WHERE {DAYS} GROUP BY 1 ORDER BY 1"
)
def takings(s, t, k):
    """Extremes and sets cannot be subtracted from a summary's cells, as sums can."""
    for region in np.unique(t["shops"].region):
        r = s.where(np.isin(s.store, t["shops"].store[t["shops"].region == region]))
        if len(r):
            customers = len(np.unique(r.cust[r.cust != NULL]))
            yield f"t{region}", len(r), r.amount.sum(), r.amount.min(), r.amount.max(), customers


@query(
    "SELECT day, count(*), sum(amount) FROM lines s JOIN shops d USING (store)"
    f" WHERE {DAYS} AND region <> 't' || {{k}} % 6 GROUP BY 1 ORDER BY 1"
)
def daily_takings(s, t, k):
    s = s.where(np.isin(s.store, t["shops"].store[t["shops"].region != k % 6]))
    return zip(*grouped(s.day, s.amount), strict=True)


@query(f"SELECT count(*), sum(amount), sum(id) FROM fix s WHERE {DAYS}")
def mended(s, t, k):
    return cloned(s, t, k)


NEIGHBOURS = "store BETWEEN {k} AND {k} + 3"


@query(f"SELECT count(DISTINCT cust), count(*), sum(amount) FROM sales s WHERE {DAYS} AND {NEIGHBOURS}")
def tile_reach(s, t, k):
    """A tile goes to one worker, which sends only the size of its set. In the next, it sends only its top rows."""
    s = s.where(between(s.store, k, k + 3))
    return [(len(np.unique(s.cust[s.cust != NULL])), len(s), total(s.amount))]


@query(
    f"SELECT sku // {SKU_STEP}, sum(amount) FROM sales s WHERE {DAYS} AND {NEIGHBOURS}"
    " GROUP BY sku ORDER BY 2 DESC, 1 LIMIT 10"
)
def tile_skus(s, t, k):
    s = s.where(between(s.store, k, k + 3))
    sku, _, sums = grouped(s.sku, s.amount)
    return [(sku[i], sums[i]) for i in best(sums, sku, 10)]


@query(f"SELECT tag, count(*), sum(amount) FROM sales s WHERE {DAYS} AND {NEIGHBOURS} GROUP BY 1 ORDER BY 1")
def tile_tags(s, t, k):
    """A sorted copy has its columns, and groups of its own."""
    s = s.where(between(s.store, k, k + 3))
    return by_text(s.tag, s.amount)
