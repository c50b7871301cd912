"""Further queries over the trips, each with a kind of expression or plan that BI tools generate."""

import random

from bench.dashboards.dashboards import Query
from bench.schemas import schema_contest
from bench.schemas.trips import queries
from bench.schemas.trips.queries import BY_CALENDAR, CITY, COUNTRY, DAYS, KEYS, PERIOD
from bench.schemas.trips.trips import Trips

FROM = f"FROM trips t WHERE {PERIOD}"
BY_1 = "GROUP BY 1 ORDER BY 1"
BY_2 = "GROUP BY 1, 2 ORDER BY 1, 2"
DRIVERS = "trips t JOIN drivers r USING (driver_id)"
SHAPES = {
    "ride_minutes": f"SELECT product, avg(extract(epoch FROM finished_at - requested_at)) / 60 {FROM} {BY_1}",
    "long_rides": f"SELECT product, count(*) {FROM} AND finished_at > requested_at + INTERVAL 40 MINUTE {BY_1}",
    "epoch_millis": f"SELECT platform, max(epoch_ms(finished_at) - epoch_ms(requested_at)) {FROM} {BY_1}",
    "time_buckets": f"SELECT epoch(time_bucket(INTERVAL 6 HOUR, requested_at)), sum(fare) {FROM} {BY_1}",
    "each_local_hour": f"""SELECT hour(requested_at AT TIME ZONE c.time_zone), count(*) FROM trips t {CITY}
        WHERE {PERIOD} AND c.country_code = '{{country}}' {BY_1}""",
    "date_from_key": f"SELECT strptime(date_key::VARCHAR, '%Y%m%d')::DATE, count(*) FROM trips t WHERE {KEYS} {BY_1}",
    "month_from_key": f"SELECT date_key // 100, product, sum(tip) FROM trips t WHERE {KEYS} {BY_2}",
    "calendar_month": f"SELECT d.weekday, avg(fare) FROM trips t {BY_CALENDAR} WHERE d.month = '2026-05' {BY_1}",
    "calendar_by_cast": f"""SELECT d.is_weekend, count(*) FROM trips t JOIN calendar d ON d.day = t.requested_at::DATE
        WHERE {PERIOD} {BY_1}""",
    "weekends_only": f"SELECT product, sum(fare) FROM trips t {BY_CALENDAR} WHERE {DAYS} AND d.is_weekend {BY_1}",
    "tip_rate": f"SELECT payment, avg(coalesce(tip, 0) / nullif(fare, 0)) {FROM} {BY_1}",
    "capped_wait": f"SELECT product, avg(least(wait_seconds, 600)), sum(wait_seconds // 60) {FROM} {BY_1}",
    "fare_in_cents": f"SELECT product, sum((fare * 100)::BIGINT), sum(fare::DECIMAL(12, 2)) {FROM} {BY_1}",
    "log_fares": f"SELECT floor(ln(fare) * 4), count(*) {FROM} AND fare > 0 {BY_1}",
    "surge_levels": f"SELECT surge, count(*), avg(fare) {FROM} {BY_1}",
    "surging": f"SELECT product, count(*) {FROM} AND surge > 2 AND fare BETWEEN 20 AND 50 {BY_1}",
    "score": f"""SELECT platform, avg(CASE WHEN rating >= 5 THEN 100 WHEN rating <= 3 THEN -100
        WHEN rating IS NOT NULL THEN 0 END) {FROM} {BY_1}""",
    "optional_filters": f"""SELECT product, count(*) {FROM} AND ('{{platform}}' = 'All' OR platform = '{{platform}}')
        AND coalesce(payment, 'none') <> 'cash' AND (rating IS NULL OR rating > 2) {BY_1}""",
    "reason_or_status": f"SELECT coalesce(cancel_reason, status), count(*) {FROM} {BY_1}",
    "round_trips": f"SELECT product, count(*) {FROM} AND pickup_zone = dropoff_zone {BY_1}",
    "either_end": f"SELECT status, count(*) {FROM} AND (pickup_zone = 'C01-Z001' OR dropoff_zone = 'C01-Z001') {BY_1}",
    "city_from_code": f"SELECT split_part(pickup_zone, '-', 1), sum(fare) {FROM} {BY_1}",
    "driver_prefix": f"SELECT product, count(*) {FROM} AND upper(driver_id) LIKE 'DRV_A%' {BY_1}",
    "one_driver": f"""SELECT date_key, count(*) FROM {DRIVERS} WHERE {PERIOD} AND driver_name = 'Driver 17' {BY_1}""",
    "electric_share": f"SELECT vehicle, avg(is_electric::INT), sum(distance_km) FROM {DRIVERS} WHERE {PERIOD} {BY_1}",
    "new_drivers": f"""SELECT product, count(*) FROM {DRIVERS}
        WHERE {PERIOD} AND requested_at::DATE - joined_on < 365 {BY_1}""",
    "markets": f"SELECT market, product, sum(fare), avg(wait_seconds) FROM trips t {COUNTRY} WHERE {PERIOD} {BY_2}",
    "without_campaign": f"""SELECT product, count(*) {FROM}
        AND NOT EXISTS (SELECT 1 FROM campaigns m WHERE m.campaign_id = t.campaign_id AND channel = 'email') {BY_1}""",
    "scalar_look_up": f"""SELECT (SELECT zone_type FROM zones z WHERE z.zone_code = t.pickup_zone), count(*) {FROM}
        {BY_1}""",
    "several_tiles": f"""SELECT (SELECT count(*) {FROM}), (SELECT sum(fare) {FROM} AND payment = 'cash'),
        (SELECT avg(rating) {FROM} AND is_first_trip)""",
    "parameters_table": f"""WITH p AS (SELECT {{first:%Y%m%d}} AS low, {{last:%Y%m%d}} AS high)
        SELECT product, sum(fare) FROM trips, p WHERE date_key BETWEEN low AND high {BY_1}""",
    "shared_base": f"""WITH base AS (SELECT t.*, c.city FROM trips t {CITY} WHERE {PERIOD}),
        a AS (SELECT city, sum(fare) AS fares FROM base WHERE status = 'completed' GROUP BY 1),
        b AS (SELECT city, count(*) AS lost FROM base WHERE status <> 'completed' GROUP BY 1)
        SELECT city, fares, lost FROM a JOIN b USING (city) ORDER BY 1""",
    "longest_waits": f"""SELECT trip_id, driver_id, pickup_zone, wait_seconds {FROM} AND platform = '{{platform}}'
        ORDER BY wait_seconds DESC NULLS LAST, trip_id LIMIT 100""",
    "one_rider": f"SELECT trip_id, fare {FROM} AND rider_id = (hash(60001::BIGINT) >> 2)::BIGINT ORDER BY 1",
    "mapped_products": f"""SELECT tier, sum(fare) FROM trips t
        JOIN (VALUES ('economy', 'low'), ('pool', 'low'), ('xl', 'high'), ('premium', 'high')) m(product, tier)
        USING (product) WHERE {PERIOD} {BY_1}""",
}


def draw_dashboard(rng: random.Random) -> list[Query]:
    return queries.draw_tiles({shape: (30, template) for shape, template in SHAPES.items()}, rng)


if __name__ == "__main__":
    schema_contest.main("trips", Trips, draw_dashboard)
