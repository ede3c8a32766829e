package wire

import (
	"bytes"
	"slices"
)

// roleMark comes between the server's version and the role. Drivers take any suffix there, and may refuse a greeting
// whose reserved bytes are in use.
const roleMark = "-cellmend-"

// Role is what a replica's port is to a session, such as s0001-primary. The port ends the session when that changes.
type Role string

// RoleIn returns that of a shard's primary, or of its followers.
func RoleIn(shard string, follower bool) Role {
	if follower {
		return Role(shard + "-follower")
	}
	return Role(shard + "-primary")
}

// As returns the greeting with a role after the server's version.
func (g Greeting) As(role Role) Greeting {
	return slices.Insert(g, bytes.IndexByte(g, 0), []byte(roleMark+role)...)
}

// CutRole undoes As. The role is empty if the message states none.
func CutRole(message []byte) ([]byte, Role) {
	version, _, _ := bytes.Cut(message, []byte{0})
	own, role, _ := bytes.Cut(version, []byte(roleMark))
	return slices.Concat(own, message[len(version):]), Role(role)
}
