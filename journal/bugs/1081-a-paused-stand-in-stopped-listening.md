# 1081. The stand-in store stopped listening in a test that pauses it

- **Seen once:** `StoreProcess.APauseCostsTimeOrAClearError`, on 32 cores at a load of 90. The first write succeeded. The read
  then got "Could not connect" for 2 minutes, and the child printed nothing. The kernel had killed nothing for memory.
- **A defect that gives just this:** any exception between two accepts ended the store's loop, `asio::detached` hid it, and the
  listener closed. Registering the socket with the poller and allocating the coroutine can both throw. The HTTP port had the same
  defect. On the ports for links and for clients, such an exception ended the node.
- **Not shown:** that this was the trigger. 48 more runs before the fix and 144 after it did not fail. Peers that were already
  gone and a lack of descriptors were wrong guesses: the loops outlived both.
- **Fix:** all four listeners use `net::AcceptOne`, where a failure is logged and closes only its own connection. The store's tests
  now fail with the signal's number if their child dies, which was the other suspect.
- **Tests:** `tests/unit/net/accept_test.cpp`.
