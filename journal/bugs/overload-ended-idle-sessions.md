# An overload ended idle sessions, and freed their locks

An outside check, by a model, overloaded a primary. Up to 43 of 60 idle sessions at a gateway got FATAL 53300 unasked, and lost their advisory locks.

The gateway's survey of an idle session queued at the port like a client's request, and its refusal ended any session that had ever sent `BEGIN`.

The port now knows the gateway's own requests by their first message, and never queues them. The cost is that an overloaded server still runs a gateway's ten surveys a second.

`cases/fixed/overload-ends-idle-lock-holders` shows it.
