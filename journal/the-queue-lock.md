# The lock of a worker's queue

With derived files, the retail portal kept 8.4 of 12 cores busy. A trace of sleeps showed 5.3 of the worker's 12 short threads waiting
for this one lock.
