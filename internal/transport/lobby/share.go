package lobby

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
func Visitors(limit int) *Lobby { return New(share(limit, visitorsShare)) }

func share(limit, parts int) int { return int(min(uint64(limit), maxFiles()/uint64(parts))) }
