package console

import "time"

const (
	// longestRoundTrip is the most that the network may take between two cells.
	longestRoundTrip = 500 * time.Millisecond
	// patience is how long an agent, or its cell's store, may work on its part of a report.
	patience = 200 * time.Millisecond
	// patienceForLate keeps an agent that is frozen or cut off from slowing every report.
	patienceForLate = 50 * time.Millisecond
	// peerTimeout allows for a new connection's round trips, and lets a late answer serve the next report.
	peerTimeout = 4 * longestRoundTrip
	// probeTimeout rides out a replica's short pause, so a load balancer does not flap.
	probeTimeout = time.Second
	// sightingLife is how long a replica's answer stands for its present state. A
	// sound replica answers its watcher twice in that time.
	sightingLife = 4 * time.Second
	// membersLife is the same for the answers of a store's members.
	membersLife = time.Second
	// membersTimeout outlasts a question to a member that is silent.
	membersTimeout = 3 * time.Second

	// greetInterval is how often an agent greets the others.
	greetInterval = 2 * time.Second
	// touchInterval is how often it asks for their digests unprompted. Until it has
	// heard from them all it asks sooner, from firstTouch and doubling.
	touchInterval, firstTouch = 15 * time.Second, 250 * time.Millisecond
)
