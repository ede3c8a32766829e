// Package leader is a primary's side of replication, for one term.
//
// Followers fetch the log, and each fetch acknowledges what came before it. An entry is committed once it is on the primary's
// disk and on those of k eligible followers (docs/protocol.md, rule 4), and only then may the engine tell a client of it.
// A read is confirmed in the same way, by a round number that a write quorum sends back.
//
//   - leader.go has the commit index and the confirmation of reads, fetch.go takes the followers' acknowledgements, and
//     answer.go gives them the log. These decide what is safe.
//   - pipeline.go lets a follower have several fetches under way.
//   - sites.go has the followers at a far site share one stream.
//   - termcheck.go confirms the term without waiting behind the log.
//   - followers.go tracks who is in touch, and exclusion.go stops counting those that are away.
//   - spares.go decides how soon each follower is fed, and meter.go, loss.go and hush.go measure how commits are going.
package leader
