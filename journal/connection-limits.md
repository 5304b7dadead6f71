# Connection limits and clients' default limits

## Problem

Without a token, 44 health watches with 15 MB service names exhausted a heap of 768 MiB, and idle HTTP connections took all 4,096
file descriptors, which halted the node. A partial failure of 1,500 mutations exceeded the 8 KiB of trailers that gRPC clients accept, and
one response above 4 MiB ended a whole batch stream. The alternatives below were rejected by reasoning, not built.

| Choice | Alternative | Reason |
|---|---|---|
| At the cap, close an unauthenticated or idle connection | Refuse new ones | A leaking connection pool would block health probes and all other clients |
| Caps follow the descriptor limit and the heap | A setting | Its default would be wrong for either 4,096 or 1,048,576 descriptors |
| One memory estimate per unauthenticated connection: its requests, and its received and unsent bytes | Only a size limit on health requests | 4,096 small watches per connection, refused calls that stay half open, and unread refusals take memory too |
| The estimating handler is removed at the first authorized request | Account for all connections | No cost on the request path. Authorized traffic has the receive, send and admission limits |
| A large trailer has a bitmap of the failed mutations | A truncated `results` | 10,000 mutations take 1,250 bytes, and no failure is hidden |
| A batch client names its message limit in a header | Split a response over messages | Every client would have to reassemble it |
| A unary read keeps responses above 4 MiB | The same header | The client's refusal affects only that read, and clients with a raised limit keep working |
