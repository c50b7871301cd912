"""Thirty dashboard queries on ride-hailing trips."""

from bench.schemas import schema_contest
from bench.schemas.trips.queries import draw_dashboard
from bench.schemas.trips.trips import Trips

if __name__ == "__main__":
    schema_contest.main("trips", Trips, draw_dashboard)
