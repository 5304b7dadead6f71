# A paused node ends snapshot leases after the other clocks were behind (open)

- Found by: independent clock tester (model).
- Showed as: `TOKEN_EXPIRED` for connected consumers, in 3 of 4 runs. One node was paused while two clocks were 5 minutes behind for 65 s, and resumed after their correction.
- Cause: By the code, the backward step lowers the leases, and the nodes then adopt the resumed node's expiry time without the delay.
- Fix: Not attempted. A step of expiry time could restart the leader's wait of one lease.
- Test: None yet.
