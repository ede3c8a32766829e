package console

import (
	"time"

	"cellmend/internal/timing"
)

// longestRoundTrip is the most that the network may take between two cells.
func longestRoundTrip() time.Duration { return timing.Default().RoundTrip }

// peerTimeout allows for a new connection, and lets a late answer serve the next report.
func peerTimeout() time.Duration { return timing.Default().FirstAnswer() }

// answerTimeout rides out a process's short pause, so that a load balancer does not flap.
func answerTimeout() time.Duration { return timing.Default().Answer() }

// sightingLife is how long a replica's answer stands for its present state. A
// sound replica answers its watcher twice in that time.
func sightingLife() time.Duration { return 2 * timing.Default().Watch() }

const (
	// patience is how long an agent, or its cell's store, may work on its part of a report.
	patience = 200 * time.Millisecond
	// patienceForLate keeps an agent that is frozen or cut off from slowing every report.
	patienceForLate = 50 * time.Millisecond
	// Work on the whole fleet is not done again for restFactor times as long as it took, or for longestRest.
	restFactor, longestRest = 10, time.Second
	// membersLife is how long the answers of a store's members serve other reports.
	membersLife = time.Second
	// membersTimeout outlasts a question to a member that is silent.
	membersTimeout = 3 * time.Second

	// An agent that has only just started waits for its stores: for greetingDelay before it
	// answers a greeting, so that commands choose another, and for startDelay before it refuses one.
	greetingDelay, startDelay = 400 * time.Millisecond, 4 * time.Second

	// greetInterval is how often an agent greets the others.
	greetInterval = 2 * time.Second
	// outageInterval is how often it looks for shards that take no writes.
	outageInterval = 2 * time.Second
	// touchInterval is how often it asks for their digests unprompted. Until it has
	// heard from them all it asks sooner, from firstTouch and doubling.
	touchInterval, firstTouch = 15 * time.Second, 250 * time.Millisecond
)
