package sim

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"cellmend/api"
	"cellmend/internal/shard"
	"cellmend/internal/store"
)

// judge checks one shard's safety promises as things happen. It has its own comparisons
// and quorum count, so that a mistake in the product's is not made here too.
type judge struct {
	*verdict
	shard *simShard

	// commits are in the order that they happened, those since forgotten too.
	commits []commit
	// apart has the records that a lost region has committed in a store of its own.
	apart []*api.Record
	// holders has every term ever reserved, and lock is the one that holds the lock now.
	holders map[uint64]string
	lock    uint64
	latest  uint64
	// forgotten has the reservations that an external store has lost with no sign. It may give those terms again, but none may get two records.
	forgotten map[termHolder]bool
	// reservedAt is when each term was reserved, and bootedAt when each run finished its start, by its boot id.
	reservedAt, bootedAt map[uint64]time.Duration
	// startingAt has the first reservation that found a run still starting, with its boot id already where its host reads it.
	startingAt map[uint64]time.Duration
	// firstFollowed is when each replica first followed any primary.
	firstFollowed map[string]time.Time
	// fencing holds the agents whose next plain question is a recheck.
	fencing map[string]bool

	// accepted is each replica's highest token, and atHost its host's.
	accepted, atHost map[string]*api.Token

	openings []opening
	// committed has the highest position that each term's primary has acknowledged.
	committed []shard.Position
	// onDisk has the highest index that a replica has synced of a term.
	onDisk  map[replicaTerm]uint64
	waivers []waiver
	// showings are what operators saw before their waivers, and restorations has the restore that made each term's log.
	showings     []showing
	restorations map[uint64]*restoration
	// lastCommit is when a primary last acknowledged something new.
	// servingSince is when the latest term to acknowledge anything first did.
	lastCommit, servingSince time.Duration
	// exposed is set from when the global store goes back until the shard's next commit.
	exposed bool
}

// churn is more terms than any storm of faults calls for at once.
const churn = 20

type commit struct {
	record *api.Record
	at     time.Time
}

type termHolder struct {
	term   uint64
	holder string
}

type replicaTerm struct {
	replica string
	term    uint64
}

func newJudge(sh *simShard) *judge {
	return &judge{
		verdict: sh.verdict, shard: sh, fencing: map[string]bool{}, firstFollowed: map[string]time.Time{},
		restorations: map[uint64]*restoration{}, forgotten: map[termHolder]bool{},
		reservedAt: map[uint64]time.Duration{}, bootedAt: map[uint64]time.Duration{}, startingAt: map[uint64]time.Duration{},
		holders: map[uint64]string{}, accepted: map[string]*api.Token{}, atHost: map[string]*api.Token{}, onDisk: map[replicaTerm]uint64{},
	}
}

func (j *judge) newest() (record *api.Record) {
	for _, c := range j.commits {
		record = shard.Newer(record, c.record)
	}
	return record
}

func (j *judge) recordOf(term uint64) *api.Record {
	for _, c := range j.commits {
		if c.record.GetTerm() == term {
			return c.record
		}
	}
	if i := slices.IndexFunc(j.apart, func(r *api.Record) bool { return r.GetTerm() == term }); i >= 0 {
		return j.apart[i]
	}
	return nil
}

// globalWrite checks P4 at the store.
func (j *judge) globalWrite(writes []store.Write) {
	held := j.lock
	for _, w := range writes {
		if w.Shard != j.shard.name {
			continue
		}
		switch w.Kind {
		case store.DroppedLock:
			j.lock = 0
		case store.WroteLock:
			j.reserved(w, held)
		case store.WroteRecord:
			j.wroteRecord(w.Record, held)
		default:
		}
	}
}

// agentOf finds the agent that a holder's id names.
func (j *judge) agentOf(holder string) string {
	for _, a := range j.shard.agents {
		if strings.HasPrefix(holder, a.name) {
			return a.name
		}
	}
	return ""
}

func (j *judge) reserved(w store.Write, held uint64) {
	if w.Term == held && j.holders[held] == w.Holder {
		return // the holder wrote its own lock again
	}
	j.notef("%s reserves term %s of %s", j.agentOf(w.Holder), shard.FormatTerm(w.Term), w.Shard)
	if earlier, again := j.holders[w.Term]; again && earlier != w.Holder && !j.forgotten[termHolder{w.Term, earlier}] {
		j.fail(P4, "term %s was reserved by %s, and again by %s", shard.FormatTerm(w.Term), earlier, w.Holder)
	}
	if held != 0 {
		j.reached(LockSeized)
		if w.Term <= held {
			j.fail(P4, "the lock of term %s was seized for term %s, which is no higher", shard.FormatTerm(held), shard.FormatTerm(w.Term))
		}
	}
	j.holders[w.Term], j.lock, j.latest, j.reservedAt[w.Term] = w.Holder, w.Term, w.Term, j.world.Elapsed()
	j.noteStartingRuns()
	j.world.After(0, j.shard.takeImages)
	j.shard.reach(Reserved, j.agentOf(w.Holder), "")
}

// noteStartingRuns dates the runs that have saved a boot id and not finished their start. A stalled data disk
// can keep one so for long. Its host reports that boot id meanwhile, so an agent may rightly lock and then kill it.
func (j *judge) noteStartingRuns() {
	for _, r := range j.shard.replicas {
		id := r.savedBootID()
		_, booted := j.bootedAt[id]
		if _, noted := j.startingAt[id]; id != 0 && !booted && !noted {
			j.startingAt[id] = j.world.Elapsed()
			j.notef("  %s is still starting, and has saved its boot id", r.id())
		}
	}
}

// lockedBeforeRun reports whether a change's term was reserved before its holder could have seen the boot id.
// A host shows that id once it is saved, but a replica answers nobody until its start ends. One that has never run has the id 0.
func (j *judge) lockedBeforeRun(line *api.Trace) bool {
	bootID, atHost := line.GetAskedBootId(), line.GetAct() == api.Act_ACT_KILL || line.GetAct() == api.Act_ACT_START
	shownAt, shown := j.bootedAt[bootID]
	if at, starting := j.startingAt[bootID]; starting && atHost {
		shownAt, shown = at, true
	}
	reserved, known := j.reservedAt[line.GetToken().GetTerm()]
	return known && bootID != 0 && (!shown || reserved < shownAt)
}

func (j *judge) wroteRecord(record *api.Record, held uint64) {
	term := shard.FormatTerm(record.GetTerm())
	if earlier := j.recordOf(record.GetTerm()); earlier != nil {
		if !earlier.EqualVT(record) {
			j.fail(P4, "term %s has two records", term)
		}
		j.reached(RecordWrittenBack)
		return
	}
	j.notef("COMMIT term %s: primary %s, %s (%s)", term, record.GetPrimary(), describeTeam(record), record.GetCause())
	before := j.newest()
	switch {
	case held != record.GetTerm():
		j.fail(P4, "term %s was committed without its lock", term)
	case before.GetTerm() > record.GetTerm():
		j.fail(P4, "term %s was committed after term %s", term, shard.FormatTerm(before.GetTerm()))
	case before != nil && !slices.EqualFunc(before.GetCohort(), record.GetCohort(), (*api.Member).EqualVT):
		j.reached(CohortChanged)
	}
	switch record.GetCause() {
	case shard.PromotedCause:
		j.promoted(before, record)
	case shard.WaivedCause:
		j.waived(before, record)
	}
	j.shard.oracle.committed(before, record)
	j.exposed = false
	j.commits = append(j.commits, commit{record, j.shard.world.Now()})
	if n := len(j.commits); n > churn && j.world.Now().Sub(j.commits[n-churn].at) < 5*time.Second {
		j.fail(Recovery, "%s went through %d terms in under 5s, the last for %s", j.shard.name, churn, record.GetCause())
	}
	j.result.Terms++
	j.shard.reach(Committed, j.agentOf(j.holders[record.GetTerm()]), record.GetPrimary())
}

func describeTeam(record *api.Record) string {
	var members []string
	for _, m := range record.GetCohort() {
		name := m.GetId()
		if slices.ContainsFunc(record.GetSynced(), func(b *api.Boot) bool { return b.GetReplica() == name }) {
			name += "(synced)"
		}
		members = append(members, name)
	}
	return fmt.Sprintf("cohort %s, k=%d %s", strings.Join(members, " "), record.GetPolicy().GetK(), policyName(record.GetPolicy().GetDurability()))
}

// goingBack notes that the global store is about to go back to when a term held the lock.
func (j *judge) goingBack(lock uint64) {
	j.reached(StoreWentBack)
	j.exposed = true
	if len(j.commits) > 1 && j.lock == 0 {
		j.reached(RestoreAfterCommit)
	}
	if j.lock != 0 {
		j.reached(RestoreDuringChange)
	}
	j.lock = lock
}

// termChangeActs notes a request from the holder of a term.
func (j *judge) termChangeActs(token *api.Token) {
	if token.GetTerm() != j.latest {
		j.reached(OverlappingChanges)
	}
}

// rolledBack notes that a replica's machine is about to forget its tokens.
func (j *judge) rolledBack(r *replica) {
	if token := j.accepted[r.id()]; token.GetSeq() == 0 && token.GetTerm() > r.status().GetRecord().GetTerm() {
		j.reached(RollbackAfterFence)
	}
	delete(j.accepted, r.id())
	delete(j.atHost, r.id())
}

func (j *judge) repaired(entry *api.Repair) {
	if entry.GetLock() == "global" {
		j.fencing[entry.GetAgent()] = false
		j.termChangeActs(entry.GetToken())
	}
	if entry.GetScope() == api.Scope_SCOPE_REPLICA && entry.GetError() == "" {
		j.result.Repairs++
	}
	if j.verbose {
		outcome := cmp.Or(strings.ReplaceAll(entry.GetError(), "\n", "; "), "done")
		j.notef("%s: %s %s %s: %s", entry.GetAgent(), entry.GetFault(), entry.GetReplica(), shard.FormatToken(entry.GetToken()), outcome)
	}
}

func below(a, b *api.Token) bool {
	return a.GetTerm() < b.GetTerm() || a.GetTerm() == b.GetTerm() && a.GetSeq() < b.GetSeq()
}

// trace checks P2 to P4 on what replicas and hosts say that they did.
func (j *judge) trace(line *api.Trace) {
	id, token := line.GetIdentity().GetReplica(), line.GetToken()
	if j.verbose {
		text := fmt.Sprintf("%s %s %s", id, strings.ToLower(strings.TrimPrefix(line.GetAct().String(), "ACT_")), shard.FormatToken(token))
		if line.GetRefusal() != nil {
			text += " refused: " + line.GetRefusal().GetReason()
		} else if line.GetAct() == api.Act_ACT_FOLLOW {
			text += " " + line.GetPrimary()
		}
		j.notef("  %s", text)
	}
	if refusal := line.GetRefusal(); refusal != nil {
		if refusal.GetCode() == api.Code_CODE_STALE_TOKEN {
			j.reached(StaleToken)
		} else if refusal.GetCode() == api.Code_CODE_WRONG_BOOT {
			j.reached(StaleBoot)
		}
		return
	}
	switch line.GetAct() {
	case api.Act_ACT_BOOT:
		j.shard.replica(id).bootedSinceHarm, j.bootedAt[line.GetBootId()] = true, j.world.Elapsed()
		if below(j.accepted[id], j.atHost[id]) {
			j.accepted[id] = j.atHost[id]
		}
		if below(token, j.accepted[id]) {
			j.fail(P2, "%s started with token %s, after it had accepted %s", id, shard.FormatToken(token), shard.FormatToken(j.accepted[id]))
		}
	case api.Act_ACT_FOLLOW:
		j.followed(line)
	case api.Act_ACT_PROMOTE:
		if j.recordOf(line.GetRecordTerm()).GetPrimary() != id {
			j.fail(P4, "%s was promoted in term %s, and no commit names it", id, shard.FormatTerm(line.GetRecordTerm()))
		}
		if token.GetSeq() > 0 {
			j.reached(PromotedByCell)
		}
	case api.Act_ACT_START:
		j.changed(line, j.atHost)
	case api.Act_ACT_KILL, api.Act_ACT_RETIRE:
		j.stopped(line)
	default:
		j.changed(line, j.accepted)
	}
}

// stopped checks a kill or a retirement. The holder of the global lock may kill
// any replica. The cell tier needs the record of its token's term, which must not rely on the replica.
func (j *judge) stopped(line *api.Trace) {
	id, token, retires := line.GetIdentity().GetReplica(), line.GetToken(), line.GetAct() == api.Act_ACT_RETIRE
	if record := j.recordOf(token.GetTerm()); retires || token.GetSeq() > 0 {
		if record == nil || line.GetRecordTerm() != token.GetTerm() || record.GetPrimary() == id || retires && shard.Member(record, id) != nil {
			j.fail(P2, "%s was stopped under %s, with no record of that term that can do without it", id, shard.FormatToken(token))
		}
	}
	// A replica that has lost its token has none to compare, and never runs again.
	if r := j.shard.replica(id); !retires || !r.tokenHarmed || r.bootedSinceHarm {
		j.changed(line, j.atHost)
	}
}

func (j *judge) changed(line *api.Trace, highest map[string]*api.Token) {
	id, token := line.GetIdentity().GetReplica(), line.GetToken()
	for _, before := range []*api.Token{highest[id], j.accepted[id]} {
		if below(token, before) || before != nil && !below(before, token) && before.GetHolder() != token.GetHolder() {
			j.fail(P2, "%s accepted %s of %s after %s of %s", id, shard.FormatToken(token), token.GetHolder(), shard.FormatToken(before), before.GetHolder())
		}
	}
	if line.GetAskedBootId() != line.GetBootId() {
		j.fail(P2, "%s accepted %s, which was meant for another of its runs", id, shard.FormatToken(token))
	}
	if token.GetSeq() == 0 && j.lockedBeforeRun(line) {
		j.fail(P2, "%s accepted %s, whose lock was taken before its run began", id, shard.FormatToken(token))
	}
	if token.GetSeq() == 0 && j.holders[token.GetTerm()] != token.GetHolder() && !j.forgotten[termHolder{token.GetTerm(), token.GetHolder()}] {
		j.fail(P4, "%s accepted %s of %s, who never had the global lock for it", id, shard.FormatToken(token), token.GetHolder())
	}
	if token.GetSeq() > 0 && !slices.ContainsFunc(j.shard.replica(id).machine.cell.agents, func(a *agentNode) bool { return a.name == j.agentOf(token.GetHolder()) }) {
		j.fail(P2, "%s accepted %s of %s, who can't have held its lock in the cell's store", id, shard.FormatToken(token), token.GetHolder())
	}
	highest[id] = token
}

func (j *judge) followed(line *api.Trace) {
	id, term := line.GetIdentity().GetReplica(), line.GetRecordTerm()
	j.firstFollowed[id] = cmp.Or(j.firstFollowed[id], j.world.Now())
	for _, c := range j.commits {
		// A lost region follows its own primaries until it hears of the promotion.
		unheard := len(c.record.GetForks()) > len(j.recordOf(term).GetForks()) && shard.Member(c.record, id) == nil
		if !unheard && c.record.GetTerm() > term && c.at.UnixNano() < line.GetAskedUnixNs() {
			j.fail(P3, "%s was pointed at %s of term %s, after term %s was committed", id, line.GetPrimary(), shard.FormatTerm(term), shard.FormatTerm(c.record.GetTerm()))
		}
	}
	if j.recordOf(term).GetPrimary() != line.GetPrimary() {
		j.fail(P3, "%s was pointed at %s, which no commit names for term %s", id, line.GetPrimary(), shard.FormatTerm(term))
	}
	if !j.hasQuorum(j.recordOf(term), func(id string) bool { return j.shard.replica(id).provenNow() }) {
		j.reached(ConfirmedByAll)
	}
}

// hasQuorum reports whether k of a record's eligible followers are in a set.
func (j *judge) hasQuorum(record *api.Record, in func(id string) bool) bool {
	count := 0
	for _, m := range record.GetCohort() {
		if j.eligible(record, m) && in(m.GetId()) {
			count++
		}
	}
	return count >= int(record.GetPolicy().GetK())
}

// eligible reports whether a member, which may be nil, is a follower that a write quorum can include.
func (j *judge) eligible(record *api.Record, m *api.Member) bool {
	primary := j.shard.replica(record.GetPrimary()).member()
	return m != nil && m.GetId() != primary.GetId() && counts(record.GetPolicy().GetDurability(), primary.GetCell(), m.GetCell())
}

func (j *judge) stored(id string, durable shard.Position) {
	key := replicaTerm{id, durable.Term}
	j.onDisk[key] = max(j.onDisk[key], durable.Index)
}

// acknowledged checks P5 when a primary commits: the entry has been on a write
// quorum's disks, and every later term began with it.
func (j *judge) acknowledged(primary *watchedEngine, p shard.Position) {
	onDisk := func(id string) bool { return j.onDisk[replicaTerm{id, p.Term}] >= p.Index }
	if record := j.recordOf(p.Term); record == nil || primary.State().Durable.Before(p) || !j.hasQuorum(record, onDisk) {
		j.fail(P5, "%s acknowledged %v, which no write quorum has synced", primary.replica.id(), p)
	}
	if !slices.Contains(j.committed, p) {
		j.lastCommit = j.world.Elapsed()
	}
	if i := slices.IndexFunc(j.committed, func(c shard.Position) bool { return c.Term == p.Term }); i >= 0 {
		j.committed[i] = p
	} else {
		j.committed, j.servingSince = append(j.committed, p), j.world.Elapsed()
	}
	for _, o := range j.openings {
		j.mustHold(o, p)
	}
}

// wasAcknowledged reports whether some primary has committed an entry, as its own or as one that it began with.
func (j *judge) wasAcknowledged(p shard.Position) bool {
	return slices.ContainsFunc(j.committed, func(c shard.Position) bool {
		inherited := func(o opening) bool { return o.term == c.Term && o.holds(p) }
		return p.Index <= c.Index && (p.Term == c.Term || slices.ContainsFunc(j.openings, inherited))
	})
}

func (j *judge) opened(o opening) {
	if slices.ContainsFunc(j.openings, func(other opening) bool { return other.term == o.term }) {
		j.fail(P5, "term %s was opened twice", shard.FormatTerm(o.term))
	}
	j.openings = append(j.openings, o)
	j.openedRestored(j.restoreBefore(o.term))
	for _, p := range j.committed {
		j.mustHold(o, p)
	}
}

func (j *judge) mustHold(o opening, p shard.Position) {
	if o.term <= p.Term || o.holds(p) {
		return
	}
	j.reached(WritesLost)
	if shard.LastBreak(j.recordOf(o.term)) <= p.Term && j.owed(p, o.term) != p {
		j.fail(P5, "entry %v was given up, and the record of term %s does not say that any may have been", p, shard.FormatTerm(o.term))
	}
	if p = j.owed(p, o.term); p.Index > 0 && !o.holds(p) {
		j.fail(P5, "entry %v was acknowledged, and %s opened term %s without it, at %v", p, o.replica, shard.FormatTerm(o.term), o.end)
	}
}
