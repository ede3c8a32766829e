package drill

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"cellmend/internal/lab"
)

// The kinds of target that are several processes.
const (
	kindFleet = "fleet"
	kindCell  = "cell"
	kindShard = "shard"
	// kindMachine is a host with its replicas, and on real machines whatever else runs there.
	kindMachine = "machine"
)

// The roles that a replica can have at the time of a step.
const (
	rolePrimary  = "primary"
	roleFollower = "follower"
	roleObserver = "observer"
)

// target picks what a step hits. An empty field picks any.
type target struct {
	kind, role                     string
	name, cell, host, shard, group string
	// cells are those of the target's region, if it names one.
	cells []string
	// These four name sets.
	set, shardsOf, within, except string
	// With neither count nor share, all that match are picked.
	count int
	share float64
	// overlap allows a replica that is still in trouble from another fault.
	overlap bool
}

func (t *target) composite() bool {
	return slices.Contains([]string{kindFleet, kindCell, kindShard, kindMachine}, t.kind)
}

func targetKinds() []string {
	return []string{
		string(lab.Replica), string(lab.Host), string(lab.Agent), string(lab.CellStore), string(lab.GlobalStore),
		string(lab.Gateway), string(lab.Client), kindShard, kindMachine, kindCell, kindFleet,
	}
}

func (r *reader) readTarget(path string, w *targetSection, s *step, usual string) (*target, error) {
	count, _ := scaled(r, w.Count)
	t := &target{
		kind: string(w.Kind), role: string(w.Role), name: string(w.Name), cell: string(w.Cell), host: string(w.Host),
		shard: string(w.Shard), group: string(w.Group), set: string(w.Set), shardsOf: string(w.ShardsOf), within: string(w.Within), except: string(w.Except),
		count: int(math.Ceil(min(count, math.MaxInt32))), share: float64(w.Share), overlap: w.Overlap,
	}
	for _, set := range [][2]string{{"set", t.set}, {"shards-of", t.shardsOf}, {"within", t.within}, {"except", t.except}} {
		if chooser := r.sets[set[1]]; set[1] != "" && (chooser == nil || chooser.at > s.at) {
			return nil, r.Errorf(path+"."+set[0], "no earlier step names a set %q with as", set[1])
		}
	}
	if err := cmp.Or(r.named(path+".cell", w.Cell, kindCell), r.named(path+".host", w.Host, string(lab.Host)), r.named(path+".shard", w.Shard, kindShard)); err != nil {
		return nil, err
	}
	if t.group != "" {
		if err := r.group(path+".group", w.Group); err != nil {
			return nil, err
		}
	}
	for _, cell := range r.Topology.Cells {
		if w.Region != "" && cell.Region == string(w.Region) {
			t.cells = append(t.cells, cell.Name)
		}
	}
	if w.Region != "" && len(t.cells) == 0 {
		return nil, r.Errorf(path+".region", "the fleet has no region called %q", w.Region)
	}
	implied := r.impliedKind(t)
	if t.name != "" && implied == "" {
		return nil, r.Errorf(path+".name", "the fleet has nothing called %q", t.name)
	}
	ofShards := t.shard != "" || t.group != "" || t.shardsOf != ""
	if usual == kindCell && ofShards {
		usual = string(lab.Replica)
	}
	t.kind = cmp.Or(t.kind, implied, usual)
	replicas := t.kind == string(lab.Replica)
	switch {
	case !slices.Contains(targetKinds(), t.kind):
		return nil, r.Errorf(path+".kind", "there is no kind %q: use one of %s", t.kind, strings.Join(targetKinds(), ", "))
	case !slices.Contains([]string{"", rolePrimary, roleFollower, roleObserver}, t.role):
		return nil, r.Errorf(path+".role", "a role is primary, follower or observer, not %q", t.role)
	case implied != "" && implied != t.kind && (implied != string(lab.Host) || t.kind != kindMachine):
		return nil, r.Errorf(path+".kind", "the rest of this target picks a %s, not a %s", implied, t.kind)
	case ofShards && !replicas && t.kind != kindShard, t.host != "" && !replicas && t.kind != string(lab.Host) && t.kind != kindMachine,
		(t.cell != "" || t.cells != nil) && (t.kind == kindShard || t.kind == kindFleet):
		return nil, r.Errorf(path, "a %s can't be picked that way; give another kind", t.kind)
	case r.Has(path+".count") && t.count == 0 && w.Count.or(len(Sizes()), 0) == 0, r.Has(path+".share") && t.share == 0, t.count > 0 && t.share > 0:
		return nil, r.Errorf(path, "give a count or a share above zero, or neither for all that match")
	}
	if most := r.most(t); t.count > most {
		return nil, r.Errorf(path+".count", "the fleet has only %d that could match", most)
	}
	return t, nil
}

// impliedKind is the kind that a target's name, set or role leaves no choice about.
func (r *reader) impliedKind(t *target) string {
	shard, _, dashed := strings.Cut(t.name, "-")
	switch {
	case r.names[t.name] != "":
		return r.names[t.name]
	case t.name != "" && (!dashed || r.names[shard] != kindShard):
		return ""
	case t.set != "":
		return r.sets[t.set].target.kind
	case t.name != "" || t.role != "":
		return string(lab.Replica)
	}
	return ""
}

// most bounds how many a target can match.
func (r *reader) most(t *target) int {
	switch {
	case t.role == rolePrimary || t.kind == kindShard:
		return len(r.Topology.Shards())
	case t.kind == string(lab.Replica) || t.kind == kindMachine || t.kind == string(lab.Host):
		return max(r.Topology.Replicas(), len(r.names)) // there are more hosts on many machines
	case t.kind == kindFleet:
		return 1
	case t.kind == kindCell || t.kind == string(lab.Client):
		return len(r.Topology.Cells)
	}
	parts := slices.DeleteFunc(r.Topology.Parts(), func(p lab.Process) bool { return string(p.Kind) != t.kind || t.cell != "" && p.Cell != t.cell })
	return len(parts)
}
