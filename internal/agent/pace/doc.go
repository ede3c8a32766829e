// Package pace keeps an agent from starting more than its own and its cell's processors can finish.
//
// [Delay] times the cell's answers, and says how much longer everything takes for want of processors. A [Window] bounds the
// questions that are open. An [Admission] does so for one kind of repair, and grows or shrinks as those complete. A worker
// holds its place there as a [Permit].
//
// It knows nothing of shards or faults. Everything in it needs the scheduler's turn.
package pace
