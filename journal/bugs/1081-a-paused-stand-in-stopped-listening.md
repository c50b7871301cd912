# 1081. The stand-in store stopped listening in a test that pauses it

Open, and seen once: `StoreProcess.APauseCostsTimeOrAClearError`, on 32 cores at a load of 90.

The first write succeeded. The read then got "Could not connect" for 2 minutes, and the child printed nothing. The kernel
had killed nothing for memory. 48 more runs, 24 at a time, did not show it. Either the child died of a signal, or its loop of
accepts threw, which `asio::detached` hides. Neither is shown.
