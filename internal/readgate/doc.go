// Package readgate keeps a primary that may have been replaced from answering its clients. It serves any engine that has a port.
//
// A port takes a [Ticket] as each request comes, says what each answer [Need]s, and holds that answer until the gate is [Gate.Clear]
// for it. Every answer needs the lease (lease.go). The lease can't show that the term is still the newest after a pause in which the
// machine's clocks stood still, so most answers also need a confirmation: proof that a write quorum was still in the term at some
// instant after the request came (confirm.go). Either of two things is such proof:
//
//   - A round of questions to the followers, which began after the request came. One round serves every request before it.
//   - The commit of an entry that joined the log after the request came, since a follower acknowledges only in its promised term.
//     So a write that changes something needs no round.
//
// Under a group's `reads: lease` a read needs no confirmation. docs/protocol.md has the argument, under "Reads on the primary".
//
// The gate knows nothing of what a database may show too early. An engine holds answers for that by itself.
//
// # Locks
//
// An engine may call Observe, and any method that does not wait, under its own lock. The gate calls nothing under its own.
package readgate
