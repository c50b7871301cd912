"""Thirty dashboard queries on ride-hailing trips."""

from bench import schema_contest
from bench.second_schema.queries import draw_dashboard
from bench.second_schema.trips import Trips

if __name__ == "__main__":
    schema_contest.main("trips", Trips, draw_dashboard)
