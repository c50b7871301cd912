# 420. A coordinator whose disk had failed kept its clients

- **Found by** the tester of the operator's tools, a model.
- **Shown:** every `INSERT` got `58030`, but `/health` gave 200, so clients that listed a sound coordinator too never
  wrote again.
- **Cause:** table files are encoded through scratch files, and nothing watched a coordinator's disk.
- **Fix:** it writes a byte twice a second. At `EIO` or `EROFS` it is unhealthy, and says so in the roster. While
  another coordinator is sound, it refuses logins and closes the connections that get `58030`. It heals when the disk
  does.
- **Rejected:** ending the node, or refusing always: a lone coordinator would lose its reads too.
- **Cost:** a client that lists only that coordinator loses its reads as well, and the roster has one more field.
- **Test:** `test_a_coordinator_whose_disk_has_failed_sends_its_clients_to_a_sound_one` in
  tests/integration/failures/test_troubled_coordinator.py.
