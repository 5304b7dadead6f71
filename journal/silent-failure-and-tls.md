# Write outage after a silent failure, and the cost of TLS

Both use the setup of [timed-batching.md](timed-batching.md). No run had a violation.

## Silent failure

Each of the three nodes in turn got `SIGSTOP` for 4 s, 14 s apart. That closes no connection; unlike after a cut,
the kernel still acknowledges packets. The outage is the slowest write, and the target is 1.5 s.

| Payments/s | Outage, ms | Failed requests |
|--:|---|---|
| 50, at scale 0.0002 | 1,098, 954, 836 | None |
| 1,000 | 186, 170, 187 | None |
| 14,000 | 582, timeout, timeout | Refusals, and timeouts after 10 s |

Sparse traffic waits for the election timeout, and dense traffic for `SilenceDetector`. 14,000/s is the limit of three
nodes on this VM. With two, the median write of each second stayed at or below 51 ms, and the excess load waited or was refused.
No rate between 1,000/s and that limit was measured.

## TLS

9,000 payments/s, three windows of one run each. The runs did not alternate, and the TLS run had newer code (`a50db51` and
the changes in [idle-cpu.md](idle-cpu.md)) whose gains may hide some of the cost. So this only excludes a large cost.

| | CPU per payment, µs | Write p99, ms | Check p99, ms |
|---|---|---|---|
| Plain text | 556, 501, 494 | 22, 20, 21 | 23, 17, 20 |
| TLS and a token | 493, 501, 544 | 27, 22, 29 | 28, 20, 29 |

For TLS, add `--ca-certificate`, `--token-file` and a `--set` for each `security.*` setting to the command.

## BoringSSL in the server

The JDK's handshakes and ciphers are slow until they are compiled, and a restarted node makes 232 handshakes with 29 peers. So the server uses BoringSSL.
Its gain in CPU was not measured by itself. It does not offer P-521 or EdDSA signatures, so a node switches to the JDK after a refused handshake.

The first form of that switch also counted a dial to a stopped peer. The survivors of an outage then met the returning rack with JDK code that had never run.
On 30 machines, half of the checks were late for 5 s after the launch, and write p99 reached 1.1 and 2.3 s in two runs. `4906ec2b` fixes that; the next run had 13% and 117 ms.
