# Holding a rate: sessions, bursts and copies of groups

## The problem

At 200 million lines, `retail` gave about 1,030 answers a second in a closed loop, but an open loop at 826 had 628 queries refused within 102 s.
