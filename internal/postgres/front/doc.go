// Package front speaks PostgreSQL's protocol to clients, at a replica's database port and in a gateway.
//
// Both pass bytes through a [proxy.Pump], each with a policy of its own:
//
//   - A [Front] is a replica's port. The [Replica] decides which sessions begin, and each session's [Gate] decides when an answer
//     may be heard. session.go opens such a session, and portpolicy.go carries it. needs.go says which answers need a
//     confirmation, forecast.go which requests are likely to, and release.go holds those that must wait.
//   - A [Carrier] has a gateway's sessions. It holds nothing back. It only makes sure that a session ends between two transactions
//     if it can, and that the client first gets the answers that have reached the gateway. That is in carrier.go.
//
// In a planned move the port holds new transactions (holding.go), and the gateway takes its sessions to the next primary (moving.go).
// Each wraps the plain policy, and between.go has what they share.
//
// Neither parses SQL. pipeline.go follows a client's messages, framer.go and transaction.go follow a server's, and hints.go finds
// the few phrases of a request that no answer shows.
package front
