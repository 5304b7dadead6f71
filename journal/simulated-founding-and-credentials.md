# Founding and credentials in the simulator

## Problem

`admin init` and the confirmation of credentials are distributed protocols, but they read `System.nanoTime` and lived in `server`. Only
process tests covered them, with one hand-picked interleaving each, and testers had found several bugs in both.

## Options

| Protocol | Option | Verdict |
|---|---|---|
| Founding | Start the ordinary runs through `admin init` | Rejected: it shifts the random draws of every seed and scripted test |
| | Extract the decision as `FoundingProtocol`, and run it without engines | Chosen. A run takes about 1.5 ms of CPU, so every seed has one |
| Credentials | A model of the metadata group | Rejected: the protocol depends on how caches really spread |
| | Install the real `CredentialStore` on simulated engines, with an injected clock and token generator | Chosen, for every tenth seed |

Both have their own scheduler, so no other run changed. The founding run imitates `ClusterInitializer`, the seed polls and the
discovery reply, and its cluster map never changes. So it would miss a bug in those parts; `ClusterLifecycleIT` covers them.

## Results

The founding run found nothing in 30,000 seeds. The credential run found two ways in which a revoked token outlives the timeout:
[an emptied node](bugs/emptied-node-confirms-revoked-token.md) and [an outdated map](bugs/outdated-map-confirms-revoked-token.md).
Random faults found the first in 3 of 1,000 seeds, so a directed fault now moves an emptied node into a partition. About one run in eight
has a return to an older cache that the node cannot detect, and checks no revocation from then on.

Four other failures were the checker's: it asked a process in the pause that stands for the CPU time of its start, when its new lease seemed valid.
I first took one of them for a rolled-back disk.

## Planted faults

Each was planted alone. A run of the simulator stops at about ten failures. The unchanged code fails no seed.

| Focus | Fault | Failing seeds |
|---|---|--:|
| `FOUNDING` | The nonce of an earlier process counts as proof of a new cluster | 10 of 38 |
| | It founds a lone replica | 10 of 77 |
| | The witness keeps its nonce | 10 of 198 |
| | A restarted seed confirms a first process | 10 of 139 |
| | One seed's confirmation suffices | 8 of 1,000 |
| | A lone replica is founded without fetching the map | 2 of 1,000 |
| | `PrepareInit` reserves nothing | 10 of 488 |
| | It drops the earlier nonces | 10 of 325 |
| | A restart forgets the peers | 3 of 1,000 |
| `CREDENTIALS` | A revocation is acknowledged without a majority | 10 of 44 |
| | Half of the nodes, rounded down, confirm | 11 of 21 |
| | Any digest confirms | 10 of 27 |
| | The metadata group's values are not compared | 10 of 76 |
| | The lease starts at the reply instead of the request | 1 of 100 |
| | An emptied node counts | 9 of 100 |
| | A restart forgets that it was emptied | 3 of 100 |
| | It never counts again | 11 of 45 |
