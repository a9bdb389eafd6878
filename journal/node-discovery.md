# Clients learn the nodes

## Problem

A client knew only its given addresses. Once those nodes had been replaced at other addresses it failed for good (bug 4.1), although the manual says that any node can be replaced.
Advertised addresses are for peers, and a client behind NAT, a load balancer or a tunnel may not reach them.

## Options

| Option | Result |
|---|---|
| Add learned nodes to the client's cyclic order | Not built. Each unreachable one adds a connect timeout, 150 ms or more, to every failover. A denial by one would end the round and fail requests |
| Probe learned nodes, and add those that answer | Not built. It costs a handshake for each client and node, and takes clients away from a load balancer that works |
| Try learned nodes only after every given handshake has failed, beside the given attempts | Chosen. While a given node answers, the client behaves as before |
| Poll for the list | Not built. An idle client has no timer, and would miss a whole replacement. Nodes send each change instead, and an idle client reconnects until each known node has failed once |
| A peer message for the list | Not built. A field of the heartbeat needs no timer, and the adapter for 0.4.0 drops it |

A new leader knows no follower at first, so a node forgets an address only 3 s after a leader last listed it.

A client with a token and without TLS learns nothing. Allowing learned loopback addresses was rejected: behind a tunnel, the advertised `127.0.0.1:7400` is a port of the client's own machine.

## Limits

Added nodes take no share of the clients whose given nodes still answer. A heartbeat lists the leader and its 15 newest followers, so in a larger cluster clients learn only those.
A forked process starts with the given addresses. The audit and the benchmark turn discovery off, since their faults rely on a client staying with its node.

## Tests

`tests/discovery.rs` of `slotdb-client`, `api/discovery.rs` of `slotdb`, `sim/discovery.rs` of `slotdb-sim`, and `client_with_tls_and_a_token_uses_a_learned_node` of `slotdb-cli`.
