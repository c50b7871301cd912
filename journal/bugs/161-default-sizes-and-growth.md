# 161. Growing a warehouse on default sizes overcommitted the host

- **Found by** the reader of the promises, a model.
- **Shown:** by reading: the first worker kept half of the host's memory and disk, and the new ones took their shares
  besides.
- **Cause:** a worker is sized once, by the workers that there are at its start.
- **Fix:** when a worker on a default size has over 1.25 times its share, the supervisor drains it and starts it again
  with its cache, one at a time and only while all others serve.
- **Test:** tests/integration/limits/test_default_sizes.py.
- **Cost:** one restart for each such worker. See also [bug 207](207-workers-stay-small.md).
