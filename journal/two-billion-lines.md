# Two billion retail lines on separate hosts

## The question

Period sorts, sorted copies, summaries and masks have run on 200 million lines and one worker. Do they serve two billion lines at 300
queries a second on 32 cores, under the writes, through a resize by half and a lost host? And which parts of loading, sorting,
building and querying are serial, or grow with the number of files, and would stop 20 billion?

One machine cannot say: the table and its derived files take over 100 GB, and its disk has 39 free. The smallest cluster that can has
eight workers of 4 cores, four more for the resize, and eight hosts for the store, since each has 24 GB.
