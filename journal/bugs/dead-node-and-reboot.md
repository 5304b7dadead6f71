# One dead node and a reboot of another stop their shards

- Found by: independent tester of the known issues (model).
- Showed as: No write succeeded in 30 s, although two intact disks ran.
- Cause: A node without a witness waits for all other voters.
- Fix: None exists while restored disks are detected. With Q dead, "X rebooted" and "X committed a write with Q, and was restored
  and rebooted" look the same to X and P, and electing loses that write in the second case. A record of a clean stop is restored
  too; see clean-stop.md.
- Test: `StaleWitnessTest`, as an expected failure.
