package check

import (
	"cmp"
	"fmt"

	"cellmend/internal/lab/history"
)

// tokens judges P2: whatever changes a replica does so under a token no lower
// than any that the replica or its host had accepted, and one token has one holder.
type tokens struct {
	clock
	p2       *Promise
	replicas map[string]*replicaTokens
}

// replicaTokens follows the two trails that speak of one replica: its own and
// its host's. Each is in the order of effect; between them only time can tell.
type replicaTokens struct {
	own, host trail
	// forgot says that a fault hit its stored tokens at forgotAt, and it has not booted since. If all
	// are lost it can only be retired, and its host has nothing to check that request against.
	forgot   bool
	forgotAt int64
}

type trail struct {
	highest *history.Act
	// recent are the latest acts, which the other trail may not have reached yet.
	recent []*history.Act
}

// recentActs is more than a replica does between two readings of its trails.
const recentActs = 32

func compareTokens(a, b *history.Act) int {
	return cmp.Or(cmp.Compare(a.Term, b.Term), cmp.Compare(a.Seq, b.Seq))
}

func (t *tokens) forget(replicas []string, at int64) {
	for _, name := range replicas {
		replica := entry(t.replicas, name)
		replica.forgot, replica.forgotAt = true, at
	}
}

func (t *tokens) act(a *history.Act) {
	t.p2.Checked++
	if a.Refused != "" {
		return
	}
	replica := entry(t.replicas, a.Replica)
	if a.Kind == "boot" && a.Asked > replica.forgotAt {
		replica.forgot = false
	}
	if a.Kind == "retire" && replica.forgot {
		return
	}
	same, other := &replica.own, &replica.host
	switch a.Kind {
	case "start", "kill", "retire":
		same, other = other, same
	case "mend", "fence", "sync":
		if a.AskedBoot != a.Boot {
			t.fail(fmt.Sprintf("%s accepted a token that was meant for boot %x", a.Replica, a.AskedBoot), a)
		}
	}
	if same.highest != nil {
		t.inOrder(same.highest, a)
	}
	if same.highest == nil || compareTokens(a, same.highest) > 0 {
		same.highest = a
	}
	if other.highest != nil {
		t.byTime(other.highest, a)
	}
	for _, b := range other.recent {
		if b != other.highest {
			t.byTime(b, a)
		}
	}
	same.recent = append(same.recent[max(0, len(same.recent)-recentActs+1):], a)
}

// byTime judges two acts unless they overlapped.
func (t *tokens) byTime(a, b *history.Act) {
	switch {
	case a.Done < b.Asked:
		t.inOrder(a, b)
	case b.Done < a.Asked:
		t.inOrder(b, a)
	}
}

func (t *tokens) inOrder(first, then *history.Act) {
	switch order := compareTokens(then, first); {
	case order < 0:
		t.fail(then.Replica+" acted under a token lower than one already accepted", first, then)
	case order == 0 && then.Holder != first.Holder:
		t.fail(then.Replica+" accepted one token from two holders", first, then)
	}
}

func (t *tokens) fail(text string, acts ...*history.Act) {
	f := history.Finding{Text: text, Shard: acts[0].Shard}
	for _, a := range acts {
		f.Evidence = append(f.Evidence, t.describe(a))
	}
	t.p2.broken(f)
}
