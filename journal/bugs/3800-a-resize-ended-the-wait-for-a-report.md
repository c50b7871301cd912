# 3800. `sys.queries` failed while another coordinator was busy and a warehouse resized

- **Found by** the fault run `chosen-3`, under ThreadSanitizer on crowded cores.
- **Shown:** two reads of `sys.queries` got `57P03`, "the coordinator does not answer", with no fault near. Both coordinators
  were serving about 20 statements a second.
- **Cause:** the fix of 2901 was incomplete. It gave a call up at any new roster, so also when a worker came or went, and it
  allowed a busy coordinator only the 8 s that a silent one gets.
- **Fix:** the link tells silence from work. A call is given up only if its link fails, its node leaves the roster, or a minute
  passes. The wait sees a cancel. The fault test is unchanged in this.
- **Test:** both cases of tests/unit/coordinator/cluster_view_test.cpp, which failed before.
- **Cost:** a paused coordinator that had no link yet is given up after the handshake's 10 s, in place of 8 s.
