"""A wide table of page views with long texts, and the questions that web analysts ask of one. Both are our own."""

from pathlib import Path

import duckdb

ROWS_PER_SCALE = 1_000_000
FILLER_COLUMNS = 40

# Every value is a hash of the row's number, so each run makes the same table. About a quarter of the rows have an
# address that no earlier row has, while a few addresses, visitors and phrases are very common.
TABLE = """
CREATE MACRO chance(n, salt) AS (hash(n * 64 + salt) % 1000000007) / 1000000007;
CREATE MACRO skewed(n, salt, size, power) AS floor(size * pow(chance(n, salt), power))::BIGINT;
CREATE MACRO word(n) AS ['garden', 'kitchen', 'travel', 'weather', 'recipe', 'football', 'tickets', 'summer', 'камера',
    'bicycle', 'library', 'concert', 'mañana', 'used', 'cheap', 'review', 'near', 'manual', 'forum'][
    (1 + hash(n) % 19)::INT] || (hash(n + 1) % 97);
CREATE MACRO words(n) AS word(8 * n) || ' ' || word(8 * n + 2) || ' ' || word(8 * n + 4);
CREATE MACRO address(n) AS CASE WHEN n % 3 = 0 THEN 'http://' ELSE 'https://www.' END
    || CASE WHEN hash(n) % 5000 = 17 THEN 'lantern' ELSE word(skewed(n, 1, 20000, 4)) END || '.example/'
    || replace(words(n), ' ', '/') || '?item=' || n || '&trace=' || md5(n::TEXT)[:(hash(n) % 33)::INT];
CREATE VIEW page_views AS
SELECT (hash(n) >> 1)::BIGINT AS view_id,
    (DATE '2025-03-01' + (30 * n // {rows})::INT) AS day,
    TIMESTAMP '2025-03-01' + to_seconds(30 * 86400 * n // {rows}) AS viewed_at,
    skewed(visit, 2, 3000, 4)::INT AS site_id,
    (hash(visitor) >> 1)::BIGINT AS visitor_id,
    (hash(visitor + 1) >> 33)::INT AS network,
    skewed(visitor, 3, 4000, 5)::INT AS region_id,
    skewed(visitor, 4, 40, 3)::SMALLINT * 40 + 320 AS screen_width,
    CASE WHEN chance(visitor, 5) < 0.06 THEN 'Model ' || skewed(visitor, 6, 150, 3) ELSE '' END AS phone,
    CASE WHEN chance(visit, 7) < 0.01 THEN skewed(visit, 8, 20, 2) + 1 ELSE 0 END::SMALLINT AS campaign_id,
    CASE WHEN chance(n, 9) < 0.13 THEN words(skewed(n, 10, {rows} // 10, 2)) ELSE '' END AS phrase,
    skewed(visit, 11, 30, 4)::SMALLINT AS source_id,
    address(page) AS url,
    words(page // 2) || ' - ' || words(page // 64) AS title,
    CASE WHEN chance(n, 12) < 0.8 THEN address(skewed(n, 13, {rows} // 2, 4)) ELSE '' END AS referrer,
    chance(n, 14) < 0.1 AS is_reload,
    {fillers}
FROM (SELECT n, n // 3 AS visit, skewed(n // 3, 15, {rows}, 3) AS visitor, skewed(n, 16, {rows} // 2, 4) AS page
    FROM range({rows}) AS numbers(n))
"""

QUERIES = [
    "SELECT count(*), sum(campaign_id), avg(screen_width) FROM page_views WHERE source_id <> 1",
    "SELECT count(DISTINCT visitor_id) FROM page_views",
    "SELECT count(DISTINCT phrase) FROM page_views",
    "SELECT region_id, count(DISTINCT visitor_id) FROM page_views GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10",
    """SELECT region_id, count(*), avg(screen_width), count(DISTINCT visitor_id) FROM page_views
    GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10""",
    "SELECT phone, count(DISTINCT visitor_id) FROM page_views WHERE phone <> '' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10",
    "SELECT phrase, count(*) FROM page_views WHERE phrase <> '' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10",
    """SELECT phrase, count(DISTINCT visitor_id) FROM page_views WHERE phrase <> ''
    GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10""",
    "SELECT visitor_id, count(*) FROM page_views GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10",
    "SELECT visitor_id, phrase, count(*) FROM page_views GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 10",
    """SELECT visitor_id, extract(minute FROM viewed_at), phrase, count(*) FROM page_views
    GROUP BY 1, 2, 3 ORDER BY 4 DESC, 1, 2, 3 LIMIT 10""",
    "SELECT count(*) FROM page_views WHERE url LIKE '%lantern%'",
    """SELECT phrase, min(url), count(*) FROM page_views WHERE url LIKE '%lantern%' AND phrase <> ''
    GROUP BY 1 ORDER BY 3 DESC, 1 LIMIT 10""",
    """SELECT phrase, min(url), min(title), count(*), count(DISTINCT visitor_id) FROM page_views
    WHERE title LIKE '%concert13 %' AND url NOT LIKE '%lantern%' AND phrase <> ''
    GROUP BY 1 ORDER BY 4 DESC, 1 LIMIT 10""",
    "SELECT * FROM page_views WHERE url LIKE '%lantern%' ORDER BY viewed_at, view_id LIMIT 10",
    "SELECT phrase FROM page_views WHERE phrase <> '' ORDER BY phrase LIMIT 10",
    """SELECT site_id, avg(length(url)), count(*) FROM page_views WHERE url <> ''
    GROUP BY 1 HAVING count(*) > 1000 ORDER BY 2 DESC, 1 LIMIT 25""",
    r"""SELECT regexp_replace(referrer, '^https?://(?:www\.)?([^/]+)/.*$', '\1'), avg(length(referrer)), count(*),
    min(referrer) FROM page_views WHERE referrer <> '' GROUP BY 1 HAVING count(*) > 1000 ORDER BY 2 DESC, 1 LIMIT 25""",
    """SELECT source_id, network, count(*), sum(is_reload::INT), avg(screen_width) FROM page_views WHERE phrase <> ''
    GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 10""",
    """SELECT view_id, network, count(*), sum(is_reload::INT), avg(screen_width) FROM page_views
    GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 10""",
    "SELECT url, count(*) FROM page_views GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10",
    "SELECT network, network - 1, count(*) FROM page_views GROUP BY 1, 2 ORDER BY 3 DESC, 1 LIMIT 10",
    """SELECT title, count(*) FROM page_views WHERE site_id = 0 AND NOT is_reload AND title <> ''
    GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10""",
    """SELECT source_id, CASE WHEN campaign_id = 0 THEN referrer ELSE '' END, url, count(*) FROM page_views
    WHERE site_id = 0 AND NOT is_reload GROUP BY 1, 2, 3 ORDER BY 4 DESC, 1, 2, 3 LIMIT 10 OFFSET 1000""",
    """SELECT date_trunc('minute', viewed_at), count(*) FROM page_views
    WHERE site_id = 0 AND day BETWEEN DATE '2025-03-14' AND DATE '2025-03-15' GROUP BY 1 ORDER BY 1 LIMIT 10""",
]


def generate(scale: float, folder: Path) -> None:
    """Writes the table and the queries as tools/tpc_data.py does those of TPC."""
    fillers = ", ".join(f"skewed(visit, {20 + i}, {2 << i % 12}, 6)::INT AS detail_{i}" for i in range(FILLER_COLUMNS))
    with duckdb.connect() as database:
        database.execute("SET enable_progress_bar = false")
        database.execute(TABLE.format(rows=int(scale * ROWS_PER_SCALE), fillers=fillers))
        database.sql("FROM page_views").write_parquet(str(folder / "page_views.parquet"), compression="zstd")
    for number, query in enumerate(QUERIES, 1):
        (folder / f"{number}.sql").write_text(query)
