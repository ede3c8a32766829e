// Package gateway gives MySQL's clients a fixed address for a shard's primary, or for its followers.
//
// A MySQL server speaks first, and its greeting has the id by which a client cancels a query. So the address itself says where a
// session goes, and the gateway then only passes bytes, with the client's TLS within them. It holds a new client until a replica
// greets it in the role that it asked for. It ends a session once its replica has lost that role, or is a follower
// that has fallen silent. Package upstream does the finding and the watching.
// It decides nothing about access or safety: a stale route costs only time.
package gateway
