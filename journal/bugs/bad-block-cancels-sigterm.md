# A node that met a bad block while stopping served on

**Found by** a model-run test of the fixes to pins and leases.

**How it showed.** A node got SIGTERM, met a bad block during its handover, and started itself again to be rebuilt. So `systemctl stop` had to kill it. That happened in 2 of 10 tries.

**Cause.** The restart did not ask whether the node had been told to stop, and the new process knew nothing of the signal.

**Fix.** A node that is stopping marks its folder and exits. It is rebuilt at its next start.

**Test.** `damage.TestDamageRestartsNoNodeThatWasToldToStop`.

**Cost.** None.
