"""Forty dashboard queries on a video service's plays, to which nothing was tuned."""

from bench.schemas import schema_contest
from bench.schemas.plays.plays import Plays
from bench.schemas.plays.queries import draw_dashboard

if __name__ == "__main__":
    schema_contest.main(Plays.facts, Plays, draw_dashboard)
