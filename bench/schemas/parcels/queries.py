"""Forty dashboard queries over the parcels. They were written after the tuning, without reading the kernels."""

import random

from bench.dashboards.dashboards import Query
from bench.schemas.daily_tables import draw_tiles
from bench.schemas.parcels import parcels

DAYS = "closed_on BETWEEN DATE '{first}' AND DATE '{last}'"
TIMES = "closed_at >= TIMESTAMP '{first}' AND closed_at < TIMESTAMP '{last}' + INTERVAL 1 DAY"
DEPOTS = "parcels JOIN depots USING (depot_id)"
SHIPPERS = "parcels JOIN shippers USING (shipper_id)"
COURIERS = "parcels JOIN couriers USING (courier_id)"
HERE = f"{DAYS} AND territory = '{{territory}}'"
HOURS = "date_diff('hour', shipped_at, closed_at)"
# Name: days in the window, and SQL. Every order is total, and none depends on the last digits of a double.
SHAPES = {
    "totals": (7, f"SELECT count(*), sum(price), avg(weight_kg), sum(claim), avg(stars) FROM parcels WHERE {DAYS}"),
    "daily_volume": (30, f"SELECT closed_on, count(*), sum(price) FROM parcels WHERE {DAYS} GROUP BY 1 ORDER BY 1"),
    "hourly_outcomes": (
        2,
        f"""SELECT date_trunc('hour', closed_at), outcome, count(*) FROM parcels WHERE {TIMES}
            GROUP BY 1, 2 ORDER BY 1, 2""",
    ),
    "late_share": (
        28,
        f"SELECT service, avg(is_late::INT), count(*) FROM {DEPOTS} WHERE {HERE} GROUP BY 1 ORDER BY 1",
    ),
    "territories": (
        14,
        f"""SELECT territory, count(*), sum(price), count(*) FILTER (WHERE is_late) FROM {DEPOTS} WHERE {DAYS}
            GROUP BY 1 ORDER BY 1""",
    ),
    "worst_depots": (
        14,
        f"""SELECT depot, sum(CASE WHEN outcome IN ('lost', 'returned') THEN 1 ELSE 0 END) AS failed, count(*)
            FROM {DEPOTS} WHERE {DAYS} GROUP BY 1 HAVING count(*) > 100 ORDER BY failed DESC, 1 LIMIT 15""",
    ),
    "one_depot": (
        60,
        f"""SELECT closed_on, count(*), avg(attempts), max(weight_kg) FROM parcels
            WHERE {DAYS} AND depot_id = {{depot}} GROUP BY 1 ORDER BY 1""",
    ),
    "one_shipper": (
        60,
        f"""SELECT service, outcome, count(*), sum(price) FROM parcels WHERE {DAYS} AND shipper_id = {{shipper}}
            GROUP BY 1, 2 ORDER BY 1, 2""",
    ),
    "top_shippers": (
        14,
        f"SELECT shipper, plan, sum(price) FROM {SHIPPERS} WHERE {DAYS} GROUP BY 1, 2 ORDER BY 3 DESC, 1 LIMIT 20",
    ),
    "net_by_industry": (
        28,
        f"SELECT industry, sum(price * (1 - rebate)) FROM {SHIPPERS} WHERE {DAYS} GROUP BY 1 ORDER BY 1",
    ),
    "industry_weeks": (
        56,
        f"""SELECT date_trunc('week', closed_on)::DATE, plan, sum(price) FROM {SHIPPERS}
            WHERE {DAYS} AND industry = '{{industry}}' GROUP BY 1, 2 ORDER BY 1, 2""",
    ),
    "cohorts": (
        28,
        f"""SELECT year(joined_on), count(DISTINCT shipper_id), sum(price) FROM {SHIPPERS} WHERE {DAYS}
            GROUP BY 1 ORDER BY 1""",
    ),
    "active_shippers": (
        14,
        f"SELECT closed_on, count(DISTINCT shipper_id) FROM parcels WHERE {DAYS} GROUP BY 1 ORDER BY 1",
    ),
    "reach": (7, f"SELECT count(DISTINCT postcode), count(DISTINCT courier_id) FROM {DEPOTS} WHERE {HERE}"),
    "lanes": (
        14,
        f"""SELECT a.territory, b.territory, count(*), sum(weight_kg) FROM parcels p
            JOIN depots a ON a.depot_id = p.origin_id JOIN depots b ON b.depot_id = p.depot_id
            WHERE {DAYS} GROUP BY 1, 2 ORDER BY 1, 2""",
    ),
    "busiest_lanes": (
        7,
        f"""SELECT origin_id, depot_id, count(*) FROM parcels WHERE {DAYS} AND service = '{{service}}'
            GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 25""",
    ),
    "transit_hours": (
        14,
        f"SELECT service, avg({HOURS}), max({HOURS}) FROM {DEPOTS} WHERE {HERE} GROUP BY 1 ORDER BY 1",
    ),
    "transit_percentiles": (
        7,
        f"""SELECT service, quantile_disc({HOURS}, 0.5), quantile_disc({HOURS}, 0.95) FROM {DEPOTS} WHERE {HERE}
            GROUP BY 1 ORDER BY 1""",
    ),
    "weight_bands": (
        14,
        f"""SELECT CASE WHEN weight_kg < 1 THEN 'letter' WHEN weight_kg < 5 THEN 'small'
                   WHEN weight_kg < 20 THEN 'large' ELSE 'bulky' END, count(*), avg(price)
            FROM parcels WHERE {DAYS} GROUP BY 1 ORDER BY 1""",
    ),
    "distance_histogram": (
        7,
        f"""SELECT floor(distance_km / 50)::INT * 50, count(*) FROM parcels WHERE {DAYS} AND service = '{{service}}'
            GROUP BY 1 ORDER BY 1""",
    ),
    "fleet": (
        14,
        f"""SELECT coalesce(vehicle, 'none'), count(*), sum(distance_km::DOUBLE)
            FROM parcels LEFT JOIN couriers USING (courier_id) WHERE {DAYS} GROUP BY 1 ORDER BY 1""",
    ),
    "best_couriers": (
        28,
        f"""SELECT courier, sum(stars), count(stars) FROM {COURIERS} WHERE {DAYS} AND contractor = '{{contractor}}'
            GROUP BY 1 HAVING count(stars) > 0 ORDER BY 2 DESC, 1 LIMIT 10""",
    ),
    "contractor_by_territory": (
        28,
        f"""SELECT territory, vehicle, count(*), avg(attempts) FROM {COURIERS} JOIN depots USING (depot_id)
            WHERE {DAYS} AND contractor = '{{contractor}}' GROUP BY 1, 2 ORDER BY 1, 2""",
    ),
    "density": (
        7,
        f"""SELECT density, outcome, count(*) FROM parcels JOIN postcodes USING (postcode) WHERE {DAYS}
            GROUP BY 1, 2 ORDER BY 1, 2""",
    ),
    "late_towns": (
        14,
        f"""SELECT town, count(*) FROM parcels JOIN postcodes USING (postcode) WHERE {DAYS} AND is_late
            GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20""",
    ),
    "postcode_areas": (
        7,
        f"""SELECT left(postcode, 2), count(*), sum(price) FROM {DEPOTS} WHERE {HERE}
            GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20""",
    ),
    "claims": (
        56,
        f"""SELECT industry, count(*), sum(claim), max(claim) FROM {SHIPPERS} WHERE {DAYS} AND claim IS NOT NULL
            GROUP BY 1 ORDER BY 1""",
    ),
    "largest_claims": (
        28,
        f"""SELECT parcel_id, closed_on, shipper, claim FROM {SHIPPERS} WHERE {DAYS} AND claim > 300
            ORDER BY claim DESC, parcel_id LIMIT 50""",
    ),
    "damage_notes": (
        28,
        f"""SELECT territory, count(*) FROM {DEPOTS} WHERE {DAYS} AND note ILIKE '%damaged%' GROUP BY 1 ORDER BY 1""",
    ),
    "note_reasons": (
        14,
        f"""SELECT split_part(note, ',', 1), count(*) FROM parcels WHERE {DAYS} AND note IS NOT NULL
            GROUP BY 1 ORDER BY 1""",
    ),
    "latest_losses": (
        7,
        f"""SELECT parcel_id, closed_at, postcode, price FROM parcels
            WHERE {TIMES} AND depot_id = {{depot}} AND outcome = 'lost' ORDER BY closed_at DESC, parcel_id LIMIT 100""",
    ),
    "stars": (
        28,
        f"""SELECT stars, is_late, count(*) FROM parcels WHERE {DAYS} AND stars IS NOT NULL AND service <> 'freight'
            GROUP BY 1, 2 ORDER BY 1, 2""",
    ),
    "weekday_hours": (
        28,
        f"""SELECT dayofweek(closed_at), hour(closed_at), count(*) FROM {DEPOTS} WHERE {HERE} AND is_hub
            GROUP BY 1, 2 ORDER BY 1, 2""",
    ),
    "rollup": (
        7,
        f"""SELECT territory, service, sum(price) FROM {DEPOTS} WHERE {DAYS}
            GROUP BY ROLLUP (territory, service) ORDER BY 1 NULLS LAST, 2 NULLS LAST""",
    ),
    "moving_average": (
        56,
        f"""SELECT closed_on, avg(n) OVER (ORDER BY closed_on ROWS 6 PRECEDING) FROM (
                SELECT closed_on, count(*) AS n FROM parcels WHERE {DAYS} AND service = '{{service}}' GROUP BY 1)
            ORDER BY 1""",
    ),
    "top_depots_in_each": (
        14,
        f"""SELECT territory, depot, sum(price) AS takings FROM {DEPOTS} WHERE {DAYS} GROUP BY 1, 2
            QUALIFY row_number() OVER (PARTITION BY territory ORDER BY takings DESC, depot) <= 3
            ORDER BY 1, 3 DESC, 2""",
    ),
    "against_last_period": (
        28,
        """WITH this AS (SELECT service, sum(price) AS takings FROM parcels
                          WHERE closed_on > DATE '{middle}' AND closed_on <= DATE '{last}' GROUP BY 1),
                 earlier AS (SELECT service, sum(price) AS takings FROM parcels
                             WHERE closed_on BETWEEN DATE '{first}' AND DATE '{middle}' GROUP BY 1)
            SELECT service, this.takings - earlier.takings FROM this JOIN earlier USING (service) ORDER BY 1""",
    ),
    "enterprise_only": (
        14,
        f"""SELECT outcome, count(*), stddev_samp(weight_kg) FROM parcels WHERE {DAYS}
            AND shipper_id IN (SELECT shipper_id FROM shippers WHERE plan = 'enterprise' AND industry = '{{industry}}')
            GROUP BY 1 ORDER BY 1""",
    ),
    "shipper_sizes": (
        7,
        f"""SELECT length(n::VARCHAR), count(*)
            FROM (SELECT count(*) AS n FROM parcels WHERE {DAYS} GROUP BY shipper_id)
            GROUP BY 1 ORDER BY 1""",
    ),
    "above_average": (
        7,
        f"""SELECT service, count(*) FROM {DEPOTS} WHERE {HERE}
            AND price > (SELECT 2 * avg(price) FROM parcels WHERE {DAYS}) GROUP BY 1 ORDER BY 1""",
    ),
}


def draw_constants(rng: random.Random) -> dict[str, object]:
    return {
        "territory": f"Territory {rng.randrange(parcels.TERRITORIES)}",
        "industry": f"Industry {rng.randrange(parcels.INDUSTRIES)}",
        "contractor": f"Contractor {rng.randrange(200)}",
        "service": rng.choice(parcels.SERVICES),
        "depot": rng.randint(1, parcels.DEPOTS),
        "shipper": rng.randint(1, parcels.SHIPPERS) * 104729,
    }


def draw_dashboard(rng: random.Random) -> list[Query]:
    return draw_tiles(SHAPES, draw_constants, rng)
