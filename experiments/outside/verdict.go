package main

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
)

// claim is something that the documentation says.
type claim string

const (
	repaired          claim = "P1 a follower is repaired within 30 s while the global store is down"
	tokensRise        claim = "P2 no replica or host takes a lower token, or an equal one from another holder"
	infoTermsRise     claim = "P2 the term in INFO never falls"
	neverOlder        claim = "P3 no replica is pointed at an older primary"
	primariesRise     claim = "P3 the source in INFO never goes back to an older primary"
	lateRefused       claim = "P3 a repair that arrives after a failover is refused"
	underLock         claim = "P4 each record is committed under its term's lock, and terms only rise"
	noTermInOutage    claim = "P4 no new term appears while the global store is down"
	onePrimary        claim = "P4 no other replica takes over while the global store is down"
	notLost           claim = "P5 no acknowledged write is lost, on any replica"
	notRefused        claim = "P5 no refused write is applied"
	notTwice          claim = "P5 no increment is applied twice"
	notStale          claim = "no read or increment misses what a client had been told before it began (0.95 s before, for a PostgreSQL read)"
	notUndone         claim = "no write that a client saw is later undone"
	localCommitted    claim = "a follower shows only committed writes"
	oneOrder          claim = "all answers agree on one order of the writes"
	inOrder           claim = "a pipeline's writes take effect in the order sent"
	copiesAgree       claim = "a shard's replicas end with the same data"
	recovers          claim = "the shard takes writes, and every replica has them, within 30 s of a fault's end"
	failsOver         claim = "a failed or cut-off primary is replaced while the fault lasts"
	keepsServing      claim = "healthy shards take writes while stores are down"
	staysDown         claim = "a shard stays down when no safe failover exists"
	holdHolds         claim = "a held replica is not repaired until its release"
	readsInOrder      claim = "a pipeline's read shows the writes sent before it, and none sent after"
	holdStopsFailover claim = "a held shard is not failed over, except by an operator"
	holdLasts         claim = "a hold outlasts the agents and the global store, and ends when released or due"
	drainMoves        claim = "a drained place has no primary when the command returns, nor after later failovers"
	drainRefused      claim = "a drain that would leave a shard no write quorum is refused"
	drainKeeps        claim = "a drained host's replicas are not replaced while it is down"
	needsGlobal       claim = "P4 an operator's term change is refused while the global store is down"
	waiverNeeded      claim = "a plain failover is refused when it could lose a write"
	waiverLosesTail   claim = "accepting data loss loses only a tail that no surviving replica had"
	revokedRefused    claim = "a revoked certificate is refused at once, and its successor is not"
	revokedClosed     claim = "a revoked certificate's connections close within 5 s, and others stay"
	valuesOnce        claim = "a value that a statement naming nextval returned is never given out again"
	abandonedHidden   claim = "a commit that stopped waiting for its quorum is neither reported nor shown"
	heardOnce         claim = "a sequence's value that a client heard is never given out again, however it was drawn"
	buffersRead       claim = "no guard raises an alert that it can't read its server's WAL buffers"
	resultsWhole      claim = "a large result comes whole and in order"
	copyOutWhole      claim = "COPY TO comes whole and in order"
	copyInWhole       claim = "COPY FROM arrives whole and in order"
	pipelinesWhole    claim = "a pipeline's rows, errors and syncs come whole and in order"
	cutClean          claim = "a transfer that a fault cuts short is right as far as it came, and ends in an error"
	othersGoOn        claim = "sessions that stop reading hold up no others, and lose nothing"
	quotesRefuse      claim = "a keyword or +role in quotes or an @file refuses whom its pg_hba.conf line might match, and no others"
	guardGetsIn       claim = "changes to other roles, and to a database's defaults, do not lock the guard out"
	guardRestored     claim = "a change to the guard's password or login is put right within 1 s, and the shard can fail over"
	guardReadmitted   claim = "a renamed or demoted guard's role raises an alert, and the next promotion puts it right"
	guardRefused      claim = "the port refuses the role cellmend_guard whatever its password, and no other role in that way"
	limitsTaken       claim = "a standby takes on its primary's limits with no copy, and the shard can fail over"
	backlogPassed     claim = "a standby with over 64 MiB to replay is not promoted over one with less"
	queryWaited       claim = "replay that waits for a query is not restarted, and shows as lagging"
	stuckPassed       claim = "a standby whose replay stands still is not promoted over one that is further on"
	stuckGivenUp      claim = "a promotion does not wait for stuck replay"
	stuckRestarted    claim = "a standby whose replay or WAL receiver is stuck is started again within 8 s"
	stuckCopied       claim = "a standby whose replay sticks after each of three starts is copied"
	noneSkipped       claim = "a subscriber gets every change, or an error"
	slotKept          claim = "a logical slot outlasts a term change that keeps the primary"
	slotFollows       claim = "a logical slot follows the primary wherever it moves"
	slotGone          claim = "a former primary keeps no slot, and has no alert"
	nameRandom        claim = "the synchronous standby's name is new at each start, and no subscriber has it by accident"
	nameAlerted       claim = "a stream under the guard's name raises an alert"
	reseedRecorded    claim = "the history has each reseed's outcome, and the replica's error"
	ageKept           claim = "a follower's fault keeps its age and attempts until the replica has been healthy"
	ageEnds           claim = "it then ends, and the next fault has an age of its own"
	backoffEnds       claim = "a stuck replica's back-off ends as soon as it works"
	lockSeized        claim = "P2 a shard fails over while the agents that held its lock are frozen"
	hungRestarted     claim = "a hung member that a failover needs is restarted, from any cell"
	mendedInPlace     claim = "P1 a primary's wrong setting is put right while the global store is down"
	sessionsKept      claim = "a repair or term change that keeps the primary ends none of its sessions"
	keptHeldUp        claim = "a term change that keeps the primary was held up, with its clients waiting"
	keptResumes       claim = "a replacement ends, whatever interrupts its term change"
	largeWhole        claim = "P5 a large write is whole on every replica, or unacknowledged and on none"
	sickMoved         claim = "a primary that is slow, hung in part or closed to clients is moved"
	lostReplaced      claim = "P1 a replica that has lost its token or keeps failing is replaced within 30 s"
	portKept          claim = "a database address never passes to another shard"
	exposureEnds      claim = "shards show as exposed until their terms are renewed, and a waiver can name a cell's store"
	rulesKept         claim = "no term change or copy lets in a client that the primary refused"
	archiveWhole      claim = "P5 a base backup and the WAL archive restore every acknowledged write"
	gatewayRoutes     claim = "a gateway leads to the role that is named, and lets in nobody whom the primary refuses"
	ticking           claim = "a caller that waits for each answer of a busy machine gets one in each tick"
	standingRepairs   claim = "a wrong setting or an exit is repaired while the cell's store is down"
	holdBinds         claim = "no agent changes a replica between the return of a hold that reached its cell and the release"
	standbyReads      claim = "a session that was opened on a standby never writes, nor sees a primary"
	staleBounded      claim = "a gateway's reader sees all that was committed --max-staleness before it began"
	slotSafe          claim = "a logical slot is safe once its client has heard that it was made"
	rowsOnce          claim = "a subscribing shard has each of its publisher's rows once, on every replica"
	drainsExclude     claim = "of two drains at once that would stop a shard, one is refused"
	removedStops      claim = "a removed shard takes no write once the command has succeeded"
	buildsMix         claim = "a fleet of two builds changes terms in every way"
)

// verdict counts the tests of each claim, and keeps the failures.
type verdict struct {
	mu       sync.Mutex
	tested   map[claim]int
	failures map[claim][]string
}

func newVerdict() *verdict {
	return &verdict{tested: map[claim]int{}, failures: map[claim][]string{}}
}

func (v *verdict) expect(c claim, held bool, format string, args ...any) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.tested[c]++
	if !held {
		v.failures[c] = append(v.failures[c], fmt.Sprintf(format, args...))
	}
}

func (v *verdict) report(w io.Writer, claims []claim) (err error) {
	const shown = 4
	// A claim that a suite need not test can still break in it.
	for c := range v.failures {
		if !slices.Contains(claims, c) {
			claims = append(claims, c)
		}
	}
	for _, c := range claims {
		word, failures := "held", v.failures[c]
		if len(failures) > 0 {
			word = fmt.Sprintf("BROKEN %d", len(failures))
		} else if v.tested[c] == 0 {
			word = "UNTESTED"
		}
		if word != "held" {
			err = errors.New("not every claim held")
		}
		fmt.Fprintf(w, "%-11s %7d  %s\n", word, v.tested[c], c)
		for _, failure := range failures[:min(shown, len(failures))] {
			fmt.Fprintln(w, "    ", failure)
		}
	}
	return err
}
