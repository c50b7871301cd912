# Two billion retail lines on defaults

## The question

[The last run on separate hosts](two-billion-lines-again.md) had set-up SQL, and held no rate beside writes. Summaries now follow writes, and a tile keeps
to few workers. Do 32 cores hold 500 queries a second over two billion lines, on defaults, beside writes and with 4,000 connections, for ten
minutes through a resize by half and a destroyed host? How long does it take from the load to full speed, and what would stop 20 billion?

One machine cannot say. The tables and their derived files take over 110 GB, and its disk has under 40 free. It also hides what links and lost hosts cost.

The smallest cluster that can is an eighth of the one for 20 billion lines. Its 32 cores are those of eight workers with 3 each, and of two
coordinators with 4. Five more hosts serve the resize and the loss, and three more shorten the load and the check. Ten hosts of one core hold the store,
three the replicas, and one of 4 cores the clients. That is 73 cores, or about 160 core-hours for an afternoon's runs.
