package fault_test

import (
	"maps"
	"strings"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/fault"
	"cellmend/internal/timing"
	"cellmend/internal/transport"
)

// healthy returns a shard in term 5 whose primary p has the followers f and g.
func healthy() *fault.Shard {
	record := &api.Record{Shard: "s", Term: 5, Primary: "p", Policy: &api.Policy{K: 1}, Generation: 1}
	s := &fault.Shard{Timing: timing.Default(), Record: record, Spec: &api.Spec{Generation: 1}, Answers: map[string]*api.Status{}}
	for _, id := range []string{"p", "f", "g"} {
		record.Cohort = append(record.Cohort, &api.Member{Id: id, Cell: id, DbAddr: id + ":1"})
		record.Synced = append(record.Synced, &api.Boot{Replica: id, BootId: 1})
		status := &api.Status{
			BootId: 1, Token: &api.Token{Term: 5}, Record: record, Proven: true, Contact: api.Contact_CONTACT_OK,
			Settings: &api.Settings{Fetch: true, Apply: true, Ack: true},
		}
		if id == "p" {
			status.Leading, status.Serving = true, true
			status.Followers = []*api.Follower{{Member: &api.Member{Id: "f"}}, {Member: &api.Member{Id: "g"}}}
		} else {
			status.Streaming, status.Settings.ReadOnly, status.Settings.Source = true, true, "p:1"
		}
		s.Answers[id] = status
	}
	return s
}

func nameOf(f *fault.Finding) string {
	if f == nil {
		return ""
	}
	return f.Name
}

func TestAReplicasFault(t *testing.T) {
	gone := func(r *fault.Replica, process *api.Process, silence time.Duration) {
		r.Status, r.Unreachable, r.Process, r.Silence = nil, transport.ErrSilent, process, silence
	}
	running := &api.Process{Running: true, UptimeMs: 60_000}
	for _, test := range []struct {
		story, id, want string
		edit            func(*fault.Replica)
	}{
		{"a healthy follower", "f", "", func(*fault.Replica) {}},
		{"a healthy primary", "p", "", func(*fault.Replica) {}},
		{"writes are refused first", "f", "writable", func(r *fault.Replica) { r.Status.Settings = &api.Settings{} }},
		{"a wrong source", "f", "wrong-source", func(r *fault.Replica) { r.Status.Settings.Source = "g:1" }},
		{"a primary's settings are put right in place", "p", "primary-setting", func(r *fault.Replica) { r.Status.Settings.Fetch = false }},
		{"being fenced is no fault", "f", "", func(r *fault.Replica) { r.Status.Token, r.Status.Streaming = &api.Token{Term: 6}, false }},
		{"nor is it for a primary", "p", "", func(r *fault.Replica) { r.Status.Token, r.Status.Leading = &api.Token{Term: 6}, false }},
		{"a real fault in an open term", "f", "apply-stopped", func(r *fault.Replica) { r.Status.Token, r.Status.Settings.Apply = &api.Token{Term: 6}, false }},
		{"it missed a failover", "f", "behind-term", func(r *fault.Replica) { r.Status.Token, r.Record.Synced = &api.Token{Term: 4}, nil }},
		{"its status is from before a fence that it answered", "f", "unannounced", func(r *fault.Replica) { r.Status.Token = &api.Token{Term: 4} }},
		{"nothing can be done while it is parked", "f", "parked", func(r *fault.Replica) {
			r.Status.Settings.Source, r.Status.Streaming, r.Status.Unconfirmed = "", false, "p: no answer"
		}},
		{"until it could confirm", "f", "no-source", func(r *fault.Replica) {
			r.Status.Settings.Source, r.Status.Streaming, r.Status.Unconfirmed, r.Status.Confirmable = "", false, "p: no answer", true
		}},
		{"a database that a full disk stopped is not restarted", "f", "disk-full", func(r *fault.Replica) {
			r.Status.Disk, r.Status.Settings.Drifted = api.Disk_DISK_FULL, []string{"server exited"}
		}},
		{"no report hides a full disk", "f", "disk-full", func(r *fault.Replica) {
			r.Status.Disk, r.Status.Settings.Source, r.Status.Streaming, r.Status.Unconfirmed = api.Disk_DISK_FULL, "", false, "p: no answer"
		}},
		{"nor a stalled one", "f", "disk-stalled", func(r *fault.Replica) { r.Status.Disk, r.Status.Reseeding = api.Disk_DISK_STALLED, true }},
		{"a machine that has lost a library is left", "f", "host-unfit", func(r *fault.Replica) { r.Status.HostUnfit = "no x.so" }},
		{"a rebuild is only reported", "f", "unready", func(r *fault.Replica) { r.Status.Unready = "rewinding" }},
		{"so is an engine's alert, on a primary too", "p", "database-alert", func(r *fault.Replica) { r.Status.Alerts = []string{"a slot"} }},
		{"and log that fills a disk", "p", "log-filling-disk", func(r *fault.Replica) { r.Status.FillingDisk = "drop a slot" }},
		{"a database that is starting is not yet healthy", "f", "recovering", func(r *fault.Replica) { r.Status.Starting = true }},
		{"nor is one that has to catch up", "f", "recovering", func(r *fault.Replica) { r.Status.Proven = false }},
		{"nor one that was stuck", "f", "recovering", func(r *fault.Replica) { r.Stuck, r.Up = true, time.Second }},
		{"until it has run for a while", "f", "", func(r *fault.Replica) { r.Stuck, r.Up = true, time.Minute }},
		{"a primary that exited is started", "p", "exited", func(r *fault.Replica) { gone(r, &api.Process{Promise: &api.Promise{BootId: 1}}, 0) }},
		{"a short silence kills nothing", "f", "unreachable", func(r *fault.Replica) { gone(r, running, time.Second) }},
		{"a long one does", "f", "hung", func(r *fault.Replica) { gone(r, running, time.Minute) }},
		{"an agent that was itself paused kills nothing", "f", "unreachable", func(r *fault.Replica) { gone(r, running, 0) }},
		{"a port that stays closed does", "f", "hung", func(r *fault.Replica) {
			gone(r, running, 0)
			r.Unreachable, r.LoadIdle = transport.ErrDown, time.Minute
		}},
		{"unless it is still loading its data", "f", "unreachable", func(r *fault.Replica) { gone(r, running, 0); r.Unreachable = transport.ErrDown }},
		{"a short one does if its primary misses it too", "f", "hung", func(r *fault.Replica) { gone(r, running, time.Second); r.Unheard = true }},
		{"but not where a restart would take longer", "f", "unreachable", func(r *fault.Replica) {
			gone(r, running, 2*time.Second)
			r.Unheard, r.DataBytes = true, 1<<30
		}},
		{"a lost token", "f", "replica-lost", func(r *fault.Replica) { gone(r, &api.Process{Lost: "no promise file"}, 0) }},
		{"a host that has forgotten it", "f", "replica-lost", func(r *fault.Replica) {
			gone(r, nil, 0)
			r.HostError = api.Refuse(api.Code_CODE_NOT_FOUND, "no such replica")
		}},
		{"any other error of its host's", "f", "host-failing", func(r *fault.Replica) {
			gone(r, nil, 0)
			r.HostError = api.Refuse(api.Code_CODE_FAILED, "input/output error")
		}},
		{"a stall needs no cause", "f", "not-advancing", func(r *fault.Replica) { r.Status.Flow = api.Flow_FLOW_STALLED }},
		{"but never the primary", "p", "unreachable", func(r *fault.Replica) { gone(r, running, time.Minute) }},
		{"a lost host", "f", "host-gone", func(r *fault.Replica) { gone(r, nil, time.Minute); r.HostGone = true }},
		{"is replaced once", "f", "", func(r *fault.Replica) { gone(r, nil, time.Minute); r.HostGone, r.Replaced = true, true }},
		{"a replacement waits for its swap", "f", "", func(r *fault.Replica) {
			r.Registration = &api.Registration{Member: &api.Member{Id: "n"}, Replaces: "g"}
		}},
		{"unless the host came back", "f", "surplus", func(r *fault.Replica) {
			r.Registration, r.OriginalWell = &api.Registration{Member: &api.Member{Id: "n"}, Replaces: "g"}, true
		}},
		{"a member of the next generation stays", "f", "", func(r *fault.Replica) {
			r.Registration = &api.Registration{Member: &api.Member{Id: "n"}, Generation: 2}
		}},
	} {
		s := healthy()
		r := &fault.Replica{Registration: &api.Registration{Member: &api.Member{Id: test.id}}, Record: s.Record, Status: s.Answers[test.id]}
		test.edit(r)
		if got := nameOf(fault.Table().OfReplica(r)); got != test.want {
			t.Errorf("%s: got %q, want %q", test.story, got, test.want)
		}
	}
}

func TestAShardsFault(t *testing.T) {
	report := func(s *fault.Shard, contact api.Contact, ids ...string) {
		for _, id := range ids {
			s.Answers[id].Contact, s.Answers[id].Streaming = contact, false
		}
	}
	const down, silent = api.Contact_CONTACT_DOWN, api.Contact_CONTACT_SILENT
	for _, test := range []struct {
		story, want string
		edit        func(*fault.Shard)
	}{
		{"healthy", "", func(*fault.Shard) {}},
		{"unseen is not absent", "", func(s *fault.Shard) { delete(s.Answers, "p") }},
		{"one follower still reaches it", "", func(s *fault.Shard) { delete(s.Answers, "p"); report(s, silent, "f") }},
		{"neither does", "primary-silent", func(s *fault.Shard) { delete(s.Answers, "p"); report(s, silent, "f", "g") }},
		{"its port is closed", "primary-dead", func(s *fault.Shard) { delete(s.Answers, "p"); report(s, down, "f", "g") }},
		{"only the agent reaches it", "primary-cut-off", func(s *fault.Shard) { report(s, silent, "f", "g") }},
		{"a follower died with it", "cover-out-of-reach", func(s *fault.Shard) { delete(s.Answers, "p"); delete(s.Answers, "g"); report(s, down, "f") }},
		{"its followers were switched off", "", func(s *fault.Shard) {
			report(s, api.Contact_CONTACT_OK, "f", "g")
			s.Answers["f"].Settings.Fetch, s.Answers["g"].Settings.Fetch = false, false
		}},
		{"its followers are gone", "not-serving", func(s *fault.Shard) { delete(s.Answers, "f"); delete(s.Answers, "g"); s.Answers["p"].CutOff = true }},
		{"it came back", "primary-restarted", func(s *fault.Shard) { s.Answers["p"].BootId = 2 }},
		{"it is read-only", "primary-misconfigured", func(s *fault.Shard) { s.Answers["p"].Settings.ReadOnly = true }},
		{"a term change is under way", "", func(s *fault.Shard) { s.Answers["p"].BootId, s.Answers["f"].Token = 2, &api.Token{Term: 6} }},
		{"or was", "abandoned-term", func(s *fault.Shard) { s.Answers["f"].Token, s.Answers["f"].OpenIdleMs = &api.Token{Term: 6}, 2000 }},
		{"a new policy", "spec-changed", func(s *fault.Shard) { s.Spec.Generation++ }},
	} {
		s := healthy()
		test.edit(s)
		if got := nameOf(append(fault.Table().OfShard(s), nil)[0]); got != test.want {
			t.Errorf("%s: got %q, want %q", test.story, got, test.want)
		}
	}
}

func TestASlowPrimaryIsNotMovedToADrainedPlace(t *testing.T) {
	for leaving, want := range map[string]string{"": "primary-slow to f g", "f": "primary-slow to g", "f g": "slow to "} {
		s := healthy()
		s.Leaving, s.Answers["p"].Flow = strings.Fields(leaving), api.Flow_FLOW_SLOW
		for _, a := range s.Answers {
			a.Position, a.AppliedIndex, a.Vitals = &api.Position{Term: 5, Index: 1}, 1, &api.Vitals{SyncMicros: 100}
			for peer := range s.Answers {
				a.Vitals.Links = append(a.Vitals.Links, &api.Link{Peer: peer, RoundTripMicros: 100})
			}
		}
		s.Answers["p"].Vitals.SyncMicros, s.Answers["p"].Vitals.CommitMicros = 400_000, 400_000
		if f := fault.Table().OfShard(s)[0]; f.Name+" to "+strings.Join(f.Leaders, " ") != want {
			t.Errorf("with %q drained: got %s to %v, want %s", leaving, f.Name, f.Leaders, want)
		}
	}
}

// A quick link is the last to be reported, since it takes a whole run of probes to show that it is one.
func TestOneSlowLinkDoesNotBlameAPrimaryWhoseOtherIsUnmeasured(t *testing.T) {
	for other, want := range map[uint32]string{0: "primary-badly-placed", 200_000: "primary-slow"} {
		s := healthy()
		for _, a := range s.Answers {
			a.Position, a.AppliedIndex, a.Vitals = &api.Position{Term: 5, Index: 1}, 1, &api.Vitals{SyncMicros: 100}
		}
		s.Answers["p"].Flow, s.Answers["p"].Vitals.CommitMicros = api.Flow_FLOW_SLOW, 300_000
		s.Answers["f"].Vitals.Links = []*api.Link{{Peer: "p", RoundTripMicros: 200_000}, {Peer: "g", RoundTripMicros: 100}}
		s.Answers["g"].Vitals.Links = []*api.Link{{Peer: "p", RoundTripMicros: other}}
		if got := fault.Table().OfShard(s)[0].Name; got != want {
			t.Errorf("with %d µs to the other follower: got %s, want %s", other, got, want)
		}
	}
}

func TestAShardIsJudgedFromAnyOfItsReplicas(t *testing.T) {
	const down = api.Contact_CONTACT_DOWN
	for _, test := range []struct {
		story, heard string
		want         fault.Verdict
		edit         func(*fault.Shard)
	}{
		{"healthy", "pfg", fault.Verdict{}, func(*fault.Shard) {}},
		{"silence is no evidence", "", fault.Verdict{}, func(*fault.Shard) {}},
		{"the primary misses a follower", "p", fault.Verdict{Outcome: fault.Incomplete}, func(s *fault.Shard) { s.Answers["p"].Followers = nil }},
		{"a follower has no stream", "f", fault.Verdict{Outcome: fault.Incomplete}, func(s *fault.Shard) { s.Answers["f"].Streaming = false }},
		{"a new spec", "f", fault.Verdict{Outcome: fault.Outdated}, func(s *fault.Shard) { s.Spec.Generation++ }},
		{"a closed port", "f", fault.Verdict{Outcome: fault.KeptOut}, func(s *fault.Shard) { s.Answers["f"].PrimaryPort = "refused" }},
		{"slow commits", "p", fault.Verdict{Outcome: fault.Slow}, func(s *fault.Shard) { s.Answers["p"].Flow = api.Flow_FLOW_SLOW }},
		{"a stall, at first hand", "p", fault.Verdict{Outcome: fault.Stalled, Private: true}, func(s *fault.Shard) { s.Answers["p"].Disk = api.Disk_DISK_FULL }},
		{"and at second", "f", fault.Verdict{Outcome: fault.Stalled}, func(s *fault.Shard) { s.Answers["f"].PrimaryFlow = api.Flow_FLOW_STALLED }},
		{"a replacement has caught up", "n", fault.Verdict{Outcome: fault.Joinable, Private: true}, func(s *fault.Shard) {
			s.Answers["n"], s.Registered = s.Answers["f"], []*api.Registration{{Member: &api.Member{Id: "n"}, Replaces: "f"}}
		}},
		{"the gravest word counts", "fg", fault.Verdict{Outcome: fault.Leaderless}, func(s *fault.Shard) { s.Answers["f"].Contact, s.Answers["g"].Streaming = down, false }},
		{"a host's word counts", "", fault.Verdict{Outcome: fault.Leaderless}, func(s *fault.Shard) { s.PrimaryStopped = true }},
		{"a hung primary", "", fault.Verdict{Outcome: fault.Leaderless, Private: true}, func(s *fault.Shard) { s.Hung = []string{"p"} }},
	} {
		s := healthy()
		test.edit(s)
		maps.DeleteFunc(s.Answers, func(id string, _ *api.Status) bool { return !strings.Contains(test.heard, id) })
		if got := s.Judge(); got != test.want {
			t.Errorf("%s: got %+v, want %+v", test.story, got, test.want)
		}
	}
}

func TestAilingFollowersAreSparedOneAtATime(t *testing.T) {
	s := healthy()
	s.Answers["f"].Unusable, s.Answers["g"].Unusable = "a file is missing", "a file is missing"
	if !s.Spares("f") || s.Spares("g") {
		t.Errorf("with both ailing, f is spared: %t, and g: %t", s.Spares("f"), s.Spares("g"))
	}
	if s.Answers["f"].Unusable, s.Answers["f"].Proven = "", false; s.Spares("g") || !s.Spares("f") {
		t.Error("only the one that does not acknowledge can be spared")
	}
	if s.Answers["f"].Proven = true; !s.Spares("g") {
		t.Error("g is not spared once f is back")
	}
}

func TestEveryFaultIsDescribedOnce(t *testing.T) {
	seen := map[string]bool{}
	for _, e := range fault.Table() {
		if seen[e.Name] || e.Test == "" || e.Advice == "" || e.Remedy == "" {
			t.Errorf("%q is repeated, or lacks its test, remedy or advice", e.Name)
		}
		seen[e.Name] = true
	}
}
