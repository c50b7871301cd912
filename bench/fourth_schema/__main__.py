"""Forty dashboard queries on a video service's plays, to which nothing was tuned."""

from bench import schema_contest
from bench.fourth_schema.plays import Plays
from bench.fourth_schema.queries import draw_dashboard

if __name__ == "__main__":
    schema_contest.main(Plays.facts, Plays, draw_dashboard)
