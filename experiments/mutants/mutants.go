package main

// mutant is the product with one rule taken out.
type mutant struct {
	name, removes string
	edits         []edit
}

// edit replaces text that occurs exactly once in a file.
type edit struct{ file, old, new string }

const (
	tokenGo    = "internal/shard/token.go"
	quorumGo   = "internal/shard/quorum.go"
	confirmGo  = "internal/guard/confirm/confirm.go"
	cellGo     = "internal/store/cell.go"
	standingGo = "internal/store/standing.go"
	globalGo   = "internal/store/global.go"
)

func mutants() []mutant {
	unsealed := edit{"internal/store/memory.go", "m.commit(func() { m.run(found.sealed().install()) })", "_ = found"}
	lockTest := edit{globalGo, "stillLocked := []Cond{Is(r.key(), r.value)}", "var stillLocked []Cond"}
	return []mutant{
		{"none", "nothing", nil},
		{"seq", "the seq: tokens are ordered by term alone", []edit{
			{tokenGo, `order := CompareTokens(token, held); order < 0 || order == 0 && token.GetHolder() != held.GetHolder()`, `token.GetTerm() < held.GetTerm()`},
		}},
		{"unsynced-fence", "the sync of a token: every save is as light as a failover's record", []edit{
			{"internal/guard/promise/files.go", "!f.mayForget(state)", "f.inData == nil"},
		}},
		{"boot-id", "the boot id in a token", []edit{
			{tokenGo, "if change.GetBootId() != promise.GetBootId() {", "if false {"},
		}},
		{"head-start", "the limit of a lock that was taken beside step 0 to the runs that were known before it", []edit{
			{"internal/repair/headstart.go", " && run.GetBootId() == answer.GetBootId()", ""},
		}},
		{"confirmation", "the confirmation", []edit{
			{confirmGo, "	first := c.poll(record, wanted)\n", "	if record != nil {\nreturn confirmed, nil\n}\nfirst := c.poll(record, wanted)\n"},
		}},
		{"early-follow", "the wait for a mend's token to be durable, beside which the confirmation runs", []edit{
			{"internal/guard/change.go", "	if err = g.promise.Save(); err == nil && (", "	if o.meanwhile != nil {\ng.promise.SaveLater()\n} else {\nerr = g.promise.Save()\n}\nif err == nil && ("},
		}},
		{"assumed-confirmation", "the questions of an early confirmation, where the primary has lately answered", []edit{
			{"internal/guard/confirm/early.go", "	e := new(Early)\n", "e := new(Early)\nif c.Detector.Verdict() == api.Contact_CONTACT_OK {\n" +
				"e.confirmed, e.ended = &Confirmation{gr, asked, asked}, true\nreturn e\n}\n"},
		}},
		{"old-confirmation", "the age limit of a confirmation, which a slow sync beside it can outlast", []edit{
			{"internal/guard/follower/follower.go", "if why == nil && !f.Confirmer.Fresh(confirmed) {", "if false {"},
		}},
		{"standing-lease", "the end of a standing lock with its lease", []edit{
			{cellGo, "return c.link.holds(held) && c.link.reader.fresh()", "return !held.ended"},
		}},
		{"standing-seq", "a standing lock's rising seqs: one serves every repair", []edit{
			{standingGo, "	s.next++\n", ""},
		}},
		{"standing-above", "the test that a standing lock's seq is above the replica's", []edit{
			{standingGo, "seq < s.next && ", ""},
		}},
		{"above-standing", "the test that a replica's lock is above every standing lock", []edit{
			{cellGo, "max(aboveSeq, c.blocks, uint64(", "max(aboveSeq, uint64("},
			{cellGo, "above(blocksKey, above(", "above(\"none\", above("},
			{standingGo, "c.guess(s.above)", "c.guess(max(s.above, c.blocks))"},
		}},
		{"hold-wait", "a hold's wait for the lease of an agent that it missed", []edit{
			{"internal/timing/store.go", "return t.AgentLease() * 9 / 8", "return t.policy.Turn"},
		}},
		{"hold-read", "the reading of the holds at each renewal, which leaves them to the watch", []edit{
			{"internal/store/holdreader.go", "h.side.apply(Event{Pair: p})", "_ = p"},
		}},
		{"earlier-commit", "the need for a commit's entry to be later than the request that it confirms", []edit{
			{quorumGo, "return commit > end", "return commit >= end"},
		}},
		{"lease-left", "a term change's wait for the read lease", []edit{
			{"internal/guard/status.go", "state.Leases || shard.ReadsOnLease", "state.Leases && shard.ReadsOnLease"},
		}},
		{"lease-promise", "the end of a lease from fetches within the followers' promise", []edit{
			{"internal/guard/leader/lease.go", "answered.Add(l.Timing.Lease(", "answered.Add(3 * l.Timing.Lease("},
		}},
		{"pipeline-sent", "the rule that a pipeline's fetch acknowledges only what is on disk, and not all that has been sent", []edit{
			{"internal/guard/leader/answer.go", "	turn := new(", "if h.from.counts {\nh.acknowledge(h.from, p.place.position.Index, h.request)\n}\nturn := new("},
		}},
		{"feeder-term", "the limit of a feeder to the neighbours that follow its own term", []edit{
			{"internal/guard/site/giver.go", "end.Term == term && ", ""},
			{"internal/guard/follower/report.go", " && f.Promise.Record().GetTerm() == term", ""},
		}},
		{"second-round", "the confirmation's second round", []edit{
			{confirmGo, "second := c.poll(record, wanted)", "second := first"},
		}},
		{"unproven", "unproven starts: any disk that looks sound is trusted", []edit{
			{"internal/guard/promise/boot.go", "= last.proven && !k.lost,", "= !k.lost,"},
		}},
		{"cover", "the cover: any k+1 answers do", []edit{
			{quorumGo, "case primary == Proven || doubtful < k:", "case doubtful >= 0:"},
		}},
		{"more-than-k", `the "more than k" fence`, []edit{
			{quorumGo, "if primary == Silent && answered <= k {", "if answered < 0 {"},
		}},
		{"shorter-copy", "the refusal of a shorter copy", []edit{
			{"internal/guard/database/log.go", "!d.Promise.Damaged() && end.Before(own)", "false"},
		}},
		{"recheck", "the recheck", []edit{
			{"internal/repair/recheck.go", `	defer c.watch.lap("recheck")`, "if next != nil {\nreturn synced, nil\n}"},
		}},
		{"lock-test", "the lock test in the commit", []edit{lockTest}},
		{"commit-tests", "the lock test, and the commit's tests of the counter and the old record", []edit{
			{globalGo, "slices.Concat(stillLocked, ranked(counterPrefix+r.name, r.term), ranked(key, r.old))", "stillLocked[:0]"},
		}},
		{"former", "the bar on a former member's return, on which rule 6 relies", []edit{
			{"internal/repair/waiver.go", "withoutFormer(p.Record, asked, p.Registered)", "asked"},
			{"internal/repair/reopened.go", "if len(c.plan.Options) == 0 || ", "if true || "},
		}},
		{"cross-region", "the regions in a write quorum: any other cell counts", []edit{
			{"internal/shard/region.go", "return !SameRegion(policy, primary, follower)", "return primary.GetCell() != follower.GetCell()"},
		}},
		{"stay-in-region", "a failover's preference for the old primary's region", []edit{
			{"internal/repair/region.go", "return !shard.SameRegion(", "return false && !shard.SameRegion("},
		}},
		{"era", "a promotion's new era: it has only the restored store's epoch", []edit{
			{"internal/store/era.go", "era := shard.Era(old.epoch) + 1", "era := shard.Era(old.epoch)\nif l.up() {\nreturn era, nil\n}"},
			{"internal/agent/site.go", "request.GetEra() <= shard.Era(", "request.GetEra() < shard.Era("},
		}},
		{"left-behind", "the refusal of a store that missed an era: it is reopened", []edit{
			{"internal/store/superseded.go", "case l.missedEra(found),", "case"},
		}},
		{"superseded", "the closing of a store that another has superseded", []edit{
			{"internal/store/superseded.go", "return found != nil && found.id != restoredID && ", "return false && "},
		}},
		{"unplaced-epoch", "the wait for every cell before a store is reopened above an unknown epoch", []edit{
			{"internal/store/superseded.go", "case found != nil && unanswered", "case false && unanswered"},
		}},
		{"fork", "the fork in a promotion's record, by which an abandoned log is kept", []edit{
			{"internal/shard/site.go", "if end.Term < fork.GetTerm() &&", "if false &&"},
		}},
		{"abandoned-wins", "the report of an abandoned log as an empty one", []edit{
			{"internal/guard/status.go", `if status.GetAbandoned() != "" {`, "if false {"},
		}},
		{"tell-demoted", "the showing of a promotion to the old cohort", []edit{
			{"internal/agent/era/era.go", "m.Sched.Go(func() { m.repeat(m.tellDemoted) })", ""},
		}},
		{"ask-regions", "an agent's question to the other regions about the era", []edit{
			{"internal/agent/era/era.go", "m.Sched.Go(func() { m.repeat(m.askOtherRegions) })", ""},
		}},
		{"stay-at-site", "the bar on a move back that no operator asked for", []edit{
			{"internal/shard/site.go", "return r.GetSite() != nil && !In(", "return false && !In("},
		}},
		{"shown-log", "the keeping of the longest log that a waiver's operator was shown", []edit{
			{"internal/repair/waiver.go", " Keep: shard.PositionOf(w.GetKeep()),", ""},
		}},
		{"shown-lossless", "the second look at a promotion that was shown as losing nothing", []edit{
			{"internal/agent/site.go", "if request.GetLossless() && ", "if false && "},
			{"internal/repair/waiver.go", "if w != nil && w.Lossless {", "if false {"},
		}},
		{"restore-consent", "the refusal of the archive's end while a replica has more", []edit{
			{"internal/repair/restore.go", "case order.GetPoint().Latest():", "case false:"},
		}},
		{"restore-break", "the note of a restore that a later term change finishes", []edit{
			{"internal/shard/breaks.go", "if last > LastBreak(old) &&", "if false &&"},
		}},
		{"doubt", "the reopening of a store that goes on with the vote of a member on an old disk", []edit{
			{"internal/store/doubt.go", "if m == nil || m.awaitsReopening() ||", "if true || m.awaitsReopening() ||"},
		}},
		{"unwitnessed", "the need for replicas to rule out a later term, which an external store may have forgotten", []edit{
			{"internal/repair/reopened.go", "return !p.unwitnessed ||", "return true ||"},
		}},
		{"vouch-unasked", "the need for an operator's word before a rebooted disk counts", []edit{
			{"internal/repair/planner.go", "if len(p.Vouched) == 0 && !p.Spec.GetTrustReboots() {", "if len(p.Vouched) == 0 {\nreturn shard.ToVouch(p.Record, Answers(p.Answers).Fenceable())\n}\nif false {"},
		}},
		{"vouch-old", "the refusal to vouch for a disk that is known to be old", []edit{
			{"internal/shard/vouch.go", " && !s.GetWentBack()", ""},
		}},
		{"vouch-recheck", "the refusal to vouch for a disk that the recheck shows to be old", []edit{
			{"internal/repair/recheck.go", "if status.GetWentBack() {", "if false {"},
		}},
		{"vouch-directory", "the comparison of a rebooted replica's data with its promise directory", []edit{
			{"internal/guard/promise/boot.go", " || k.olderThanHosts(past)", ""},
		}},
		{"vouch-empty", "the refusal to vouch for a disk that has lost data", []edit{
			{"internal/shard/vouch.go", "StandingOf(s) == Unproven && !s.GetWentBack()", "s != nil && !s.GetProven()"},
		}},
		{"restart-tail", "the rule that a restarted server's log keeps the entries that its recovery would lack", []edit{
			{"internal/guard/mend.go", "			defer g.Changed()\n", "defer g.Changed()\n_ = g.db.Engine.Cut(min(g.leader.End(), max(g.leader.Committed(), 1)))\n"},
			{"internal/guard/leader/leader.go", "// End is the last index of its log.\n", "func (l *Leader) Committed() uint64 { return l.commit }\n"},
		}},
		{"restart-shortened", "the guard's refusal to restart a server on a log that has dropped entries", []edit{
			{"internal/guard/leader/report.go", "return !l.shortened", "return true"},
		}},
		{"restart-guard", "the rule that only the run which has led all along goes on in its term", []edit{
			{"internal/guard/promise/keeper.go", " && shard.Synced(record, k.ID(), k.BootID())\n}", " && (k.proven || shard.Synced(record, k.ID(), k.BootID()))\n}"},
			{"internal/fault/follower_faults.go", "!r.Status.GetLeading() && synced", "!r.Status.GetLeading() && (synced || r.Status.GetProven())"},
		}},
		{"seal", "the reopening by the restore command; agents may still notice", []edit{unsealed}},
		{"reopening", "all reopening of a restored store", []edit{
			unsealed,
			{"internal/store/identity.go", "return found.id != m.id || revision < m.revision", "return false"},
			{globalGo, "case forgotRecord || forgotTerm:", "case false && (forgotRecord || forgotTerm):"},
		}},
	}
}
