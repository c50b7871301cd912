"""Forty dashboard queries over the plays. Those who tuned the kernels did not see them."""

import random

from bench.dashboards.dashboards import Query
from bench.schemas.daily_tables import draw_tiles
from bench.schemas.plays import plays

DAYS = "day >= DATE '{first}' AND day <= DATE '{last}'"
TIMES = "ended_at >= '{first}' AND ended_at < TIMESTAMPTZ '{last}' + INTERVAL '24 hours'"
SHOWS = "plays JOIN episodes USING (episode_id) JOIN shows USING (show_id)"
ACCOUNTS = "plays JOIN accounts USING (account_id)"
DEVICES = "plays JOIN devices USING (model)"
MARKET = "country IN (SELECT country FROM countries WHERE market = '{market}')"
HOURS = "sum(watched_s) / 3600.0"
# Name: days in the window, and SQL. Every order is total, and none depends on the last digits of a double.
SHAPES = {
    "headline": (7, f"SELECT count(*), {HOURS}, sum(ad_revenue), count(error) FROM plays WHERE {DAYS}"),
    "hours_by_day": (60, f"SELECT day, {HOURS} FROM plays WHERE {DAYS} GROUP BY day ORDER BY day"),
    "traffic_by_quarter_hour": (
        2,
        f"""SELECT time_bucket(INTERVAL 15 MINUTE, ended_at)::TIMESTAMP AS slot, cdn, sum(bytes) / 1e9 FROM plays
            WHERE {TIMES} GROUP BY ALL ORDER BY slot, cdn""",
    ),
    "week_heat_map": (
        28,
        f"""SELECT extract(isodow FROM ended_at), extract(hour FROM ended_at), count(*) FROM plays
            WHERE {TIMES} AND country = '{{country}}' GROUP BY 1, 2 ORDER BY 1, 2""",
    ),
    "daily_viewers": (14, f"SELECT day, count(DISTINCT account_id) FROM plays WHERE {DAYS} GROUP BY 1 ORDER BY 1"),
    "monthly_viewers": (
        30,
        f"SELECT count(DISTINCT account_id), count(DISTINCT episode_id) FROM plays WHERE {DAYS} AND {MARKET}",
    ),
    "top_shows": (
        7,
        f"SELECT title, genre, sum(watched_s) FROM {SHOWS} WHERE {DAYS} GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 10",
    ),
    "top_episodes_here": (
        14,
        f"""SELECT title, episode, count(*) FROM {SHOWS} WHERE {DAYS} AND country = '{{country}}'
            GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 25""",
    ),
    "genre_shares": (
        28,
        f"""SELECT genre, {HOURS}, sum(watched_s)::DOUBLE / sum(sum(watched_s)) OVER () FROM {SHOWS} WHERE {DAYS}
            GROUP BY 1 ORDER BY 1""",
    ),
    "best_of_each_genre": (
        14,
        f"""SELECT genre, title, n FROM (
                SELECT genre, title, count(*) AS n,
                       row_number() OVER (PARTITION BY genre ORDER BY count(*) DESC, title) AS place
                FROM {SHOWS} WHERE {DAYS} GROUP BY 1, 2) WHERE place <= 3 ORDER BY genre, place""",
    ),
    "completion": (
        14,
        f"""SELECT genre, avg(least(watched_s::DOUBLE / length_s, 1)),
                   sum(CASE WHEN watched_s >= 0.9 * length_s THEN 1 END) FROM {SHOWS} WHERE {DAYS}
            GROUP BY 1 ORDER BY 1""",
    ),
    "royalties": (
        30,
        f"""SELECT studio, sum(watched_s * royalty_per_hour) AS owed FROM {SHOWS} WHERE {DAYS} AND NOT is_original
            GROUP BY 1 ORDER BY owed DESC, 1 LIMIT 30""",
    ),
    "one_studio": (
        90,
        f"""SELECT date_trunc('week', day)::DATE, count(*), {HOURS} FROM {SHOWS} WHERE {DAYS} AND studio = '{{studio}}'
            GROUP BY 1 ORDER BY 1""",
    ),
    "one_show": (
        60,
        f"""SELECT episode, count(DISTINCT account_id), avg(watched_s) FROM plays JOIN episodes USING (episode_id)
            WHERE {DAYS} AND show_id = {{show}} GROUP BY 1 ORDER BY 1""",
    ),
    "decades": (
        14,
        f"""SELECT released // 10 * 10, is_original, count(*) FROM {SHOWS} WHERE {DAYS} AND genre = '{{genre}}'
            GROUP BY 1, 2 ORDER BY 1, 2""",
    ),
    "tiers": (
        14,
        f"""SELECT coalesce(tier, 'guest'), count(*), {HOURS}, sum(ad_revenue)
            FROM plays LEFT JOIN accounts USING (account_id) WHERE {DAYS} GROUP BY 1 ORDER BY 1""",
    ),
    "ages_by_platform": (
        7,
        f"""SELECT CASE WHEN age IS NULL THEN 'unknown' WHEN age < 25 THEN 'young' WHEN age < 55 THEN 'middle'
                        ELSE 'older' END, platform, {HOURS}
            FROM {ACCOUNTS} JOIN devices USING (model) WHERE {DAYS} GROUP BY 1, 2 ORDER BY 1, 2""",
    ),
    "newcomers": (
        28,
        f"""SELECT day - signed_up AS days_in, count(*) FROM {ACCOUNTS}
            WHERE {DAYS} AND signed_up >= DATE '{{first}}' - 60 AND day >= signed_up GROUP BY 1 ORDER BY 1""",
    ),
    "heaviest_accounts": (
        7,
        f"""SELECT handle, tier, sum(bytes), count(*) FROM {ACCOUNTS} WHERE {DAYS}
            GROUP BY 1, 2 ORDER BY 3 DESC, 1 LIMIT 20""",
    ),
    "engagement": (
        7,
        f"""WITH each AS (SELECT account_id, count(DISTINCT day) AS days FROM plays
                          WHERE {DAYS} AND account_id IS NOT NULL GROUP BY 1)
            SELECT days, count(*) FROM each GROUP BY 1 ORDER BY 1""",
    ),
    "returning": (
        8,
        f"""SELECT count(DISTINCT account_id) FROM plays WHERE day = DATE '{{last}}' AND {MARKET}
            AND account_id IN (SELECT account_id FROM plays WHERE day = DATE '{{first}}')""",
    ),
    "one_account": (
        90,
        f"""SELECT ended_at::TIMESTAMP, title, watched_s FROM {SHOWS} WHERE {DAYS} AND account_id = {{account}}
            ORDER BY 1 DESC, play_id LIMIT 50""",
    ),
    "start_times": (
        7,
        f"""SELECT cdn, median(startup_ms), quantile_cont(startup_ms, 0.95) FROM plays WHERE {DAYS} AND NOT offline
            GROUP BY 1 ORDER BY 1""",
    ),
    "start_histogram": (
        14,
        f"""SELECT least(floor(startup_ms / 250), 20), count(*) FROM {DEVICES}
            WHERE {DAYS} AND platform = '{{platform}}' GROUP BY 1 ORDER BY 1""",
    ),
    "stalls_by_provider": (
        7,
        f"""SELECT coalesce(provider, 'unknown'), sum(stalls), count(*), avg(mbit_s)
            FROM plays LEFT JOIN networks USING (asn) WHERE {DAYS} AND {MARKET}
            GROUP BY 1 HAVING count(*) >= 500 ORDER BY 2 DESC, 1 LIMIT 20""",
    ),
    "bitrates": (
        14,
        f"""SELECT is_mobile, cdn, avg(mbit_s), stddev(mbit_s), min(mbit_s), max(mbit_s)
            FROM plays JOIN networks USING (asn) WHERE {DAYS} GROUP BY 1, 2 ORDER BY 1, 2""",
    ),
    "error_rate": (
        28,
        f"""SELECT day, 100.0 * count(*) FILTER (error IS NOT NULL) / nullif(count(*), 0) FROM {DEVICES}
            WHERE {DAYS} AND maker = '{{maker}}' GROUP BY 1 ORDER BY 1""",
    ),
    "error_kinds": (
        14,
        f"""SELECT split_part(error, '_', 1), platform, count(*), count(DISTINCT account_id) FROM {DEVICES}
            WHERE {DAYS} AND error IS NOT NULL GROUP BY 1, 2 ORDER BY 1, 2""",
    ),
    "latest_errors": (
        3,
        f"""SELECT play_id, model, asn, error FROM plays WHERE {TIMES} AND error LIKE 'NET%' AND cdn = '{{cdn}}'
            ORDER BY ended_at DESC, play_id LIMIT 100""",
    ),
    "slowest_starts": (
        7,
        f"""SELECT play_id, startup_ms, country, model FROM plays WHERE {DAYS}
            ORDER BY startup_ms DESC, play_id LIMIT 20""",
    ),
    "bad_plays": (
        14,
        f"""SELECT country, count(*) FROM plays WHERE {DAYS} AND (stalls >= 3 OR startup_ms > 5000 OR error IS NOT NULL)
            GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 15""",
    ),
    "versions": (
        21,
        f"""SELECT day, regexp_extract(app_version, '^[0-9]+[.][0-9]+'), count(*) FROM {DEVICES}
            WHERE {DAYS} AND platform IN ('tv', 'console') GROUP BY 1, 2 ORDER BY 1, 2""",
    ),
    "ads_in_euros": (
        30,
        f"""SELECT market, date_trunc('week', day)::DATE, sum(ad_revenue * to_euro)
            FROM plays JOIN countries USING (country) WHERE {DAYS} GROUP BY 1, 2 ORDER BY 1, 2""",
    ),
    "markets_with_totals": (
        14,
        f"""SELECT market, source, count(*), {HOURS} FROM plays JOIN countries USING (country) WHERE {DAYS}
            GROUP BY ROLLUP (market, source) ORDER BY 1 NULLS LAST, 2 NULLS LAST""",
    ),
    "rising_shows": (
        14,
        f"""WITH now AS (SELECT title, count(*) AS n FROM {SHOWS}
                         WHERE day > DATE '{{middle}}' AND day <= DATE '{{last}}' GROUP BY 1),
                 before AS (SELECT title, count(*) AS n FROM {SHOWS}
                            WHERE day >= DATE '{{first}}' AND day <= DATE '{{middle}}' GROUP BY 1)
            SELECT title, now.n - coalesce(before.n, 0) FROM now LEFT JOIN before USING (title)
            ORDER BY 2 DESC, 1 LIMIT 10""",
    ),
    "moving_average": (
        56,
        f"""SELECT day, avg(sum(watched_s)) OVER (ORDER BY day ROWS 6 PRECEDING) FROM plays
            WHERE {DAYS} AND source = '{{source}}' AND country = '{{country}}' GROUP BY 1 ORDER BY 1""",
    ),
    "top_searches": (
        14,
        f"""SELECT search_text, count(*), avg((watched_s > 120)::INTEGER) FROM plays WHERE {DAYS} AND source = 'search'
            GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20""",
    ),
    "search_box": (
        7,
        f"""SELECT DISTINCT search_text FROM plays WHERE {DAYS} AND search_text ILIKE '%{{letters}}%'
            ORDER BY 1 LIMIT 50""",
    ),
    "above_average": (
        7,
        f"""SELECT source, count(*) FROM plays
            WHERE {DAYS} AND watched_s > (SELECT 2 * avg(watched_s) FROM plays WHERE {DAYS}) GROUP BY 1 ORDER BY 1""",
    ),
    "unwatched": (
        7,
        f"""SELECT genre, count(*) FROM episodes JOIN shows USING (show_id) WHERE NOT EXISTS (
                SELECT 1 FROM plays WHERE plays.episode_id = episodes.episode_id AND {DAYS} AND country = '{{country}}')
            GROUP BY 1 ORDER BY 1""",
    ),
}


def draw_constants(rng: random.Random) -> dict[str, object]:
    return {
        "country": f"C{rng.randint(1, plays.COUNTRIES):02}",
        "market": f"Market {rng.randrange(7)}",
        "genre": f"Genre {rng.randrange(plays.GENRES)}",
        "studio": f"Studio {rng.randrange(plays.STUDIOS)}",
        "maker": f"Maker {rng.randrange(60)}",
        "show": rng.randint(1, plays.SHOWS),
        "account": 70_000_000 + rng.randint(1, plays.ACCOUNTS),
        "platform": rng.choice(plays.PLATFORMS),
        "cdn": rng.choice(plays.CDNS),
        "source": rng.choice(plays.SOURCES),
        "letters": f"{rng.randrange(4096):03X}",
    }


def draw_dashboard(rng: random.Random) -> list[Query]:
    return draw_tiles(SHAPES, draw_constants, rng)
