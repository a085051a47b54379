# Addresses that peers cannot use

## Loopback on the store's machine

A worker listens on the address that leads to the store. Debian maps a machine's own name to 127.0.1.1, so the worker beside the store gave loopback as its
address. The others took it for dead, and their errors blamed that.

| option | outcome |
|---|---|
| Take the default route's address whenever the store's name resolves to loopback | A guess: a fleet's network often has no default route, or another card has it. Not built. |
| Refuse loopback unless the URL spells it out | It breaks a job on one machine that uses its host's name. Not built. |
| **Start on loopback, and move when a live peer on another machine is met** | Chosen. The route to that peer is a fact, and a job on one machine never moves. |

An address that the user gave is never changed. Instead, the rendezvous' host dials back any worker whose address is not the one that it calls from. Until that
works the worker is not counted, and every worker's warning and error names the address. Dialling back *every* worker would also find a closed inbound port, but
doubles the host's handshakes, which already limit how fast 1,000 workers form.

## The outgoing card

With two cards in one subnet, all gradients left by the first, whatever `RINGSUM_LISTEN` said. Connections to peers are now bound to that address: 53.1 MB left by
the named card and 0.0 MB by the other. The address is bound without a port, or each connection would keep one from all others. Calls to the store are not bound,
since it may be on another network.

## A path that loses only large packets

Heartbeats pass and chunks do not, so it looked like a partition. The kernel's account of the connection tells them apart: one segment has been resent three times,
more than 1,200 bytes are outstanding, and all that was ever delivered came in small packets. The worker then warns once, with its MTU and a `ping` to try. A link
that is cut before its first chunk looks the same, so the warning says "may". Probing with large packets at the start was left out, since it costs every healthy
link a round trip.
