// Package compare finds a follower whose table differs from its primary's after a statement that the binlog has as text.
// It is the second defence, behind package screen, and shares no code with that.
//
// Once such a statement has committed, the primary's [Witness] describes each table that the text may name (mentions.go). In one
// transaction it locks a range of the table's rows, sums them up (table.go), and writes a [Claim] to the binlog. The locks last until
// the commit, so the claim is true at its own place in the log, whatever clients write meanwhile. No commit waits for a claim.
//
// A follower's [Checker] tests a claim when the server has applied all before it, and nothing after. So neither side stores anything:
// a follower that crashes meets the claim again, and a new primary learns from the log which claims are still owed.
package compare
