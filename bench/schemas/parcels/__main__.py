"""Forty dashboard queries on parcel deliveries, to which nothing was tuned."""

from bench.schemas import schema_contest
from bench.schemas.parcels.parcels import Parcels
from bench.schemas.parcels.queries import draw_dashboard

if __name__ == "__main__":
    schema_contest.main("parcels", Parcels, draw_dashboard)
