# 320. A delayed cancel ended a later statement

- **Found by** a developer of clients, a model, from a lead.
- **Shown:** `pg_cancel_backend` got `57P03` from a paused coordinator. When that resumed, the session's next statement
  got `57014`. So it did if the paused one was to pass a cancel request on.
- **Cause:** a cancel applied to whatever ran when it was at last delivered.
- **Fix:** a cancel has a time, which for a request is the kernel's time of its arrival. It spares work that both began
  and arrived over 0.1 s later. Hosts' clocks differ, so the session's coordinator asks the sender for the age.
  A connection that was woken for nothing no longer keeps a cancel for its next statement either; that was only read.
- **Not chosen:** a deadline, which would drop a late cancel whose statement still runs.
- **Cost:** a second round trip for a cancel that is passed on, which is lost if its sender falls silent before that.
- **Test:** `test_a_cancel_that_a_paused_coordinator_delays_ends_only_the_statement_of_its_time` in
  tests/integration/limits/test_overload.py.
