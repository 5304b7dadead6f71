# A node with a negative nice value stalled at safepoints

- Found by: an engineer (model) who traced the late checks of `bench payments --scenario index-loss`.
- Showed as: Single seconds with hundreds of late checks, at any phase of the run. The JVM's log had safepoints of 50 to 400 ms, and one of 10 s, nearly all of it spent leaving them.
- Cause: The JVM sets absolute nice values, 0 for a normal thread. In a process started with `nice -n -12`, `IdlePolicyMonitor` therefore took the VM thread and the I/O pools for background threads, and gave them `SCHED_IDLE`. A busy loop then starved them.
- Fix: Only a thread with a nice value above 0, and above that of the process, gets that policy.
- Test: `ThreadStatTest.normalThreadsOfAProcessWithANegativeNiceValueHaveNoLowPriority`.
