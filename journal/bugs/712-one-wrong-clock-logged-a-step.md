# 712. One wrong clock could log a step that never happened

- **Found by** the simulator, once it accepted a refused time only after a majority's step.
- **Shown:** times were refused for good, in 6 of its tests.
- **Cause:** a late heartbeat made a second clock seem behind. And after a restart of all, a silent replica counted as no time
  at all, so the slower of the other two clocks won.
- **Fix:** a step counts only if it holds however late the heartbeats were, and no slot is proposed while that is in doubt. The
  agreed time starts from the log's last reading.
- **What that left:** seed 24373, among 14,000 new ones. Drops of under 1 s could add up, so only a step's slot now lowers the reading.
  Then seed 26167, of five replicas: the agreed time must also rise with each slot.
- **Tests:** `meta-chaos`, and `OneWrongClockRefusesNoTimeAfterARestartThatOneReplicaMisses`.
