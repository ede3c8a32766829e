// Package node runs several guards of one engine in one process, apart from their host.
//
// A guard's cost is mostly that of waking a cold process, so guards that share one cost less. They share a runtime and its timers,
// and no state: each has its own turn, ports, files and server.
//
// A node is a [Serve] that takes orders over a socket beside the witnesses. It decides nothing. Its host says when to [Start] or
// [Kill] a replica, and goes by the same lock as for a replica that is alone. The node lets go of that lock only when nothing is
// left of the run. A [Seat] says which node has a replica, and whether it should be alone next time.
//
// docs/protocol.md has the rule for ending a whole node, and journal/nodes.md the measurements.
package node
