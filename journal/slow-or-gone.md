# Telling a peer that is slow, or has finished sending, from one that has gone

A model-run reading of our dependencies found two places where a library's signal meant less than we had assumed.

## A client that closes only its sending side

`net/http` cancels a request at the end of the client's bytes. `nc -N` ends them and goes on reading, and a healthy node told it 20 times of 20 that the meta group was silent. A `POST /v1/tables` got 504, and made the table.

A half-close and a whole close send the same packet. Only something sent back tells them apart, since a closed socket answers it with a reset.

| Option | Verdict |
|---|---|
| Answer that the connection was closed. | True, but the client still gets no row. |
| Never cancel. | Impatient clients that hang up and ask again would leave their work in the queues of an overloaded node. |
| Send `100 Continue`. | HTTP/1.0 forbids it, and a client as simple as `nc` would show it. |
| Send a byte of urgent data. | Some firewalls clear the flag, and the byte then lands in the answer. |
| **Send the answer's first bytes early.** | Chosen. Every answer begins `HTTP/1.`, so the client sees nothing new. |

The node sends one byte at once, and the others after pauses that grow from 50 ms, because a relay in between needs one byte to find out and passes the reset on at the next. A stream has pings for the same job.
The check for [an abandoned admin's change](abandoned-requests.md) waits up to a second for the reset, so such a change costs a half-closed client that second.

The first version hid each connection from the list that charges unfinished headers to a budget. 1,900 connections took a node to 900 MiB, where they had taken it to 300. The unit tests did not use the new wrapper, and now do.

## A proxy that acknowledges and does not read

The client [ends a connection that goes unacknowledged for 8 s](bugs/dead-idle-connections.md), and used `TCP_USER_TIMEOUT` for it. Linux applies that behind a closed window too, so a proxy that queued an upload for 12 s failed every attempt.
Lengthening the limit after each time-out would have sent every such upload twice or more.

The client now reads `TCP_INFO` once a second. It gives up when a retransmission or a probe has been outstanding at every look for 8 s, and no further byte has been acknowledged.
We first went by the time of the last acknowledgement. That fails when a link is dead one way, because the peer's own retransmissions repeat an old acknowledgement. The test of a forgetful NAT still passed, in 35 s in place of 9.
