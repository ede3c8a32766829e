// Package transfer moves the log and whole copies between replicas, in pieces that fit the link.
//
// The asker sets the size of each answer by how long the last one took, so every answer comes in time and shows progress.
// Anything larger, such as one long entry, goes in parts, and a lost connection costs only the part that was under way.
// If the engine is an engine.Spooler, neither end holds more of a long entry than those parts.
//
// [Sender] and [Copies] are the giving end, of the log and of whole copies. [Receiver] is the taking end of both.
// None of them decides who may be given what, or puts anything into a replica's data.
package transfer
