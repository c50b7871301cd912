# Wake-ups and misses

A short query's cost is spread thinly over thousands of functions, and over a dozen sleeps of threads. The program's
code now lies in huge pages, small messages leave from the thread that made them, and reads share a young round.
