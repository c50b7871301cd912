"""A video service's plays, made from a seed, in order of arrival."""

from bench.dashboards.sales import zipf
from bench.schemas.daily_tables import DailyTables

ACCOUNTS = 2_500_000
EPISODES = 150_000
SHOWS = 9_000
MODELS = 3_500
NETWORKS = 20_000
COUNTRIES = 90
GENRES = 18
STUDIOS = 300
CDNS = ["north", "north", "north", "edge", "edge", "own", "fallback"]
SOURCES = ["home row", "home row", "autoplay", "autoplay", "autoplay", "search", "my list", "link", "notification"]
ERRORS = ["DRM_LICENCE", "NET_TIMEOUT", "NET_RESET", "DECODE_VIDEO", "DECODE_AUDIO", "MANIFEST_404"]
PLATFORMS = ["tv", "tv", "phone", "phone", "phone", "tablet", "browser", "console"]


def model(number: str) -> str:
    return f"'mdl_' || md5({number}::VARCHAR)[:12]"


class Plays(DailyTables):
    facts = "plays"

    def _day(self, first: int, end: int, day: str) -> str:
        return f"""
            SELECT (hash(id) >> 1)::BIGINT AS play_id,
                   DATE '{day}' AS day,
                   TIMESTAMPTZ '{day} 00:00:00+00' + to_milliseconds((id - {first}) * 86400000 // {end - first})
                       AS ended_at,
                   CASE WHEN {self._chance("guest")} < 0.96 THEN {zipf(self.seed, "account", ACCOUNTS, 0.55)} + 70000000
                       END AS account_id,
                   {zipf(self.seed, "episode", EPISODES, 0.93)} AS episode_id,
                   {model(zipf(self.seed, "model", MODELS, 0.9))} AS model,
                   {zipf(self.seed, "network", NETWORKS, 0.97)} * 13 AS asn,
                   'C' || lpad({zipf(self.seed, "country", COUNTRIES, 0.9)}::VARCHAR, 2, '0') AS country,
                   {self._one_of(CDNS, "cdn")} AS cdn,
                   {self._one_of(SOURCES, "source")} AS source,
                   '7.' || floor(12 * sqrt({self._chance("minor")}))::INTEGER || '.' || {self._below(6, "patch")}
                       AS app_version,
                   floor(5400 * pow({self._chance("watched")}, 2))::INTEGER AS watched_s,
                   floor(250 - 900 * ln(1 - {self._chance("start")}))::INTEGER AS startup_ms,
                   floor(6 * pow({self._chance("stalls")}, 14))::SMALLINT AS stalls,
                   0.4 + 15 * pow({self._chance("bitrate")}, 2) AS mbit_s,
                   (watched_s * mbit_s * 125000)::BIGINT AS bytes,
                   {self._chance("offline")} < 0.04 AS offline,
                   CASE WHEN {self._chance("ads")} < 0.3 THEN (0.2 * {self._chance("ad price")})::DECIMAL(12, 6) END
                       AS ad_revenue,
                   CASE WHEN {self._chance("failed")} < 0.015 THEN {self._one_of(ERRORS, "error")} END AS error,
                   CASE WHEN source = 'search'
                        THEN 'find ' || md5({zipf(self.seed, "query", 400_000, 0.9)}::VARCHAR)[:9] END AS search_text
            FROM range({first}, {end}) AS ids(id)"""

    def _dimensions(self) -> dict[str, str]:
        return {
            "accounts": f"""SELECT (id + 70000000)::INTEGER AS account_id, md5(id::VARCHAR)[:14] AS handle,
                                   {self._one_of(["ads", "ads", "standard", "standard", "premium"], "tier")} AS tier,
                                   DATE '2019-01-01' + {self._below(2700, "signed up")} AS signed_up,
                                   CASE WHEN {self._chance("told")} < 0.7 THEN 16 + {self._below(65, "age")} END AS age
                            FROM range(1, {ACCOUNTS + 1}) AS ids(id)""",
            "episodes": f"""SELECT id::INTEGER AS episode_id, 1 + {self._below(SHOWS, "show")} AS show_id,
                                   'Episode ' || md5(id::VARCHAR)[:8] AS episode,
                                   600 + {self._below(4800, "length")} AS length_s
                            FROM range(1, {EPISODES + 1}) AS ids(id)""",
            "shows": f"""SELECT id::INTEGER AS show_id, 'The ' || md5(id::VARCHAR)[:7] AS title,
                                'Genre ' || {self._below(GENRES, "genre")} AS genre,
                                'Studio ' || {self._below(STUDIOS, "studio")} AS studio,
                                1970 + {self._below(57, "year")} AS released,
                                {self._chance("own")} < 0.2 AS is_original,
                                (0.05 * {self._chance("royalty")})::DECIMAL(6, 4) AS royalty_per_hour
                         FROM range(1, {SHOWS + 1}) AS ids(id)""",
            "devices": f"""SELECT {model("id")} AS model, 'Maker ' || {self._below(60, "maker")} AS maker,
                                  {self._one_of(PLATFORMS, "platform")} AS platform
                           FROM range(1, {MODELS + 1}) AS ids(id)""",
            "networks": f"""SELECT (id * 13)::INTEGER AS asn, 'Provider ' || id AS provider,
                                   {self._chance("mobile")} < 0.3 AS is_mobile
                            FROM range(1, {NETWORKS + 1}) AS ids(id) WHERE {self._chance("known")} < 0.95""",
            "countries": f"""SELECT 'C' || lpad(id::VARCHAR, 2, '0') AS country, 'Market ' || id % 7 AS market,
                                    0.5 + {self._chance("rate")} AS to_euro
                             FROM range(1, {COUNTRIES + 1}) AS ids(id)""",
        }
