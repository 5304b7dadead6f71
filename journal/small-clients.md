# Many small clients

## Problem

With 60 clients on `box`, a connection carries a payment every few milliseconds, so a payment takes about two request messages and four responses.
At 30,000 payments/s, writing to clients and consumers was 14% of a node's CPU, and sockets, TLS and HTTP/2 were 60% of the generator's.

## Holding results

The commit "Prototype holding results for the other reads of their message" lets a busy node hold up to 8 KiB of results until the reads that
arrived with them have ended, but not beyond a limit after their start. Writes are not held.

`bench payments --variant production` on three unpinned nodes with one loop each, scale 0.001, alternating. Packets are the TCP data segments
that the generator received. Both machines were shared, and no run met the latency limits.

| Clients, payments/s | Limit | Packets per payment: without; with | Server CPU µs: without; with |
|---|---|---|---|
| 60, 6,000 | 8 ms | 3.5, 2.4, 3.6; 3.0, 2.4, 3.0 | 539, 623, 519; 545, 652, 579 |
| 60, 4,000 | 20 ms | 3.8, 3.8, 3.8; 3.0, 2.9, 2.9 | 755, 680, 802; 849, 640, 725 |
| 60, 3,000, on an 8-core VM | 20 ms | 3.9, 4.1, 3.9; 3.3, 3.6, 2.8 | 1,075, 956, 1,134; 1,048, 1,125, 1,152 |
| 300, 4,000, on that VM | 8 ms | 5.1, 5.4, 5.1; 5.1, 6.0, 4.8 | 999, 985, 962; 1,036, 950, 982 |

**It was removed.** The longer limit saves 14 to 27% of the packets, but CPU fell in only three of six pairs, and a fast read would wait for a slow one
that happened to share its message. The two least disturbed pairs gained 6 and 10%, so it deserves a run on a quiet `box`.

With 300 clients that cluster was overloaded at 4,000 payments/s. Packets per payment did not fall under the overload, so small clients
do not batch by themselves. What remains is to send fewer messages from the client, for example a whole check to one node.
