"""Forty dashboard queries on parcel deliveries, to which nothing was tuned."""

from bench import schema_contest
from bench.third_schema.parcels import Parcels
from bench.third_schema.queries import draw_dashboard

if __name__ == "__main__":
    schema_contest.main("parcels", Parcels, draw_dashboard)
