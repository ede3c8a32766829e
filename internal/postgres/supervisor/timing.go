package supervisor

import (
	"time"

	"cellmend/internal/child"
)

// The durations by which a server is judged. It is on this machine, so none depends on the network.
const (
	ProbeEvery = 100 * time.Millisecond
	// Each probe of a server that is not up costs it a fork, so they are frequent only for the time of a usual start.
	startingEvery, usualStart = ProbeEvery / 5, 2 * ProbeEvery
	// While WAL passes through the server with no delay, and nothing has happened to it, it gets only a glance every glanceEvery, or every
	// unusedGlanceEvery if it is a standby with no client. It is probed if that leaves any doubt, and at least every calmProbeEvery.
	glanceEvery, unusedGlanceEvery, calmProbeEvery = 5 * ProbeEvery, 10 * ProbeEvery, 20 * ProbeEvery
	// After the server logs a change, the waits between probes begin at soonest, and double.
	soonest = time.Millisecond
	// Each ping costs the server a fork, and each try at a login a whole session. So each is made only while there is doubt.
	pingEvery, tryEvery = 5 * ProbeEvery, 20 * ProbeEvery
	// ProbeTimeout is that of any server.
	ProbeTimeout = child.ProbeTimeout
	// slowAfter is how long a stage may stand still before the server is asked why.
	slowAfter = 5 * ProbeEvery
	// A stage is stuck once it has claimed for IdleLimit to be waiting for WAL that it has been
	// given. One that says anything else may be waiting for its disk, or for a reader's query.
	IdleLimit = 2*ProbeTimeout - slowAfter
	// CommitLimit is how long a primary's commits may wait for the server itself.
	CommitLimit = 2 * ProbeTimeout
	// receiverLimit is how long a WAL receiver may stand still, whatever it says.
	receiverLimit = 8 * ProbeTimeout
	// recoveryLimit is how long a server that does not answer yet may sleep within one segment, unless it lacks WAL.
	recoveryLimit = 8 * ProbeTimeout
	// starvedAfter is how long a diverged server gets to answer once it has asked
	// for WAL. If it is idle after that, it must be waiting for some that was cut.
	starvedAfter = 8 * ProbeTimeout
	// closedAfter is how long a server gets to answer once it has all the WAL that it needs.
	closedAfter = 2 * ProbeTimeout
	// steadyAfter is how long a server must answer for its start to count as a success.
	steadyAfter = 4 * ProbeTimeout
)
