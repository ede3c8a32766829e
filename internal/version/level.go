package version

import (
	"cmp"
	"fmt"
)

// A protocol level stands for all that one part may assume of another. Raise
// Level when parts come to rely on something new, and add a line here.
//
//	1  0.1
//	2  0.2
//	3  0.3: a replica reports and carries over what its log does not hold, and an agent asks for that before a move
//	4  0.4: a part states its level, and a primary that has not objected to a move has no cause to by its fence
//	5  0.4: a part knows the authority of clients' certificates in a declaration
//	6  0.4: a new PostgreSQL shard with no declared locale folds the case of all of Unicode
//	7  0.4: a simdb replica takes a proof of the password, and an agent tells clients when all do
//	8  0.4: a part admits a host that has joined, and refuses one that has been retired
const (
	// Level is the protocol level of this build.
	Level = 8
	// Regions is the lowest level that knows regions, and the terms of later eras.
	Regions = 4
	// ClientCertificates is the lowest level that keeps and obeys such an authority.
	ClientCertificates = 5
	// UnicodeLocale is the lowest level that has that default.
	UnicodeLocale = 6
	// PasswordProofs is the lowest level that knows those proofs.
	PasswordProofs = 7
	// Joining is the lowest level that knows of joined and retired hosts.
	Joining = 8
	// MinLevel is the lowest level that this build runs beside.
	MinLevel = 4
)

// Remedy is the changelog's advice for a fleet that has a part below MinLevel.
const Remedy = "upgrade the whole fleet to 0.4 (commit 8501e6a8) first, with its `cellmend roll`"

// Peer is what an agent, a host or a replica says of itself.
type Peer interface {
	GetBuild() string
	GetLevel() uint32
}

// TooOld is the refusal of a peer whose level is below MinLevel.
type TooOld struct {
	// Who names the peer, and Build is its version.
	Who, Build string
}

func (e *TooOld) Error() string {
	return fmt.Sprintf("%s runs %s, and cellmend %s does not run beside that: %s", e.Who, cmp.Or(e.Build, "0.2 or 0.1"), Release, Remedy)
}

// Check returns a *TooOld if a peer's level is below MinLevel.
func Check(who string, peer Peer) error {
	if cmp.Or(peer.GetLevel(), levelOf(peer.GetBuild())) < MinLevel {
		return &TooOld{who, peer.GetBuild()}
	}
	return nil
}

// CheckBuild is Check for a peer of which only the version is known.
func CheckBuild(who, build string) error {
	if levelOf(build) < MinLevel {
		return &TooOld{who, build}
	}
	return nil
}

// levelOf is the level of a peer that states none, as far as its version shows that. Only 0.1 and 0.2 leave their version out anywhere.
func levelOf(build string) uint32 {
	switch build {
	case "", "0.1":
		return 1
	case "0.2":
		return 2
	case "0.3":
		return 3
	}
	return MinLevel
}
