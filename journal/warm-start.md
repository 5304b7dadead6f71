# A warm start

A restarted node waited a fixed 20 to 45 s for its leaderships, because returning them by peer health alone had failed. With a heap of 4 GB, the thread
that touched the heap made two safepoints take 76 and 240 ms. The heap is now touched outside the collector, and leadership follows measured latency.
