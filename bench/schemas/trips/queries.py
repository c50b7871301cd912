"""Thirty dashboard queries over the trips, in the styles of BI tools and of analysts."""

import random
from datetime import timedelta

from bench.dashboards.dashboards import WINDOW_ENDS, Query
from bench.schemas.trips import trips

PERIOD = "t.requested_at >= TIMESTAMPTZ '{first} 00:00:00+00' AND t.requested_at < TIMESTAMPTZ '{end} 00:00:00+00'"
BY_CALENDAR = "JOIN calendar d ON d.date_key = t.date_key"
DAYS = "d.day BETWEEN DATE '{first}' AND DATE '{last}'"
KEYS = "t.date_key BETWEEN {first:%Y%m%d} AND {last:%Y%m%d}"
CITY = "JOIN zones z ON z.zone_code = t.pickup_zone JOIN cities c ON c.city_id = z.city_id"
COUNTRY = f"{CITY} JOIN countries n ON n.country_code = c.country_code"
# Name: days in the window, and SQL. Every order is total, and none depends on the last digits of a double.
SHAPES = {
    "headline_numbers": (
        7,
        f"""SELECT count(*) AS requests, count(*) FILTER (WHERE status = 'completed') AS completed,
                   sum(fare) AS bookings,
                   avg(fare) AS average_fare, sum(tip) AS tips, avg(rating) AS rating
            FROM trips t WHERE {PERIOD}""",
    ),
    "requests_by_5_minutes": (
        1,
        f"""SELECT floor(extract(epoch FROM requested_at) / 300) * 300 AS time, status, count(*) AS requests
            FROM trips t WHERE {PERIOD} GROUP BY 1, 2 ORDER BY 1, 2""",
    ),
    "daily_bookings": (
        30,
        f"""SELECT CAST(date_trunc('day', t.requested_at) AS DATE) AS day, sum(t.fare) AS bookings, count(*) AS trips
            FROM trips t WHERE {PERIOD} AND t.status = 'completed' AND t.product IN ({{products}})
            GROUP BY CAST(date_trunc('day', t.requested_at) AS DATE) ORDER BY 1""",
    ),
    "weekly_by_market": (
        84,
        f"""SELECT d.week_start, n.market, sum(t.fare) AS bookings, count(*) AS requests
            FROM trips t {BY_CALENDAR} {COUNTRY} WHERE {DAYS} GROUP BY 1, 2 ORDER BY 1, 2""",
    ),
    "local_hour_heatmap": (
        28,
        f"""SELECT extract(isodow FROM t.requested_at AT TIME ZONE '{{time_zone}}') AS weekday,
                   extract(hour FROM t.requested_at AT TIME ZONE '{{time_zone}}') AS hour, count(*) AS requests
            FROM trips t {CITY} WHERE {PERIOD} AND c.city = '{{city}}' GROUP BY 1, 2 ORDER BY 1, 2""",
    ),
    "completion_by_city": (
        14,
        f"""SELECT c.city, count(*) AS requests,
                   sum(CASE WHEN t.status = 'completed' THEN 1 ELSE 0 END) * 1.0 / nullif(count(*), 0) AS completion,
                   avg(t.wait_seconds) / 60 AS wait_minutes
            FROM trips t {CITY} WHERE {PERIOD} GROUP BY c.city HAVING count(*) > 100
            ORDER BY requests DESC, 1 LIMIT 25""",
    ),
    "week_on_week": (
        14,
        f"""SELECT product, sum(fare) FILTER (WHERE requested_at >= TIMESTAMPTZ '{{middle}} 00:00:00+00') AS this_week,
                   sum(fare) FILTER (WHERE requested_at < TIMESTAMPTZ '{{middle}} 00:00:00+00') AS last_week,
                   this_week / last_week AS growth
            FROM trips t WHERE {PERIOD} AND platform = '{{platform}}' GROUP BY product ORDER BY product""",
    ),
    "month_on_month": (
        56,
        f"""WITH now AS (SELECT c.city, count(*) AS trips FROM trips t {CITY}
                         WHERE t.requested_at >= '{{middle}}' AND t.requested_at < '{{end}}'
                           AND c.country_code = '{{country}}' AND t.status = 'completed' GROUP BY 1),
                 before AS (SELECT c.city, count(*) AS trips FROM trips t {CITY}
                            WHERE t.requested_at >= '{{first}}' AND t.requested_at < '{{middle}}'
                              AND c.country_code = '{{country}}' AND t.status = 'completed' GROUP BY 1)
            SELECT now.city, now.trips,
                   before.trips AS earlier, 100.0 * (now.trips - before.trips) / before.trips AS change
            FROM now LEFT JOIN before ON before.city = now.city ORDER BY 1""",
    ),
    "daily_active_riders": (
        14,
        f"""SELECT CAST(t.requested_at AS DATE) AS day, count(DISTINCT t.rider_id) AS riders FROM trips t {CITY}
            WHERE {PERIOD} AND c.country_code = '{{country}}' GROUP BY 1 ORDER BY 1""",
    ),
    "supply_and_demand": (
        7,
        f"""SELECT t.product, count(DISTINCT t.driver_id) AS drivers, count(DISTINCT t.rider_id) AS riders,
                   count(*)::DOUBLE / count(DISTINCT t.driver_id) AS trips_per_driver
            FROM trips t {CITY} WHERE {PERIOD} AND c.city IN ({{cities}}) GROUP BY 1 ORDER BY 1""",
    ),
    "wait_percentiles": (
        7,
        f"""SELECT z.zone_type, percentile_cont(0.5) WITHIN GROUP (ORDER BY t.wait_seconds) AS p50,
                   percentile_cont(0.95) WITHIN GROUP (ORDER BY t.wait_seconds) AS p95
            FROM trips t {CITY} WHERE {PERIOD} AND c.country_code = '{{country}}' AND t.wait_seconds IS NOT NULL
            GROUP BY 1 ORDER BY 1""",
    ),
    "median_fare": (
        14,
        f"""SELECT d.day, median(t.fare::DECIMAL(18, 3)) AS median_fare, stddev(t.fare) AS spread
            FROM trips t {BY_CALENDAR}
            WHERE {DAYS} AND t.product = '{{product}}' AND t.is_scheduled GROUP BY 1 ORDER BY 1""",
    ),
    "top_drivers": (
        30,
        f"""SELECT r.driver_id, r.driver_name, count(*) AS trips,
                   round(sum(t.fare + coalesce(t.tip, 0)), 2) AS earnings,
                   avg(t.rating) AS rating
            FROM trips t JOIN drivers r ON r.driver_id = t.driver_id {CITY}
            WHERE {PERIOD} AND c.city = '{{city}}' AND t.status = 'completed'
            GROUP BY 1, 2 ORDER BY earnings DESC, 1 LIMIT 20""",
    ),
    "fleet_scorecard": (
        7,
        f"""SELECT coalesce(r.fleet, 'Independent') AS fleet, count(*) AS trips, sum(t.distance_km) AS km,
                   avg(CASE WHEN r.is_electric THEN 1.0 ELSE 0.0 END) AS electric_share,
                   count(*) FILTER (WHERE t.status = 'cancelled_by_driver') AS cancelled
            FROM trips t LEFT JOIN drivers r ON r.driver_id = t.driver_id
            WHERE {KEYS} GROUP BY 1 ORDER BY trips DESC, 1 LIMIT 15""",
    ),
    "campaign_channels": (
        28,
        f"""SELECT coalesce(m.channel, 'organic') AS channel, count(*) AS trips, sum(t.fare) AS bookings,
                   sum(t.fare * coalesce(m.discount_percent, 0) / 100) AS spend,
                   sum(t.is_first_trip::INTEGER) AS new_riders
            FROM trips t LEFT JOIN campaigns m ON m.campaign_id = t.campaign_id
            WHERE {PERIOD} AND t.status = 'completed' GROUP BY 1 ORDER BY 1""",
    ),
    "campaign_search": (
        60,
        f"""SELECT m.campaign, count(*) AS trips, count(DISTINCT t.rider_id) AS riders
            FROM trips t JOIN campaigns m USING (campaign_id)
            WHERE {KEYS} AND m.campaign ILIKE '%{{theme}}%' AND m.channel = '{{channel}}'
            GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10""",
    ),
    "distance_histogram": (
        30,
        f"""SELECT least(floor(distance_km / 2) * 2, 30) AS bucket, count(*) AS trips,
                   sum(fare) / sum(distance_km) AS fare_per_km
            FROM trips t WHERE {PERIOD} AND distance_km IS NOT NULL AND product = '{{product}}' GROUP BY 1
            ORDER BY 1""",
    ),
    "surge_tiers": (
        14,
        f"""SELECT CASE WHEN t.surge = 1 THEN 'none' WHEN t.surge < 1.5 THEN 'low' WHEN t.surge < 2.5 THEN 'high'
                        ELSE 'extreme' END AS tier,
                   count(*) AS requests, avg((t.status = 'cancelled_by_rider')::INTEGER) AS abandoned,
                   max(t.fare) AS dearest
            FROM trips t {COUNTRY} WHERE {PERIOD} AND n.market = '{{market}}' GROUP BY 1 ORDER BY 1""",
    ),
    "cancel_reasons": (
        30,
        f"""SELECT coalesce(cancel_reason, '(none given)') AS reason, count(*) AS trips,
                   100.0 * count(*) / sum(count(*)) OVER () AS percent
            FROM trips t WHERE {PERIOD} AND status LIKE 'cancelled%' AND platform = '{{platform}}'
            GROUP BY 1 ORDER BY 2 DESC, 1""",
    ),
    "release_health": (
        3,
        f"""SELECT platform, split_part(app_version, '.', 1) || '.' || split_part(app_version, '.', 2) AS release,
                   count(*) AS requests, count_if(status <> 'completed')::DOUBLE / count(*) AS failure_rate
            FROM trips t WHERE {PERIOD} AND app_version LIKE '{{major}}.%' AND lower(platform) IN ('ios', 'android')
            GROUP BY ALL ORDER BY ALL""",
    ),
    "moving_average": (
        90,
        f"""WITH daily AS (SELECT d.day, sum(t.fare) AS bookings FROM trips t {BY_CALENDAR} {CITY}
                           WHERE {DAYS} AND c.city = '{{city}}' GROUP BY d.day)
            SELECT day, bookings, avg(bookings) OVER (ORDER BY day ROWS BETWEEN 6 PRECEDING AND CURRENT ROW) AS smooth,
                   sum(bookings) OVER (ORDER BY day) AS running, lag(bookings, 7) OVER (ORDER BY day) AS week_before
            FROM daily ORDER BY day""",
    ),
    "top_zones_per_city": (
        7,
        f"""SELECT * FROM (SELECT c.city, z.zone_name, count(*) AS trips,
                                  row_number() OVER (PARTITION BY c.city ORDER BY count(*) DESC, z.zone_name) AS place
                           FROM trips t {COUNTRY} WHERE {PERIOD} AND n.market = '{{market}}' GROUP BY 1, 2) ranked
            WHERE place <= 3 ORDER BY city, place""",
    ),
    "airport_routes": (
        30,
        f"""SELECT z.zone_name AS origin, e.zone_name AS destination, count(*) AS trips,
                   avg(date_diff('second', t.requested_at, t.finished_at)) / 60 AS minutes
            FROM trips t {CITY} JOIN zones e ON e.zone_code = t.dropoff_zone
            WHERE {PERIOD} AND c.country_code = '{{country}}' AND t.finished_at IS NOT NULL
              AND (z.zone_type = 'airport' OR e.zone_type = 'airport')
            GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 20""",
    ),
    "rider_frequency": (
        28,
        f"""SELECT CASE WHEN trips = 1 THEN '1' WHEN trips <= 4 THEN '2-4' WHEN trips <= 9 THEN '5-9'
                        ELSE '10+' END AS band,
                   count(*) AS riders, sum(spent) AS bookings
            FROM (SELECT rider_id, count(*) AS trips, sum(fare) AS spent FROM trips t
                  WHERE {PERIOD} AND status = 'completed' AND pickup_zone LIKE '{{city_code}}-%'
                  GROUP BY rider_id) riders
            GROUP BY 1 ORDER BY 1""",
    ),
    "poorly_rated_drivers": (
        30,
        f"""SELECT driver_id, count(rating) AS ratings, avg(rating) AS rating FROM trips t
            WHERE {KEYS} AND driver_id IN (SELECT driver_id FROM drivers WHERE fleet = '{{fleet}}')
            GROUP BY driver_id HAVING count(rating) >= 5 AND avg(rating) < 4.5
            ORDER BY sum(rating) * 100000 // count(rating), driver_id LIMIT 50""",
    ),
    "payment_mix": (
        90,
        f"""SELECT "source"."month", sum(CASE WHEN "source"."payment" = 'card' THEN "source"."fare" ELSE 0 END) AS card,
                   sum(CASE WHEN "source"."payment" = 'cash' THEN "source"."fare" ELSE 0 END) AS cash,
                   sum(CASE WHEN "source"."payment" NOT IN ('card', 'cash') THEN "source"."fare" ELSE 0 END) AS other
            FROM (SELECT CAST(date_trunc('month', t.requested_at) AS DATE) AS month, t.*, c.country_code FROM trips t
                  LEFT JOIN zones z ON t.pickup_zone = z.zone_code LEFT JOIN cities c ON z.city_id = c.city_id
                  WHERE {PERIOD}) AS "source"
            WHERE "source"."country_code" = '{{country}}' GROUP BY "source"."month" ORDER BY "source"."month" ASC""",
    ),
    "weekend_subtotals": (
        28,
        f"""SELECT d.is_weekend, t.product, count(*) AS trips, sum(t.tip) AS tips,
                   count(t.tip)::DOUBLE / count(*) AS tipped
            FROM trips t {BY_CALENDAR} WHERE {DAYS} AND t.status = 'completed' AND NOT t.is_scheduled
            GROUP BY ROLLUP (d.is_weekend, t.product) ORDER BY 1 NULLS LAST, 2 NULLS LAST""",
    ),
    "slower_than_average": (
        7,
        f"""SELECT t.pickup_zone, avg(t.wait_seconds) AS wait, count(*) AS trips FROM trips t
            WHERE {PERIOD} AND t.product = '{{product}}' GROUP BY 1
            HAVING avg(t.wait_seconds) > 1.05 * (SELECT avg(t.wait_seconds) FROM trips t WHERE {PERIOD})
            ORDER BY trips DESC, 1 LIMIT 20""",
    ),
    "driver_cohorts": (
        14,
        f"""SELECT year(r.joined_on) AS cohort, r.vehicle, count(DISTINCT t.driver_id) AS drivers,
                   sum(t.fare) AS bookings
            FROM trips t, drivers r WHERE t.driver_id = r.driver_id AND {PERIOD} AND t.product = '{{product}}'
            GROUP BY 1, 2 ORDER BY 1, 2""",
    ),
    "dearest_trips": (
        7,
        f"""SELECT t.trip_id, CAST(t.requested_at AS TIMESTAMP) AS requested, z.zone_name, t.driver_id, t.fare, t.rating
            FROM trips t {CITY} WHERE {PERIOD} AND c.city = '{{city}}' AND t.rating <= 2
            ORDER BY t.fare DESC, t.trip_id LIMIT 50""",
    ),
}


def draw_dashboard(rng: random.Random) -> list[Query]:
    return draw_tiles(SHAPES, rng)


def draw_tiles(shapes: dict[str, tuple[int, str]], rng: random.Random) -> list[Query]:
    """One tile of each shape, each with parameters of its own."""
    tiles = []
    for shape, (days, template) in shapes.items():
        end = trips.LAST_DAY + timedelta(1 - rng.randrange(WINDOW_ENDS))
        first, last = end - timedelta(days), end - timedelta(1)
        city = rng.randint(1, trips.CITIES)
        country, market, time_zone = trips.COUNTRIES[city % len(trips.COUNTRIES)]
        sql = template.format(
            first=first,
            middle=end - timedelta(days // 2),
            last=last,
            end=end,
            city=f"City {city}",
            city_code=f"C{city:02}",
            cities=", ".join(f"'City {n + 1}'" for n in rng.sample(range(trips.CITIES), 4)),
            country=country,
            market=market,
            time_zone=time_zone,
            product=rng.choice(trips.PRODUCTS),
            products=", ".join(map(repr, rng.sample(trips.PRODUCTS, 3))),
            platform=rng.choice(trips.PLATFORMS),
            channel=rng.choice(trips.CHANNELS),
            theme=rng.choice(["winback", "welcome", "airport", "weekend"]),
            fleet=f"Fleet {rng.randint(1, trips.FLEETS)}",
            major=rng.randint(5, 7),
        )
        tiles.append(Query(shape, " ".join(sql.split()), first, last))
    rng.shuffle(tiles)
    return tiles
