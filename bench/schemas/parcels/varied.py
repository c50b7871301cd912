"""Further queries over the parcels, each with a kind of expression or plan that BI tools generate."""

import random

from bench.dashboards.dashboards import Query
from bench.schemas import schema_contest
from bench.schemas.daily_tables import draw_tiles
from bench.schemas.parcels import queries
from bench.schemas.parcels.parcels import Parcels
from bench.schemas.parcels.queries import COURIERS, DAYS, DEPOTS, HERE, SHIPPERS, TIMES

FROM = f"FROM parcels WHERE {DAYS}"
LATEST = "(SELECT max(closed_on) FROM parcels)"
BY_1 = "GROUP BY 1 ORDER BY 1"
BY_2 = "GROUP BY 1, 2 ORDER BY 1, 2"
SHAPES = {
    "epoch_difference": f"SELECT service, avg(epoch(closed_at) - epoch(shipped_at)) {FROM} {BY_1}",
    "interval_seconds": f"SELECT service, avg(extract(epoch FROM closed_at - shipped_at) / 3600) {FROM} {BY_1}",
    "interval_filter": f"SELECT outcome, count(*) {FROM} AND closed_at - shipped_at > INTERVAL 3 DAY {BY_1}",
    "deadline": f"SELECT service, count(*) FILTER (closed_at > shipped_at + INTERVAL 48 HOUR) {FROM} {BY_1}",
    "days_in_transit": f"SELECT closed_on - shipped_at::DATE, count(*) {FROM} {BY_1}",
    "date_difference": f"SELECT date_diff('day', shipped_at, closed_at), sum(price) {FROM} {BY_1}",
    "shifted_day": f"SELECT (closed_at - INTERVAL 5 HOUR)::DATE, sum(price) {FROM} {BY_1}",
    "sunday_weeks": f"""SELECT (date_trunc('week', closed_at + INTERVAL 1 DAY) - INTERVAL 1 DAY)::DATE, count(*)
        {FROM} {BY_1}""",
    "epoch_buckets": f"SELECT floor(epoch(closed_at) / 3600) * 3600, avg(price) FROM parcels WHERE {TIMES} {BY_1}",
    "shipping_hours": f"SELECT hour(shipped_at), isodow(shipped_at), count(*) {FROM} {BY_2}",
    "office_hours": f"SELECT service, count(*) {FROM} AND shipped_at::TIME BETWEEN '09:00' AND '17:00' {BY_1}",
    "labelled_days": f"SELECT strftime(closed_at, '%Y-%m-%d'), service, sum(price) {FROM} {BY_2}",
    "cast_window": f"""SELECT service, count(*) FROM parcels
        WHERE closed_at::DATE BETWEEN DATE '{{first}}' AND DATE '{{last}}' {BY_1}""",
    "year_and_month": f"""SELECT service, sum(price) FROM parcels
        WHERE year(closed_on) = {{last:%Y}} AND month(closed_on) = {{last:%m}} {BY_1}""",
    "formatted_month": f"SELECT outcome, count(*) FROM parcels WHERE strftime(closed_at, '%Y-%m') = '2026-05' {BY_1}",
    "two_windows": f"""SELECT closed_on, sum(price) FROM parcels
        WHERE closed_on = DATE '{{first}}' OR closed_on BETWEEN DATE '{{middle}}' AND DATE '{{last}}' {BY_1}""",
    "latest_day": f"SELECT service, count(*) FROM parcels WHERE closed_on = {LATEST} {BY_1}",
    "latest_week": f"SELECT service, count(*) FROM parcels WHERE closed_on > {LATEST} - 7 {BY_1}",
    "price_per_kg": f"SELECT service, avg(price / nullif(weight_kg, 0)) {FROM} {BY_1}",
    "rounded_tax": f"SELECT service, sum(round(price * 0.19, 2)) {FROM} {BY_1}",
    "chargeable_weight": f"SELECT service, sum(greatest(ceil(weight_kg), distance_km / 100, 1)) {FROM} {BY_1}",
    "absolute_error": f"SELECT outcome, avg(abs(price - 10)), avg(sqrt(weight_kg)) {FROM} {BY_1}",
    "real_arithmetic": f"SELECT service, max(distance_km * attempts::REAL)::DOUBLE, avg(distance_km) {FROM} {BY_1}",
    "price_bins": f"SELECT floor(price / 5) * 5, count(*) {FROM} {BY_1}",
    "rounded_weights": f"SELECT round(weight_kg)::INT, count(*) {FROM} {BY_1}",
    "sample_by_id": f"SELECT service, count(*), sum(price) {FROM} AND parcel_id % 10 = 3 {BY_1}",
    "net_of_claims": f"SELECT closed_on, sum(price - coalesce(claim, 0)) {FROM} {BY_1}",
    "heavy_and_far": f"SELECT service, count(*) {FROM} AND weight_kg > 20 AND distance_km > 500 {BY_1}",
    "any_trouble": f"SELECT service, count(*) {FROM} AND (is_late OR outcome = 'lost' OR attempts > 2) {BY_1}",
    "same_depot": f"SELECT service, count(*) {FROM} AND origin_id = depot_id {BY_1}",
    "some_depots": f"SELECT closed_on, sum(price) {FROM} AND depot_id IN (3, 17, 44, 90, 151, 222, {{depot}}) {BY_1}",
    "some_shippers": f"""SELECT shipper_id, sum(price) {FROM}
        AND shipper_id IN (1047290, 2094580, 10472900, 104729000, 1047290000, {{shipper}}) {BY_1}""",
    "other_outcomes": f"SELECT outcome, count(*) {FROM} AND outcome NOT IN ('delivered', 'locker') {BY_1}",
    "pivot": f"""SELECT closed_on, sum(CASE WHEN service = 'economy' THEN price END),
        sum(CASE WHEN service = 'freight' THEN price END), sum(CASE WHEN service = 'next day' THEN price END),
        count(CASE WHEN outcome = 'lost' AND attempts > 1 THEN 1 END) {FROM} {BY_1}""",
    "label_or_column": f"SELECT CASE WHEN is_late THEN 'late' ELSE outcome END, count(*) {FROM} {BY_1}",
    "joined_labels": f"SELECT service || ' / ' || outcome, count(*) {FROM} {BY_1}",
    "labels_of_two_tables": f"SELECT concat(territory, ': ', service), sum(price) FROM {DEPOTS} WHERE {DAYS} {BY_1}",
    "one_postcode": f"SELECT closed_on, count(*) {FROM} AND postcode = 'C4-000001' {BY_1}",
    "postcode_prefix": f"SELECT service, count(*) {FROM} AND postcode LIKE 'A7-%' {BY_1}",
    "postcode_suffix": f"SELECT service, count(*) {FROM} AND postcode LIKE '%77' {BY_1}",
    "postcode_part": f"SELECT substr(postcode, 1, 1), count(*) {FROM} {BY_1}",
    "lowered_search": f"SELECT service, count(*) {FROM} AND lower(note) LIKE '%dog%' {BY_1}",
    "regular_search": f"SELECT service, count(*) {FROM} AND regexp_matches(note, 'ref 1[0-9]+7$') {BY_1}",
    "blank_notes": f"SELECT coalesce(trim(note), '') = '', count(*) {FROM} {BY_1}",
    "one_parcel": "SELECT parcel_id, service, price FROM parcels WHERE parcel_id = 1001480000000",
    "heaviest": f"SELECT parcel_id, postcode, weight_kg {FROM} ORDER BY weight_kg DESC, parcel_id LIMIT 20",
    "newest": "SELECT parcel_id, closed_at, service, price FROM parcels ORDER BY closed_at DESC, 1 LIMIT 50",
    "second_page": f"""SELECT parcel_id, depot, price FROM {DEPOTS} WHERE {HERE}
        ORDER BY price DESC, parcel_id LIMIT 50 OFFSET 50""",
    "filter_values": f"SELECT DISTINCT service, outcome {FROM} ORDER BY 1, 2",
    "extent": "SELECT min(closed_at), max(closed_at), count(*) FROM parcels",
    "stacked": f"""SELECT 'in', territory, count(*) FROM {DEPOTS} WHERE {DAYS} GROUP BY 2 UNION ALL SELECT 'out',
        territory, count(*) FROM parcels p JOIN depots d ON d.depot_id = origin_id
        WHERE {DAYS} GROUP BY 2 ORDER BY 1, 2""",
    "union_below": f"""SELECT depot_id % 10, sum(amount) FROM (SELECT depot_id, price AS amount {FROM}
        UNION ALL SELECT origin_id, -claim {FROM} AND claim > 0) {BY_1}""",
    "base_used_twice": f"""WITH base AS (SELECT service, outcome, price {FROM})
        SELECT service, sum(price) / (SELECT sum(price) FROM base) FROM base WHERE outcome = 'lost' {BY_1}""",
    "above_own_average": f"""SELECT service, count(*) FROM parcels p WHERE {DAYS}
        AND price > (SELECT 2 * avg(price) FROM parcels q WHERE q.service = p.service AND {DAYS}) {BY_1}""",
    "top_five_trend": f"""SELECT closed_on, depot_id, sum(price) {FROM} AND depot_id IN
        (SELECT depot_id {FROM} GROUP BY 1 ORDER BY count(*) DESC, 1 LIMIT 5) {BY_2}""",
    "range_join": f"""SELECT band, count(*) FROM parcels
        JOIN (VALUES ('a', 0, 5), ('b', 5, 10), ('c', 10, 20), ('d', 20, 99)) b(band, low, high)
        ON price >= low AND price < high WHERE {DAYS} {BY_1}""",
    "date_spine": """SELECT day::DATE, count(parcel_id)
        FROM generate_series(DATE '{first}', DATE '{last}', INTERVAL 1 DAY) s(day)
        LEFT JOIN parcels ON closed_on = day::DATE AND outcome = 'lost' GROUP BY 1 ORDER BY 1""",
    "dimension_first": f"""SELECT d.territory, count(p.parcel_id), sum(p.price) FROM depots d
        LEFT JOIN parcels p ON p.depot_id = d.depot_id AND {DAYS} AND p.service = '{{service}}' {BY_1}""",
    "idle_couriers": f"""SELECT vehicle, count(*) FROM couriers c WHERE NOT EXISTS
        (SELECT 1 FROM parcels p WHERE p.courier_id = c.courier_id
        AND {DAYS} AND outcome = 'lost' AND is_late) {BY_1}""",
    "either_table": f"""SELECT service, count(*) FROM {SHIPPERS}
        WHERE {DAYS} AND (plan = 'enterprise' OR price > 25) {BY_1}""",
    "shipper_search": f"SELECT closed_on, count(*) FROM {SHIPPERS} WHERE {DAYS} AND shipper ILIKE '%abc%' {BY_1}",
    "tenure": f"SELECT date_diff('year', joined_on, closed_on), sum(price) FROM {SHIPPERS} WHERE {DAYS} {BY_1}",
    "across_territories": f"""SELECT a.territory = b.territory, count(*) FROM parcels p
        JOIN depots a ON a.depot_id = p.origin_id JOIN depots b ON b.depot_id = p.depot_id WHERE {DAYS} {BY_1}""",
    "every_dimension": f"""SELECT plan, vehicle, density, sum(price) FROM {COURIERS} JOIN shippers USING (shipper_id)
        JOIN postcodes USING (postcode) JOIN depots USING (depot_id) WHERE {HERE} GROUP BY ALL ORDER BY ALL""",
    "conditional_left_join": f"""SELECT vehicle, count(*) FROM parcels p
        LEFT JOIN couriers c ON c.courier_id = p.courier_id AND vehicle <> 'van' WHERE {DAYS} {BY_1}""",
    "share_by_window": f"""SELECT service, sum(price) / sum(sum(price)) OVER () FROM {SHIPPERS}
        WHERE {DAYS} AND joined_on >= DATE '2024-01-01' {BY_1}""",
}


def draw_dashboard(rng: random.Random) -> list[Query]:
    return draw_tiles({shape: (14, template) for shape, template in SHAPES.items()}, queries.draw_constants, rng)


if __name__ == "__main__":
    schema_contest.main("parcels", Parcels, draw_dashboard)
