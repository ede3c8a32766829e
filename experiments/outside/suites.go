package main

import (
	"cmp"
	"context"
	"fmt"
	"time"
)

type phase struct {
	name string
	run  func(*fleet, context.Context) error
}

// suite is one lab's size, what is done to it, and the claims that this must test.
type suite struct {
	cells, replicas string
	phases          []phase
	claims          []claim
	// shards and pause are the number of shards and each client's pause, if not the usual.
	shards int
	pause  time.Duration
	// onDisk keeps the lab on a real disk, and expects direct writes there.
	onDisk bool
	// processors, if set, is how many the lab is given.
	processors int
	// calm leaves out the load's draws and cancelled commits, either of which makes a PostgreSQL port hold others' answers.
	calm bool
	// mixed starts the lab on an earlier build.
	mixed bool
	// prepare, if there is one, runs before the load starts.
	prepare func(*fleet, context.Context) error
}

const suiteNames = "promises, operator, waivers, writes, reports, locks, fence, sync, announce, parts, sick, exposed, standing, upkeep, mixed or laggard; " +
	"on simdb also ticks or longticks; " +
	"on postgres also sequences, port, admin, stuck, promotions, slots, rules, archive, arrears, epochs, gateway, standbys, consumers or subscriptions"

func suiteFor(o options) (s suite, err error) {
	switch o.suite {
	case "promises":
		s = promisesSuite()
	case "operator":
		s = operatorSuite()
	case "waivers":
		s = waiversSuite("5", "15")
	case "writes":
		s = writesSuite(o.engine == "postgres")
	case "reports":
		s = reportsSuite()
	case "locks":
		s = locksSuite()
	case "fence", "sync", "announce":
		s = keptSuite(map[string]string{"fence": "FenceRequest", "sync": "SyncRequest", "announce": "MendRequest"}[o.suite])
	case "parts":
		s = suiteOf([]claim{largeWhole}, phase{"replicas die while large entries are on their way", (*fleet).cutTransfers})
	case "sick":
		s = sickSuite()
	case "exposed":
		s = exposedSuite()
	case "standing":
		s = standingSuite()
	case "upkeep":
		s = upkeepSuite(o.engine == "postgres")
	case "ticks", "longticks":
		if o.engine != "simdb" {
			return s, fmt.Errorf("the suite %s needs -engine simdb", o.suite)
		}
		s = map[string]suite{"ticks": ticksSuite(16, shortTick), "longticks": ticksSuite(30, longTick)}[o.suite]
	case "mixed":
		s = mixedSuite(
			phase{"cell a is upgraded", upgradeCells("a")}, phase{"terms change", (*fleet).changeTerms},
			phase{"cell b is upgraded", upgradeCells("a", "b")}, phase{"terms change", (*fleet).changeTerms},
			phase{"cell c is upgraded", upgradeCells("a", "b", "c")})
	case "laggard":
		s = mixedSuite(
			phase{"cell a is upgraded", upgradeCells("a")}, phase{"cell b is upgraded", upgradeCells("a", "b")},
			phase{"cell c's replicas miss a term change that keeps the primary", (*fleet).missTerms})
	case "sequences", "port", "admin", "stuck", "promotions", "slots", "rules", "archive", "arrears", "epochs", "gateway", "standbys", "consumers", "subscriptions":
		if o.engine != "postgres" {
			return s, fmt.Errorf("the suite %s needs -engine postgres", o.suite)
		}
		s = map[string]suite{
			"sequences": sequencesSuite(), "port": portSuite(), "admin": adminSuite(),
			"stuck": stuckSuite(), "promotions": promotionsSuite(), "slots": slotsSuite(),
			"rules": suiteOf([]claim{rulesKept},
				phase{"standbys restart with much to replay before a rule", (*fleet).replayRules},
				phase{"terms change just after a client is refused", (*fleet).refuseGuests}),
			"epochs": epochsSuite(), "gateway": gatewaySuite(),
			"standbys": standbysSuite(), "consumers": consumersSuite(), "subscriptions": subscriptionsSuite(),
			"arrears": suiteOf([]claim{archiveWhole}, phase{"a new primary owes segments to an archive that often fails", (*fleet).inheritArrears}),
			"archive": suiteOf([]claim{archiveWhole}, phase{"backups are restored after many terms", (*fleet).restoreArchives}),
		}[o.suite]
	default:
		return s, fmt.Errorf("there is no suite %q: give %s", o.suite, suiteNames)
	}
	if s.mixed && o.from == "" {
		return s, fmt.Errorf("the suite %s needs -from", o.suite)
	}
	s.shards, s.pause = cmp.Or(s.shards, usualShards), cmp.Or(s.pause, pace)
	s.claims = append(s.claims, tokensRise, neverOlder, underLock, notLost, notRefused, notTwice,
		notStale, notUndone, localCommitted, oneOrder, copiesAgree, recovers, failsOver)
	if o.engine != "postgres" {
		s.claims = append(s.claims, infoTermsRise, primariesRise, inOrder, readsInOrder)
	} else if !s.calm {
		s.claims = append(s.claims, valuesOnce)
	}
	return s, nil
}

func promisesSuite() suite {
	return suite{cells: "3", replicas: "9", phases: []phase{
		{"images of the disks", (*fleet).imageDisks},
		{"followers break while the global store is frozen", (*fleet).breakFollowers},
		{"a primary dies while the global store is killed", (*fleet).primaryInOutage},
		{"primaries break", (*fleet).breakPrimaries},
		{"a primary's cell is cut off", func(f *fleet, ctx context.Context) error { return f.cutCell(ctx, "") }},
		{"a primary's cell can hear, and not be heard", func(f *fleet, ctx context.Context) error { return f.cutCell(ctx, " --one-way") }},
		{"a repair arrives after a failover", (*fleet).lateRepair},
		{"a hold, a shard that must stay down, and one that loses all power", (*fleet).threeCases},
		{"the only follower with every write goes back to an old disk", (*fleet).oldDisk},
		{"random faults overlap", (*fleet).chaos},
		{"a host is gone while the global store is killed", (*fleet).hostGone},
		{"the global store's revisions are read", (*fleet).judgeStore},
		{"the global store goes back to a backup", (*fleet).restoreStore},
	}, claims: []claim{repaired, lateRefused, noTermInOutage, onePrimary, keepsServing, staysDown, holdHolds}}
}

// operatorSuite has two cohorts of four, and one of three, which a waiver leaves too small.
func operatorSuite() suite {
	s := waiversSuite("4", "11")
	s.phases = append([]phase{
		{"certificates are revoked", (*fleet).revoke},
		{"held shards lose their primaries", (*fleet).holdShards},
		{"holds are given, and agents restarted, with the global store killed", (*fleet).holdInOutage},
		{"a cell is drained", (*fleet).drainCell},
		{"a drained host is switched off", (*fleet).drainHost},
	}, s.phases...)
	s.claims = append(s.claims, revokedRefused, revokedClosed, holdStopsFailover, holdLasts, needsGlobal, drainMoves, drainRefused, drainKeeps)
	return s
}

func waiversSuite(cells, replicas string) suite {
	return suite{cells: cells, replicas: replicas, phases: []phase{
		{"data loss is accepted, and a survivor has every write", (*fleet).waiveNothing},
		{"data loss is accepted, and no survivor has the last writes", (*fleet).waiveTail},
		{"the global store's revisions are read", (*fleet).judgeStore},
	}, claims: []claim{waiverNeeded, waiverLosesTail}}
}

func writesSuite(postgres bool) suite {
	s := suite{cells: "3", replicas: "9", claims: []claim{repaired, onePrimary}}
	if postgres {
		s.phases, s.claims = []phase{{"commits stop waiting for their quorum", (*fleet).abandonCommits}}, append(s.claims, abandonedHidden)
	}
	s.phases = append(s.phases,
		phase{"images of the disks", (*fleet).imageDisks},
		phase{"primaries die under writers that never pause", busily((*fleet).endPrimaries)},
		phase{"followers break under them while the global store is frozen", busily((*fleet).breakFollowers)},
		phase{"the global store's revisions are read", (*fleet).judgeStore})
	return s
}

func sequencesSuite() suite {
	return suite{cells: "3", replicas: "9", calm: true, phases: []phase{
		{"values are drawn from records that no standby gets", (*fleet).loseRecords},
		{"those records lie beside bulk loads", (*fleet).loseBesideLoads},
		{"they fill sessions' caches", (*fleet).loseCached},
		{"the alerts are read", (*fleet).expectNoAlert},
		{"the global store's revisions are read", (*fleet).judgeStore},
	}, claims: []claim{heardOnce, buffersRead}}
}

func portSuite() suite {
	return suite{cells: "3", replicas: "9", calm: true, phases: []phase{
		{"keywords in pg_hba.conf are quoted", (*fleet).quoteKeywords},
		{"sessions stop reading, beside draws and transfers", crowded(false, (*fleet).stallReaders)},
		{"primaries die under draws and transfers", crowded(true, (*fleet).endPrimaries)},
		{"random faults overlap under them", crowded(true, (*fleet).chaos)},
		{"the global store's revisions are read", (*fleet).judgeStore},
	}, claims: []claim{heardOnce, resultsWhole, copyOutWhole, copyInWhole, pipelinesWhole, cutClean, othersGoOn, quotesRefuse}}
}

func adminSuite() suite {
	return suite{cells: "3", replicas: "9", calm: true, prepare: (*fleet).becomeApp, phases: []phase{
		{"clients ask for the guard's role", (*fleet).tryGuardRole},
		{"limits are raised on one replica", (*fleet).raiseLimits},
		{"primaries die while a standby has a backlog", (*fleet).backlogs},
		{"other roles and a database's defaults are changed", (*fleet).changeRoles},
		{"the guard's role is altered", (*fleet).alterGuard},
		{"the guard's role is renamed, or is no longer a superuser", (*fleet).lockOutGuard},
		{"a new role postgres is made for the lab", (*fleet).readmitLab},
		{"images of the disks", (*fleet).imageDisks},
		{"followers break while the global store is frozen", (*fleet).breakFollowers},
		{"the global store's revisions are read", (*fleet).judgeStore},
	}, claims: []claim{guardRefused, limitsTaken, backlogPassed, guardGetsIn, guardRestored, guardReadmitted, repaired, onePrimary}}
}

func stuckSuite() suite {
	return suite{cells: "3", replicas: "9", calm: true, phases: []phase{
		{"replay waits for queries", (*fleet).waitForQueries},
		{"standbys stick while the global store is frozen", (*fleet).restartStuck},
		{"images of the disks", (*fleet).imageDisks},
		{"primaries break", (*fleet).breakPrimaries},
		{"the global store's revisions are read", (*fleet).judgeStore},
	}, claims: []claim{queryWaited, stuckRestarted, stuckCopied, repaired, onePrimary}}
}

func promotionsSuite() suite {
	return suite{cells: "3", replicas: "9", calm: true, phases: []phase{
		{"primaries die while a standby stands still", (*fleet).passOverStuck},
		{"primaries die while both standbys are stuck", (*fleet).promoteStuck},
		{"the global store's revisions are read", (*fleet).judgeStore},
	}, claims: []claim{stuckPassed, stuckGivenUp}}
}

func slotsSuite() suite {
	return suite{cells: "3", replicas: "9", calm: true, phases: []phase{
		{"the counters are published", (*fleet).publish},
		{"term changes keep the primary", subscribed((*fleet).keepPrimary)},
		{"the primary moves away and back", subscribed(leadAgain(false))},
		{"it leads again after a vacuum of the catalog", subscribed(leadAgain(true))},
		{"it leads again after losing commits", subscribed((*fleet).loseTail)},
		{"a subscriber copies the guard's name", (*fleet).copyName},
		{"the global store's revisions are read", (*fleet).judgeStore},
	}, claims: []claim{noneSkipped, slotKept, slotFollows, slotGone, nameRandom, nameAlerted, abandonedHidden}}
}

func reportsSuite() suite {
	return suite{cells: "3", replicas: "9", calm: true, phases: []phase{
		{"reseeds fail", (*fleet).failReseeds},
		{"stuck faults come back while the global store is frozen", (*fleet).ageFaults},
		{"images of the disks", (*fleet).imageDisks},
		{"primaries break", (*fleet).breakPrimaries},
		{"the global store's revisions are read", (*fleet).judgeStore},
	}, claims: []claim{reseedRecorded, ageKept, ageEnds, backoffEnds, repaired, onePrimary}}
}

// suiteOf runs some phases on three cohorts of three, and then fails each over and judges the global store.
func suiteOf(claims []claim, phases ...phase) suite {
	return suite{cells: "3", replicas: "9", claims: claims, phases: append(phases, phase{"primaries die", (*fleet).outliveAll}, phase{"the global store's revisions are read", (*fleet).judgeStore})}
}

func mixedSuite(phases ...phase) suite {
	s := suiteOf([]claim{buildsMix}, phases...)
	s.mixed = true
	return s
}

func locksSuite() suite {
	return suiteOf([]claim{repaired, lockSeized, hungRestarted, mendedInPlace, sessionsKept, noTermInOutage, onePrimary},
		phase{"primaries get wrong settings while the global store is killed", (*fleet).mendPrimaries},
		phase{"agents freeze while they hold replicas' locks", (*fleet).seizeReplicaLocks},
		phase{"agents freeze at each step of a failover", (*fleet).seizeShardLocks},
		phase{"members that a failover needs hang", (*fleet).hangMembers})
}

func keptSuite(step string) suite {
	return suiteOf([]claim{sessionsKept, keptHeldUp, keptResumes},
		phase{"followers are replaced", (*fleet).replaceFollowers},
		phase{"their term changes are interrupted at " + step, interruptKept(step)})
}

func sickSuite() suite {
	return suiteOf([]claim{sickMoved, lostReplaced, portKept},
		phase{"primaries fall sick", (*fleet).sickenPrimaries},
		phase{"replicas lose their tokens, or keep failing", (*fleet).loseReplicas},
		phase{"hosts come back empty", (*fleet).emptyHosts})
}

func exposedSuite() suite {
	s := suiteOf([]claim{exposureEnds, sessionsKept, waiverNeeded})
	// A restored store has lost its revisions, so these come after those are read.
	s.phases = append(s.phases,
		phase{"the global store is restored, and a cell is cut off", (*fleet).renewTerms},
		phase{"it is restored while a cell's store is dead", (*fleet).waiveCell})
	return s
}

func epochsSuite() suite {
	s := suiteOf([]claim{archiveWhole})
	s.phases = append(s.phases, phase{"backups are restored after the global store has been", (*fleet).archiveAcrossEpochs})
	return s
}

func gatewaySuite() suite {
	s := suiteOf([]claim{gatewayRoutes},
		phase{"terms change behind a gateway", throughGateway((*fleet).changeTerms)},
		phase{"random faults overlap behind it", throughGateway((*fleet).chaos)})
	s.prepare = (*fleet).addGateway
	return s
}

// runPhases waits after each phase until the fleet is whole.
func (f *fleet) runPhases(ctx context.Context, phases []phase) error {
	for _, p := range phases {
		f.notef("%s", p.name)
		if err := p.run(f, ctx); err != nil {
			return fmt.Errorf("%s: %w", p.name, err)
		}
		if err := f.recoverAll(ctx, p.name); err != nil {
			return fmt.Errorf("after %s: %w", p.name, err)
		}
	}
	return nil
}
