// Package arrival judges a database port by what becomes of its new clients, for any engine.
//
// A busy replica can pass every test of its own: its log commits, its port accepts connections, and each of a login's queues moves.
// Its new clients may still time out. So a port times each [Client] from its arrival in the kernel's queue until it is let in, and a
// [Meter] turns those times into a [Verdict]. All the time counts except what a client can draw out, so no step can be left off a list.
//
// A verdict only changes reports. Nothing is repaired or moved for it, since the clients would follow their primary.
package arrival
