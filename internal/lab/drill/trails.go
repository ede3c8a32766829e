package drill

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"cellmend/api"
	"cellmend/internal/host"
	"cellmend/internal/lab"
	"cellmend/internal/lab/history"
	"cellmend/internal/sched"
	"cellmend/internal/trail"
)

// trailsEvery is the least time between two readings of the audit trails. They
// are read while the drill runs, since each keeps only its newest lines.
const trailsEvery = 2 * time.Second

// trails copies the audit trails of this machine's hosts and replicas into the history.
type trails struct {
	history *history.Writer
	hosts   []lab.Process
	// since leaves out what an earlier history of this machine has.
	since time.Time

	mu      sync.Mutex
	readers map[string]*trail.Reader // by directory
	// latest is when each replica's last copied line was done, so that the trail
	// of one that is retired can be taken up again where it has been moved to.
	latest map[string]int64
}

func (t *trails) follow(ctx context.Context) {
	for pause := trailsEvery; sched.Rest(ctx, pause); {
		began := time.Now()
		t.read()
		t.history.Flush()
		pause = max(trailsEvery, 20*time.Since(began))
	}
}

// restart reads the last of some hosts' trails before their disks are emptied. Nothing
// more is read until the function returned is called, and theirs then start afresh.
func (t *trails) restart(hosts map[string]bool) (emptied func()) {
	t.read()
	t.mu.Lock()
	for _, h := range filter(t.hosts, func(h lab.Process) bool { return hosts[h.Name] }) {
		maps.DeleteFunc(t.readers, func(dir string, _ *trail.Reader) bool { return strings.HasPrefix(dir+"/", h.DataDir+"/") })
	}
	return t.mu.Unlock
}

func (t *trails) read() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, h := range t.hosts {
		layout := host.Layout{Data: h.DataDir}
		t.copy(layout.Data, false)
		promises, _ := filepath.Rel(layout.Dir(""), layout.PromiseDir("")) // one is inside the other
		for _, parent := range []string{layout.Dir(""), layout.Retired()} {
			entries, _ := os.ReadDir(parent) // a host with no such replicas has no such directory
			for _, entry := range entries {
				t.copy(filepath.Join(parent, entry.Name(), promises), parent == layout.Retired())
			}
		}
	}
}

func (t *trails) copy(dir string, retired bool) {
	if t.readers[dir] == nil {
		t.readers[dir] = trail.NewReader(dir)
	}
	lines, err := t.readers[dir].Next()
	if err != nil && t.since.IsZero() {
		t.history.Add(history.Event{Problem: &history.Problem{Text: fmt.Sprintf("%s: %v", dir, err), Hole: []string{"P2", "P3", "P4"}}})
	}
	for _, line := range lines {
		act := actOf(line)
		if time.Unix(0, act.Done).Before(t.since) || retired && act.Done <= t.latest[act.Replica] {
			continue
		}
		if line.GetAct() < api.Act_ACT_START {
			t.latest[act.Replica] = act.Done
		}
		t.history.Add(history.Event{Act: act})
	}
}

func actOf(line *api.Trace) *history.Act {
	word := func(name fmt.Stringer, prefix string) string {
		return strings.ReplaceAll(strings.ToLower(strings.TrimPrefix(name.String(), prefix)), "_", "-")
	}
	act := &history.Act{
		Kind: word(line.GetAct(), "ACT_"), Shard: line.GetIdentity().GetShard(), Replica: line.GetIdentity().GetReplica(),
		Boot: line.GetBootId(), AskedBoot: line.GetAskedBootId(), Asked: line.GetAskedUnixNs(), Done: line.GetDoneUnixNs(),
		Term: line.GetToken().GetTerm(), Seq: line.GetToken().GetSeq(), Holder: line.GetToken().GetHolder(),
		RecordTerm: line.GetRecordTerm(), Primary: line.GetPrimary(),
	}
	if refusal := line.GetRefusal(); refusal != nil {
		act.Refused = word(refusal.GetCode(), "CODE_")
	}
	return act
}
