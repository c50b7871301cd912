"""A parcel carrier's deliveries, made from a seed, in order of arrival."""

from bench.dashboards.sales import zipf
from bench.schemas.daily_tables import DailyTables

DEPOTS = 600
SHIPPERS = 300_000
COURIERS = 40_000
POSTCODES = 900_000
TERRITORIES = 14
INDUSTRIES = 25
SERVICES = ["economy", "standard", "standard", "standard", "next day", "next day", "same day", "freight"]
OUTCOMES = ["delivered"] * 14 + ["locker", "locker", "neighbour", "returned", "returned", "lost"]


def postcode(number: str) -> str:
    return f"upper(md5({number}::VARCHAR)[:2]) || '-' || lpad({number}::VARCHAR, 6, '0')"


class Parcels(DailyTables):
    facts = "parcels"

    def _day(self, first: int, end: int, day: str) -> str:
        return f"""
            SELECT id * 37 + 1000000000000 AS parcel_id,
                   TIMESTAMP '{day}' + to_seconds((id - {first}) * 86400 // {end - first}) AS closed_at,
                   DATE '{day}' AS closed_on,
                   closed_at - to_minutes(120 + floor(7000 * pow({self._chance("transit")}, 2))::INTEGER) AS shipped_at,
                   {zipf(self.seed, "shipper", SHIPPERS, 0.98)} * 104729::BIGINT AS shipper_id,
                   {zipf(self.seed, "origin", DEPOTS, 0.6)}::SMALLINT AS origin_id,
                   {zipf(self.seed, "depot", DEPOTS, 0.4)}::SMALLINT AS depot_id,
                   CASE WHEN {self._chance("assigned")} < 0.9 THEN 1 + {self._below(COURIERS, "courier")} END
                       AS courier_id,
                   {postcode(zipf(self.seed, "postcode", POSTCODES, 0.5))} AS postcode,
                   {self._one_of(SERVICES, "service")} AS service,
                   {self._one_of(OUTCOMES, "outcome")} AS outcome,
                   (1 + floor(3 * pow({self._chance("attempts")}, 6)))::TINYINT AS attempts,
                   {self._chance("late")} < 0.08 AS is_late,
                   0.1 + 30 * pow({self._chance("weight")}, 4) AS weight_kg,
                   (2 + 900 * pow({self._chance("distance")}, 2))::REAL AS distance_km,
                   (3 + weight_kg * 0.7 + distance_km * 0.01)::DECIMAL(10, 2) AS price,
                   CASE WHEN {self._chance("claimed")} < 0.01 THEN (400 * {self._chance("claim")})::DECIMAL(14, 4) END
                       AS claim,
                   CASE WHEN {self._chance("rated")} < 0.15 THEN 1 + {self._below(5, "stars")} END AS stars,
                   CASE WHEN {self._chance("noted")} < 0.06
                        THEN {self._one_of(["Damaged box", "Wrong address", "Nobody home", "Dog at gate"], "note")}
                             || ', ref ' || {self._below(5000, "ref")} END AS note
            FROM range({first}, {end}) AS ids(id)"""

    def _dimensions(self) -> dict[str, str]:
        return {
            "depots": f"""SELECT id::SMALLINT AS depot_id, 'Depot ' || id AS depot,
                                 'Territory ' || {self._below(TERRITORIES, "territory")} AS territory,
                                 {self._chance("hub")} < 0.1 AS is_hub FROM range(1, {DEPOTS + 1}) AS ids(id)""",
            "shippers": f"""SELECT id * 104729 AS shipper_id, 'Shipper ' || md5(id::VARCHAR)[:10] AS shipper,
                                   'Industry ' || {self._below(INDUSTRIES, "industry")} AS industry,
                                   {self._one_of(["basic", "basic", "plus", "enterprise"], "plan")} AS plan,
                                   DATE '2015-01-01' + {self._below(4100, "joined")} AS joined_on,
                                   ({self._below(25, "rebate")} * 0.01)::DECIMAL(4, 2) AS rebate
                            FROM range(1, {SHIPPERS + 1}) AS ids(id)""",
            "couriers": f"""SELECT id::INTEGER AS courier_id, 'Courier ' || id AS courier,
                                   {self._one_of(["van", "van", "bike", "truck", "e-van"], "vehicle")} AS vehicle,
                                   'Contractor ' || {self._below(200, "contractor")} AS contractor
                            FROM range(1, {COURIERS + 1}) AS ids(id)""",
            "postcodes": f"""SELECT {postcode("id")} AS postcode, 'Town ' || {self._below(8000, "town")} AS town,
                                    {self._one_of(["urban", "urban", "suburban", "rural"], "density")} AS density
                             FROM range(1, {POSTCODES + 1}) AS ids(id)""",
        }
