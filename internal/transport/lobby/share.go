package lobby

import "math"

// A process shares out the files that it may open, so that no crowd leaves it without
// any for its data and its peers. Each kind of connection gets one part in so many.
const (
	sessionsShare  = 2
	strangersShare = 4
	visitorsShare  = 8
)

// Sessions returns limit, or fewer if a database port can't afford that many sessions of so many files each.
func Sessions(limit, filesEach int) int { return share(limit, sessionsShare*filesEach) }

// Visitors returns a Lobby for connections that have authenticated, but whose
// owners can be many, and lose nothing by having to dial again.
func Visitors(limit int) *Lobby { return newIn(visitors, limit) }

// GatewayFiles is how many descriptors a gateway's sessions may have. It has no data, so they get all that its strangers and spares don't.
func GatewayFiles() int {
	all := allFiles()
	return all - all/strangersShare - all/visitorsShare
}

// Spares returns limit, or fewer if the process can't afford to keep that many connections which it may never use.
func Spares(limit int) int { return share(limit, visitorsShare) }

func allFiles() int { return share(math.MaxInt32, 1) }

func share(limit, parts int) int { return int(min(uint64(limit), maxFiles()/uint64(parts))) }
