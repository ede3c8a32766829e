# The gateway's side of pooling, and links that are kept

## The problem

At a failover each client logged in again: a TCP connection, a mutual TLS handshake, a fork, and a query of five catalogs. With 2,000 clients,
a shard had not recovered after 27 s, where plain servers took 3 to 14 s. A session moved only if the gateway had surveyed it, and a gateway
can afford ten surveys a second. Each client cost the gateway 84 kB, mostly in goroutines and their buffers.

## What was built

| Part | Design | Turned down |
| --- | --- | --- |
| Spare links (`upstream/spares.go`) | Up to four connections to each member of a shard in use wait at the port, with their handshakes done. They have been granted nothing, so they outlast a promotion. | One for each session. 32 gateways would then hold more connections at a standby than its port takes. |
| Waiting logins | A port holds a gateway's login for 4 s and not 1 s, and for 200 ms if it has yet to hear that it leads. A shard's clients may wait in the places that its own sessions have just left. | Dropping the limit of a quarter. One shard's outage could then shut the others out. |
| Marks (`gateway/marks.go`) | They are read once for each login and state of the catalogs. | Once for each database, or at the first survey. See below. |
| Lanes (`gateway/lane.go`) | A login's pooled sessions and their links are lines of one `proxy.Board`, under one lock and on one event loop. An idle session has no goroutine and no buffer. | A pump for each session, with a link lent to it. Taking a link from an idle session would need two pumps' locks, and nothing would read a free link. |

None of the designs that were turned down was built, so those are arguments and not measurements. MySQL's gateway shares the queue, and keeps no
spares: its clients' TLS goes through to the replica, so it has no handshake of its own to make early.

A spare that a firewall had forgotten held its login for the whole 5 s of an attempt. It is now given up after a second in which the kernel got no acknowledgement.
Warm links took the places of clients: with startup options of its own, each client cost five descriptors. They may now take a quarter in all. A model that had not written the code found both by reading it.

## A request waits for the port's word

The protocol lets a request follow its attachment at once. The gateway still waits for the port's answer, which costs a round trip. If the
link is lost before that, nothing has been sent, so the session simply goes on. Otherwise each request that met a dying or silent primary, or
the end of a planned move, would have an unknown outcome and close its client.

A session stays attached between transactions until another needs its link, so a busy one pays this once. After a second of idleness it is attached anew.

A port takes asides on a gateway's word, so the gateway ends any client that sends one itself, during its login too.

## Why shared marks are exact

Marks that are merely older than a login look safe, since any change since then makes them differ. That was the first guess, and it is wrong.
A default or a function can come before the login and go after it, and the old marks then match again.

So the port draws a new stamp at each commit that invalidates any catalog, and at each promotion. Marks are shared only under an equal stamp.

- A commit may show before the log has it. The stamp is taken after the login's answer has passed the commit gate, which waits for such commits.
- A commit may be in the log before it shows. The stamp has the newest transaction's ID, and marks are shared only if every transaction up to that had ended when they were read.

A long transaction from before the last change therefore makes each login read its own marks, as all did before.

## Measurements

All are from `cases/slow/many-connections`, on four cores of a machine that had a load of 50 to 240 from other work. The primary had one core, and the gateway
shared one with the standbys. The case is made for eight quiet ones, so these show little more than the order of things. No acknowledged write was lost in any.

| Run | Steal | First write, s | All served, s | Gateway, kB for each client |
| --- | --- | --- | --- | --- |
| 10,000 pooled clients, 200 writes a second | 0%; 6% | 0.79; 0.84 | no write took 1 s; 0.93 | 8; 9 |
| the same at 1,000 a second, while each attachment still ran three catalog queries | 10% | 3.4 | 5.1 | 9 |
| 2,000 clients with no pool | 0%; 1%; 12% | 1.6; 2.8; 10.2 | 15.6; 16.4; 43.9 | 62; 58; 66 |
| plain servers, beside the first and the last of those | 0%; 1% | 2.3; 3.7 | 6.8; 9.9 | |

No pooled client lost its connection in the first row's runs. In the last run with no pool, the shard was overloaded before the kill. That run is also the only one
in which surveys waited for a storm of logins to end, and its cause was not traced.
A later run with that pause took 23.3 s at no steal, and `de423988` took 42.6 s just after it, at 5%. The pause is therefore not enough to give 44 s.

A lane first opened up to 32 links as soon as sessions waited. After a failover, their handshakes and the pool's new backends slowed the very backlog that they were for.
It now adds links only while its queue does not shrink. With 500 clients, the first write took 0.98 and 0.94 s before that change, and 0.72, 0.74 and 0.81 s after it,
in turn. One earlier run without it took 0.59 s, so the gain is within the noise. The rule then became "by a quarter", which was not timed.

In `failover-ends-idle-sessions-of-a-busy-gateway`, none of 54 idle sessions ends with a pool, and 47 of 49 end without. A budget of 30 surveys a second would pass that case, and
would only move the limit. The gains of the spare links and of the shared marks were not measured by themselves.

[A later entry](what-a-pool-costs.md) has newer figures, from a case whose clients no longer pause by themselves.

## What stands in the way

- **300 ms for pooled clients.** In one traced failover the promotion ended 135 ms after the kill. The port's first attachment took 35 ms more, the second 15 ms, and the first answer 35 ms.
  The first attachment only tries the link, and could be the session's own. A promotion also drops the logins that wait at its port, and with them the spares that they had taken.
- **Plain's speed with no pool.** While clients logged in, the guard took 23% of the primary's core, and surveys were prominent in the rest. After the kill, handshakes took a twelfth of the cores.
- **50,000 clients at one gateway** were not tried, since the machine allows a process 20,000 descriptors.
