# Two billion retail lines, a second time

## The question

[The first run](two-billion-lines.md#the-traffic-does-not-hold) served 130 queries a second of 300. With the proofs of distinct counts
stored, and the other causes that it named mended, do 32 cores hold 300 under the writes, through a resize by half and a lost host?
If not, what is the highest rate that holds, and what stops the next?

One machine cannot say: the table and its derived files take 124 GB, and at 200 million lines a fall back to rows costs too little to
show. The smallest cluster that can is the first run's: eight workers of 4 cores, five more hosts for the resize and the loss, two
coordinators, eight hosts for the store, and a client.
