"""A ride-hailing firm's data, made from a seed: half a year of trips in order of arrival, and six dimensions."""

import os
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from datetime import date, timedelta
from functools import partial
from pathlib import Path

import duckdb

from bench.dashboards.sales import uniform, write_native_copy, write_parquet, zipf

DAYS = 180
LAST_DAY = date(2026, 6, 30)
FIRST_DAY = LAST_DAY - timedelta(DAYS - 1)
CITIES = 60
ZONES_PER_CITY = 80
DRIVERS_PER_CITY = 2_500
RIDERS_PER_CITY = 60_000
CAMPAIGNS = 400
FLEETS = 120
LATE_SHARE = 0.002
LATEST_ARRIVAL_S = 2 * 86_400
# Code, market and time zone.
COUNTRIES = [
    ("US", "Americas", "America/New_York"),
    ("BR", "Americas", "America/Sao_Paulo"),
    ("MX", "Americas", "America/Mexico_City"),
    ("GB", "EMEA", "Europe/London"),
    ("DE", "EMEA", "Europe/Berlin"),
    ("FR", "EMEA", "Europe/Paris"),
    ("ZA", "EMEA", "Africa/Johannesburg"),
    ("IN", "APAC", "Asia/Kolkata"),
    ("JP", "APAC", "Asia/Tokyo"),
    ("AU", "APAC", "Australia/Sydney"),
]
PRODUCTS = ["economy", "comfort", "pool", "xl", "green", "premium", "moto"]
PLATFORMS = ["android", "ios", "web", "partner_api"]
CHANNELS = ["email", "push", "referral", "paid_social", "partner"]


def pick(seed: int, stream: str, values: list[str], skew: float = 2) -> str:
    """SQL for one of `values`, the first ones more often."""
    return f"({values})[1 + floor({len(values)} * pow({uniform(seed, stream)}, {skew}))::INTEGER]"


def zone_code(city: str, number: str) -> str:
    return f"printf('C%02d-Z%03d', {city}, {number})"


def driver_id(number: str) -> str:
    return f"printf('drv_%012x', hash(({number})::BIGINT) >> 16)"


def sparse_id(number: str) -> str:
    return f"(hash(({number})::BIGINT) >> 2)::BIGINT"


def trips_query(seed: int, first_id: int, rows: int, day: date) -> str:
    """The trips that were reported on `day`: each when it ends, and a few up to two days late."""
    u = partial(uniform, seed)
    share = f"((id - {first_id}) / {rows})"
    return f"""
        WITH drawn AS (
            SELECT id, {zipf(seed, "city", CITIES, 0.8)} AS city,
                   TIMESTAMPTZ '{day} 00:00:00+00'
                       + to_milliseconds(floor(86400000 * ({share} + sin(2 * pi() * {share}) / 12))) AS reported_at,
                   CASE WHEN {u("status")} < 0.84 THEN 'completed' WHEN {u("status")} < 0.93 THEN 'cancelled_by_rider'
                        WHEN {u("status")} < 0.97 THEN 'cancelled_by_driver' ELSE 'no_driver' END AS status,
                   status = 'completed' AS done,
                   round(0.6 - 3 * ln((1 - {u("far")}) * (1 - {u("farther")})), 2) AS km,
                   floor(45 - 240 * ln(1 - {u("wait")}))::INTEGER AS wait,
                   CASE WHEN done THEN floor(km * (90 + 120 * {u("speed")})) ELSE 0 END AS ride,
                   CASE WHEN {u("late")} < {LATE_SHARE} THEN floor({LATEST_ARRIVAL_S} * {
        u("delay")
    }) ELSE 0 END AS late,
                   CASE WHEN {u("surge")} < 0.8 THEN 1 ELSE round(1 + 2 * pow({u("peak")}, 2), 1) END AS surge,
                   {pick(seed, "product", PRODUCTS, 2.5)} AS product,
                   round((2.5 + 1.1 * km + 0.004 * ride) * surge, 2) AS price
            FROM range({first_id}, {first_id + rows}) AS ids(id))
        SELECT (epoch_ms(reported_at) << 22) + id % 4194304 AS trip_id,
               reported_at - to_seconds(late + ride + wait) AS requested_at,
               CASE WHEN done THEN reported_at - to_seconds(late) END AS finished_at,
               strftime(make_timestamp(epoch_us(requested_at)), '%Y%m%d')::INTEGER AS date_key,
               {sparse_id(f"city * {RIDERS_PER_CITY} + {zipf(seed, 'rider', RIDERS_PER_CITY, 0.6)}")} AS rider_id,
               CASE WHEN status <> 'no_driver' THEN
                   {driver_id(f"(city - 1) * {DRIVERS_PER_CITY} + {zipf(seed, 'driver', DRIVERS_PER_CITY, 0.4)}")}
               END AS driver_id,
               {zone_code("city", zipf(seed, "pickup", ZONES_PER_CITY, 0.7))} AS pickup_zone,
               {zone_code("city", zipf(seed, "dropoff", ZONES_PER_CITY, 0.5))} AS dropoff_zone,
               product, status, {pick(seed, "platform", PLATFORMS, 2.2)} AS platform,
               printf('%d.%d.%d', 7 - floor(3 * pow({u("major")}, 4))::INTEGER, floor(12 * {u("minor")})::INTEGER,
                      floor(3 * {u("patch")})::INTEGER) AS app_version,
               CASE WHEN done THEN {pick(seed, "payment", ["card", "wallet", "cash", "corporate"])} END AS payment,
               CASE WHEN {u("promo")} < 0.12 THEN {
        sparse_id(zipf(seed, "campaign", CAMPAIGNS, 0.9))
    } END AS campaign_id,
               CASE WHEN done THEN km END AS distance_km,
               CASE WHEN status <> 'no_driver' THEN wait END AS wait_seconds,
               surge::DOUBLE AS surge, CASE WHEN done THEN price END AS fare,
               CASE WHEN done AND {u("tips")} < 0.3 THEN price * 0.25 * {u("tip")} END::DECIMAL(8, 2) AS tip,
               CASE WHEN done AND {u("rates")} < 0.6 THEN 5 - floor(5 * pow({u("rating")}, 5)) END::SMALLINT AS rating,
               {u("scheduled")} < 0.07 AS is_scheduled, {u("first")} < 0.02 AS is_first_trip,
               CASE WHEN status LIKE 'cancelled%' AND {u("explains")} < 0.7 THEN
                   {
        pick(
            seed,
            "reason",
            [
                "wait too long",
                "driver not moving",
                "changed plans",
                "wrong address",
                "rider no-show",
                "price too high",
                "driver asked to cancel",
            ],
        )
    }
               END AS cancel_reason
        FROM drawn"""


def dimension_queries(seed: int) -> dict[str, str]:
    u = partial(uniform, seed)
    codes, _, zones = map(list, zip(*COUNTRIES, strict=True))
    zone_types = ["residential", "business", "nightlife", "station", "campus", "airport"]
    return {
        "countries": f"FROM (VALUES {', '.join(map(str, COUNTRIES))}) AS t(country_code, market, time_zone)",
        "cities": f"""
            SELECT (1000 + 37 * id)::INTEGER AS city_id, 'City ' || id AS city,
                   ({codes})[1 + id % {len(codes)}] AS country_code, ({zones})[1 + id % {len(codes)}] AS time_zone
            FROM range(1, {CITIES + 1}) AS ids(id)""",
        "zones": f"""
            SELECT {zone_code(f"id // {ZONES_PER_CITY} + 1", f"id % {ZONES_PER_CITY} + 1")} AS zone_code,
                   {pick(seed, "zone type", zone_types)} AS zone_type,
                   {pick(seed, "side", ["North", "South", "East", "West", "Central"], 1)}
                       || ' ' || zone_type || ' ' || id AS zone_name,
                   (1000 + 37 * (id // {ZONES_PER_CITY} + 1))::INTEGER AS city_id
            FROM range({CITIES * ZONES_PER_CITY}) AS ids(id)""",
        "drivers": f"""
            SELECT {driver_id("id")} AS driver_id, 'Driver ' || id AS driver_name,
                   CASE WHEN {u("employed")} < 0.4 THEN 'Fleet ' || {zipf(seed, "fleet", FLEETS, 0.7)} END AS fleet,
                   DATE '{FIRST_DAY}' - floor(1500 * {u("joined")})::INTEGER AS joined_on,
                   {pick(seed, "vehicle", ["sedan", "hatchback", "suv", "van", "motorbike"])} AS vehicle,
                   {u("electric")} < 0.18 AS is_electric
            FROM range(1, {CITIES * DRIVERS_PER_CITY + 1}) AS ids(id)""",
        "campaigns": f"""
            SELECT {sparse_id("id")} AS campaign_id, {pick(seed, "channel", CHANNELS, 1)} AS channel,
                   {pick(seed, "theme", ["WINBACK", "WELCOME", "AIRPORT", "WEEKEND"], 1)} || '_' || id AS campaign,
                   (5 + 5 * floor(6 * {u("discount")}))::INTEGER AS discount_percent
            FROM range(1, {CAMPAIGNS + 1}) AS ids(id)""",
        "calendar": """
            SELECT strftime(d, '%Y%m%d')::INTEGER AS date_key, d::DATE AS day,
                   date_trunc('week', d)::DATE AS week_start,
                   strftime(d, '%Y-%m') AS month, dayname(d) AS weekday, isodow(d) > 5 AS is_weekend
            FROM range(DATE '2020-01-01', DATE '2031-01-01', INTERVAL 1 DAY) AS days(d)""",
    }


@dataclass(frozen=True)
class Trips:
    """The source files, which are kept in `folder` and made when first needed."""

    folder: Path
    rows: int
    seed: int

    @property
    def native_copy(self) -> Path:
        return self.folder / f"native-{duckdb.__version__}.duckdb"

    def table_files(self) -> dict[str, list[Path]]:
        days = [self.folder / "trips" / f"{FIRST_DAY + timedelta(n)}.parquet" for n in range(DAYS)]
        return {table: [self.folder / f"{table}.parquet"] for table in dimension_queries(self.seed)} | {"trips": days}

    def generate(self) -> None:
        files = self.table_files()
        for table, query in dimension_queries(self.seed).items():
            write_parquet(query, files[table][0])
        starts = [self.rows * day // DAYS for day in range(DAYS + 1)]
        queries = [
            trips_query(self.seed, starts[n], starts[n + 1] - starts[n], FIRST_DAY + timedelta(n)) for n in range(DAYS)
        ]
        with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
            list(pool.map(write_parquet, queries, files["trips"]))
        write_native_copy(self.native_copy, files)
