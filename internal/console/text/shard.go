package text

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"cellmend/api"
	"cellmend/internal/fault"
	"cellmend/internal/shard"
)

// Shard writes a shard's record, replicas, faults and holds.
func Shard(r *api.ShardReport) string {
	var p page
	p.shard(r)
	p.faults(r.GetFaults(), r.GetNowUnixMs())
	p.holds(r.GetHolds(), r.GetNowUnixMs())
	p.notes(r)
	return p.String()
}

func (p *page) shard(r *api.ShardReport) {
	record, spec := r.GetInspection().GetRecord(), r.GetInspection().GetSpec()
	if record == nil {
		p.line("shard %s is %s: it has never had a primary", r.GetShard(), health(r.GetHealth()))
	} else {
		p.line("shard %s is %s: term %s, primary %s (chosen %s ago; cause: %s)", r.GetShard(), health(r.GetHealth()),
			shard.FormatTerm(record.GetTerm()), record.GetPrimary(), age(r.GetNowUnixMs(), record.GetCommittedUnixMs()), record.GetCause())
	}
	if r.GetOutage() != "" && record != nil {
		p.line("It is down because %s.", r.GetOutage())
	}
	settings := []string{"group " + spec.GetGroup(), "mode " + api.Word(spec.GetMode()), "policy " + policy(cmp.Or(record.GetPolicy(), spec.GetPolicy()))}
	if spec == nil {
		settings[0], settings[1] = "group unknown", "mode unknown"
	}
	if cells := spec.GetPreferredCells(); len(cells) > 0 {
		settings = append(settings, "prefers "+strings.Join(cells, " then "))
	}
	if never := spec.GetNeverPromote(); len(never) > 0 {
		settings = append(settings, "never promotes "+list(never))
	}
	p.line("%s", strings.Join(settings, "; "))
	p.promoted(record)
	p.shardBackups(r)

	var rows [][]string
	for _, line := range replicaLines(r) {
		if line.GetPinned() {
			p.line("%s is pinned to %s, so a rebalance leaves it there.", line.GetReplica(), line.GetHost())
		}
		s := sighting(r, line.GetReplica())
		row := []string{line.GetReplica(), line.GetCell(), line.GetHost(), line.GetRole(), "", "", "", state(r, s)}
		if status := s.GetStatus(); status != nil && s.GetUnreachable() == "" {
			row[4], row[5] = shard.FormatTerm(status.GetToken().GetTerm()), shard.PositionOf(status.GetPosition()).String()
			row[6] = figure(line.GetLag(), line.GetLagKnown(), number)
		}
		rows = append(rows, row)
	}
	p.table("REPLICA CELL HOST ROLE TERM POSITION LAG STATE", rows)
	p.vitals(r)
	p.sessions(r)
	p.farReplicas(r)
}

// vitals writes what each replica that answered runs and has measured.
func (p *page) vitals(r *api.ShardReport) {
	var rows [][]string
	for _, s := range r.GetInspection().GetReplicas() {
		status, vitals := s.GetStatus(), s.GetStatus().GetVitals()
		if status == nil || s.GetUnreachable() != "" {
			continue
		}
		row := []string{s.GetMember().GetId(), status.GetBuild(), "", "", "", "", ""}
		if vitals != nil {
			row[2], row[3], row[4] = api.Word(status.GetFlow()), measured(vitals.GetSyncMicros()), measured(vitals.GetCommitMicros())
			row[5], row[6] = size(vitals.GetReceivedBytes()), links(vitals)
		}
		rows = append(rows, append(row, status.GetDatabaseVersion()))
	}
	p.table("REPLICA BUILD FLOW SYNC COMMIT RECEIVED ROUND-TRIPS SERVER", rows)
}

func measured(n uint32) string {
	if n == 0 {
		return ""
	}
	return micros(int64(n))
}

func links(vitals *api.Vitals) string {
	var all []string
	for _, link := range vitals.GetLinks() {
		words := link.GetPeer() + " " + cmp.Or(measured(link.GetRoundTripMicros()), "unknown")
		if !link.GetPortOpen() {
			words += " (its port not found open)"
		}
		all = append(all, words)
	}
	return list(all)
}

// copyProgress says how much a replica has received, beside the size of its primary's data.
func copyProgress(r *api.ShardReport, status *api.Status) string {
	if status.GetCopy() != nil {
		return " (" + fault.CopyProgress(status.GetCopy()) + ")"
	}
	if status.GetVitals() == nil {
		return ""
	}
	progress := size(status.GetVitals().GetReceivedBytes()) + " received since it started"
	for _, s := range r.GetInspection().GetReplicas() {
		if whole := s.GetStatus().GetDataBytes(); whole > 0 && role(r, s.GetMember().GetId()) == "primary" {
			progress += "; the primary has " + size(whole)
		}
	}
	return " (" + progress + ")"
}

func role(r *api.ShardReport, id string) string { return shard.Role(r.GetInspection().GetRecord(), id) }

// replicaLines returns the agent's verdicts on the replicas. An older agent gives none, so their lags are then unknown.
func replicaLines(r *api.ShardReport) []*api.ReplicaLine {
	lines := r.GetReplicas()
	if len(lines) == 0 {
		for _, s := range r.GetInspection().GetReplicas() {
			m := s.GetMember()
			lines = append(lines, &api.ReplicaLine{Replica: m.GetId(), Cell: m.GetCell(), Host: m.GetHost(), Role: role(r, m.GetId())})
		}
	}
	return lines
}

// sighting returns what a replica answered. One that is only remembered was not asked.
func sighting(r *api.ShardReport, id string) *api.Sighting {
	for _, s := range r.GetInspection().GetReplicas() {
		if s.GetMember().GetId() == id {
			return s
		}
	}
	return &api.Sighting{Member: &api.Member{Id: id}, Unreachable: "no agent of its cell answers for it"}
}

// figure writes a measure that, unless it is known, is only the least that it can be.
func figure(n uint64, known bool, write func(uint64) string) string {
	switch {
	case known:
		return write(n)
	case n == 0:
		return "unknown"
	}
	return write(n) + "+"
}

func state(r *api.ShardReport, s *api.Sighting) string {
	status, settings := s.GetStatus(), s.GetStatus().GetSettings()
	if s.GetUnreachable() != "" || status == nil {
		return unreachable(r, s)
	}
	primary := role(r, s.GetMember().GetId()) == "primary"
	outage := fault.Outage(status)
	var words []string
	for _, w := range []struct {
		applies bool
		word    string
	}{
		{outage == "" && primary && r.GetHealth() != api.Health_HEALTH_DOWN, "serving"},
		{outage == "" && (!primary || r.GetHealth() == api.Health_HEALTH_DOWN), "leading"},
		{primary && outage != "", "NOT SERVING"},
		{status.GetCutOff(), "CUT OFF"},
		{primary && status.GetLeading() && settings.GetReadOnly(), "READ-ONLY"},
		{!primary && status.GetStreaming(), "following"},
		{!primary && !status.GetStreaming(), "NOT FOLLOWING"},
		{!primary && !settings.GetFetch(), "fetch off"},
		{(!primary || status.GetLeading()) && !settings.GetApply(), "apply off"},
		{!primary && !settings.GetAck(), "ack off"},
		{!primary && !settings.GetReadOnly(), "writable"},
		{!primary && settings.GetSource() == "", "no source"},
		{len(settings.GetDrifted()) > 0, "drifted: " + list(settings.GetDrifted())},
		{!primary && status.GetContact() > api.Contact_CONTACT_OK, "finds its primary " + api.Word(status.GetContact())},
		{status.GetStarting(), "its database is starting"},
		{status.GetBacklogged(), "backlogged"},
		{!status.GetProven(), "unproven"},
		{status.GetLostData(), "lost data"},
		{status.GetReseeding(), "reseeding" + copyProgress(r, status)},
		{status.GetCopy() != nil && !status.GetReseeding(), "taking a whole copy" + copyProgress(r, status)},
		{status.GetReseedError() != "", "its last reseed failed: " + status.GetReseedError()},
		{status.GetUnready() != "", status.GetUnready()},
		{status.GetUnusable() != "", "UNUSABLE: " + status.GetUnusable()},
		{status.GetDatabaseError() != "", "its database says: " + status.GetDatabaseError()},
		{status.GetFlow() != api.Flow_FLOW_OK, strings.ToUpper(api.Word(status.GetFlow()))},
		{status.GetPrimaryTrouble() != "", "its primary says: " + status.GetPrimaryTrouble()},
		{status.GetPrimaryPort() != "", "can't connect to its primary's port: " + status.GetPrimaryPort()},
		{status.GetPrimaryPortDoubted() && status.GetPrimaryPort() == "", "its last try at its primary's port failed"},
		{status.GetPrimaryOverdue(), "the primary stands still"},
		{status.GetNeedsReseed() && !status.GetReseeding(), "needs a reseed"},
		{status.GetDisk() != api.Disk_DISK_OK, "disk " + api.Word(status.GetDisk())},
		{status.GetUnconfirmed() != "", status.GetUnconfirmed()},
	} {
		if w.applies {
			words = append(words, w.word)
		}
	}
	return list(words)
}

func unreachable(r *api.ShardReport, s *api.Sighting) string {
	words := "UNREACHABLE: " + cmp.Or(s.GetUnreachable(), "no answer")
	for _, g := range r.GetConditions() {
		if g.GetReplica() == s.GetMember().GetId() && g.GetCondition() != api.Condition_CONDITION_UNREACHABLE {
			words += "; its own cell's agents last found it " + api.Word(g.GetCondition())
		}
	}
	return words
}

func (p *page) notes(r *api.ShardReport) {
	notes := slices.Clone(r.GetWarnings())
	if global := r.GetGlobalStore(); !global.GetUp() {
		notes = append(notes, fmt.Sprintf("The global store is DOWN for %s (%s). Replica repairs do not need it.", r.GetAgent(), global.GetProblem()))
	}
	if cells := r.GetUnreachedCells(); len(cells) > 0 {
		notes = append(notes, "STALE: no agent answers in "+list(cells)+", so faults there may be missing or old.")
	}
	if len(notes) > 0 {
		p.gap()
	}
	for _, note := range notes {
		p.line("%s", note)
	}
}

// Explanation writes a shard, why each of its faults is handled as it is, and its latest history.
func Explanation(r *api.ShardReport, recent []*api.Repair) string {
	var p page
	p.shard(r)
	for _, open := range r.GetFaults() {
		f, e := open.GetFault(), open.GetExplanation()
		p.gap()
		since := ""
		if f.GetSinceUnixMs() != 0 {
			since = ", open for " + age(r.GetNowUnixMs(), f.GetSinceUnixMs())
		}
		p.line("%s on %s%s", f.GetName(), cmp.Or(f.GetReplica(), f.GetShard()), since)
		p.columns(slices.DeleteFunc([][]string{
			{"  evidence", f.GetEvidence()},
			{"  rule", e.GetRule()},
			{"  remedy", e.GetRemedy()},
			{"  lock", e.GetLock()},
			{"  waits for", waiting(open)},
			{"  you can", e.GetNext()},
			{"  advice", e.GetAdvice()},
		}, func(row []string) bool { return row[1] == "" }))
	}
	for _, s := range r.GetInspection().GetReplicas() {
		if said := s.GetStatus().GetComplaint(); said != "" {
			p.gap()
			p.line("The server of %s has logged: %s", s.GetMember().GetId(), said)
		}
	}
	if len(r.GetFaults()) == 0 {
		p.gap()
		if name := cmp.Or(r.GetReplica(), r.GetShard()); len(r.GetUnreachedCells()) > 0 {
			p.line("The agents that answer know of no open fault of %s.", name)
		} else {
			p.line("%s has no open fault, so no agent is acting on it.", name)
		}
	}
	p.holds(r.GetHolds(), r.GetNowUnixMs())
	p.notes(r)
	if len(recent) > 0 {
		p.gap()
		p.WriteString(History(recent, true))
	}
	return p.String()
}

// Stakes writes what a failover that waives the awaited replicas puts at risk.
func Stakes(r *api.ShardReport, isCell func(name string) bool) string {
	var p page
	p.shard(r)
	record := r.GetInspection().GetRecord()
	sightings := r.GetInspection().GetReplicas()
	answers := func(id string) bool {
		return slices.ContainsFunc(shard.Answering(sightings), func(s *api.Sighting) bool { return s.GetMember().GetId() == id })
	}
	var awaited, doubted, cells []string
	for _, name := range r.GetInspection().GetAwaited() {
		switch {
		case isCell(name):
			cells = append(cells, name)
		case answers(name):
			doubted = append(doubted, name)
		default:
			awaited = append(awaited, name)
		}
	}
	var heard uint64
	for _, s := range sightings {
		heard = max(heard, s.GetStatus().GetSourceIndex(), s.GetStatus().GetPosition().GetIndex())
	}
	best := shard.LongestLog(sightings)
	end := shard.PositionOf(best.GetStatus().GetPosition())
	p.gap()
	missing := slices.Clone(awaited)
	for _, cell := range cells {
		missing = append(missing, "the store of cell "+cell)
	}
	if len(missing) > 0 {
		p.line("This goes on from the record of %s at term %s without an answer from: %s.", r.GetShard(), shard.FormatTerm(record.GetTerm()), list(missing))
	} else {
		p.line("This goes on from the record of %s at term %s.", r.GetShard(), shard.FormatTerm(record.GetTerm()))
	}
	if len(doubted) > 0 {
		p.line("- These answer, but may have lost data: %s. Their logs are used as they are.", list(doubted))
	}
	for _, s := range shard.Answering(sightings) {
		if damage := s.GetStatus().GetDamage(); damage != "" {
			p.line("- %s would lead if no replica has sound files, and what its own lack WOULD BE LOST: %s.", s.GetMember().GetId(), damage)
		}
		if why := s.GetStatus().GetMisordered(); why != "" {
			p.line("- %s would lead if no other can, and MAY ANSWER WRONGLY until its indexes are rebuilt: %s.", s.GetMember().GetId(), why)
		}
	}
	if len(cells) > 0 {
		p.line("- The global store was reopened, and may have forgotten a newer term, whose replicas only %s could name. Writes made in such a term WOULD BE LOST.", list(missing[len(awaited):]))
	}
	p.line("- The longest log that answers ends at %s, on %s. Any write after that MAY BE LOST, even if it was acknowledged.", end, cmp.Or(best.GetMember().GetId(), "no replica"))
	if heard > end.Index {
		p.line("- The primary's log is known to have reached index %d, which is %d further.", heard, heard-end.Index)
	}
	if len(awaited) > 0 {
		p.line("- The replicas that do not answer leave the cohort, and return only by reseed, which discards their data.")
	}
	stopping := "Make sure that it is."
	if answers(record.GetPrimary()) {
		stopping = "It answers, so the term change itself stops it leading."
	}
	p.line("- P3 (no replica follows an older primary) and P5 (no acknowledged write is lost) do not hold until the old primary, %s, is stopped. %s", record.GetPrimary(), stopping)
	return p.String()
}
