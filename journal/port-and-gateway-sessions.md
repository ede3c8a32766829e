# One pump, and a policy each for the port and the gateway

One session type of 30 fields played both parts, and told them apart by a missing replica. The gateway passed it a function that held nothing, and the port's own was first called with a context that had ended, to mean "don't wait".

Once [polls were refused](bugs/polled-changes-are-swallowed.md), the two had little in common but moving bytes. So `internal/transport/proxy` has the event loops, the sockets and the rule that a side is read only once the other has taken what came before. It knows no protocol, so another engine can use it.
Package `front` has two policies for it: the port's holds answers until the replica's gate releases them, and the gateway's only ends a session at a good moment.

The holding of answers stayed in the port's policy, though another engine will want it too. What an answer needs depends on the protocol's messages, and a second user should decide the shape.

The gate has `TryRelease` and `AwaitRelease`. Behind them is still one list of waits, which `TryRelease` runs with a context that has ended. Two lists would be two places to forget a wait in.

The loops' spinning and scheduling are as [measured before](postgres-relay.md#lanes), where a loop is called a lane. The port now also walks each answer's message headers once more, to find errors that it must reword. That was not timed.
