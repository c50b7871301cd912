# 2. A node with another `--store` joined the cluster

- **Found by** the testers of the log and of the operator's tools, each, a model.
- **Shown:** Acknowledged rows lay under a mistyped prefix, or overwrote another database's files.
- **Cause:** Nodes proved only that they knew the secret.
- **Fix:** Witnesses (docs/inside/metadata.md). A database ID would not have told a copy of the store from the original;
  a key that the running replica has just created does.
- **What failed:** Two unit tests gave a coordinator a store of its own. One still gets `XX001`. The other now has the
  witnesses in that store, and counts them as its only reads.
- **Cost:** A node needs the store once for each start of a replica, before it believes that replica.
- **Test:** tests/integration/store/test_one_store.py.
