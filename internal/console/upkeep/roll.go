package upkeep

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"cellmend/api"
)

// Rolling says how to roll.
type Rolling struct {
	// Places are the cells and hosts to roll. With none, all are.
	Places []string
	// AtOnce is the most hosts at a time, which are always of one cell.
	AtOnce int
	Resume bool
	// Prepare, unless it is nil, runs for each host once that is drained.
	Prepare func(ctx context.Context, host *api.PlacedHost) error
	// Build, unless it is empty, is the version that each restarted replica must report.
	Build string
}

// Rolled is what a roll has done.
type Rolled struct {
	Hosts     []string `json:"hosts"`
	Restarted int      `json:"restarted"`
	// Left names the hosts that it did not finish.
	Left []string `json:"left"`
	// Resumable means that the roll has left a mark, by which it can be resumed.
	Resumable bool `json:"resumable"`
}

type roll struct {
	*Job
	Rolling
	Rolled
	name string
	// restarted holds the replicas that this run has restarted. Trouble in any of them stops it.
	restarted  restarts
	lastMarked *visit
	// judged names the faults that a restart does not wait out, since its caller judges them.
	judged []string
	// followersOnly means that no drain moves a primary away, so that it is no use to wait for one to be spared.
	followersOnly bool
}

// Roll restarts every replica. It returns what it has done, even if it fails. It then leaves
// a host drained only if the command for that host, or a replica on it, is what failed.
func (j *Job) Roll(ctx context.Context, how Rolling) (Rolled, error) {
	r := &roll{Job: j, Rolling: how, Rolled: Rolled{Hosts: []string{}, Left: []string{}}}
	fleet, err := j.Client.Placement(ctx)
	if err == nil {
		err = r.begin(fleet)
	}
	for err == nil && len(r.Left) > 0 {
		err = r.next(ctx)
	}
	if err == nil && r.lastMarked != nil {
		err = r.note(ctx, r.lastMarked, rollDone)
	}
	return r.Rolled, err
}

func (r *roll) begin(fleet *api.Placement) error {
	if err := CheckCurrent(fleet); err != nil {
		return err
	}
	in := func(h *api.PlacedHost, place string) bool { return place == h.GetName() || place == h.GetCell() }
	for _, place := range r.Places {
		if !slices.ContainsFunc(fleet.GetHosts(), func(h *api.PlacedHost) bool { return in(h, place) }) {
			return fmt.Errorf("no agent knows a cell or host %q", place)
		}
	}
	latest, finished := latestRoll(fleet)
	switch r.name = latest; {
	case !r.Resume:
		r.name = rollAfter(latest)
	case latest == "":
		return errors.New("there is no roll to resume")
	case finished:
		return fmt.Errorf("there is no roll to resume: the latest, the %s, has finished. Leave out --resume", latest)
	}
	if err := r.checkAlone(fleet); err != nil {
		return err
	}
	var begun, rest []string
	for _, h := range fleet.GetHosts() {
		wanted := len(r.Places) == 0 || slices.ContainsFunc(r.Places, func(place string) bool { return in(h, place) })
		switch m := markOf(h); {
		case m == mark{r.name, hostBegun} || m.roll != "" && drainedItself(h):
			begun = append(begun, h.GetName())
		case m.roll == r.name && !r.outdated(fleet, h) || !wanted:
		case !h.GetAlive():
			return fmt.Errorf("%s is down: start it, `cellmend remove %[1]s`, or name the cells and hosts to roll", h.GetName())
		case m.stage == hostBegun:
			begun = append(begun, h.GetName())
		default:
			rest = append(rest, h.GetName())
		}
	}
	if r.Left, r.Resumable = append(append(r.Left, begun...), rest...), r.Resume; r.Resume && len(r.Left) == 0 {
		return fmt.Errorf("there is no roll to resume: the latest, the %s, has done these hosts. Leave out --resume", latest)
	} else if r.Resume {
		r.say("going on with the %s: %d hosts are left", r.name, len(r.Left))
	}
	return nil
}

// outdated reports whether a host has a replica of another version than is expected. Its mark may be of an earlier roll.
func (r *roll) outdated(fleet *api.Placement, host *api.PlacedHost) bool {
	return r.Build != "" && slices.ContainsFunc(fleet.GetShards(), func(s *api.PlacedShard) bool {
		return slices.ContainsFunc(s.GetReplicas(), func(replica *api.PlacedReplica) bool {
			return replica.GetHost() == host.GetName() && replica.GetBuild() != "" && replica.GetBuild() != r.Build
		})
	})
}

// checkAlone fails if another roll has a host drained, or has begun since this one did.
func (r *roll) checkAlone(fleet *api.Placement) error {
	for _, h := range fleet.GetHosts() {
		switch other := markOf(h).roll; {
		case other > r.name:
			r.Resumable = false
			return fmt.Errorf("a later roll, the %s, has begun at %s, and takes this one's place", other, h.GetName())
		case other != "" && other != r.name && drainedItself(h):
			return fmt.Errorf("another roll is at %s. If it has stopped, go on with --resume, or give it up with `cellmend undrain %[1]s`", h.GetName())
		}
	}
	return nil
}

// look returns the fleet once every replica that the roll has restarted plays its part, and the test passes.
func (r *roll) look(ctx context.Context, test func(*api.Placement) error) (*api.Placement, error) {
	return r.awaitFleet(ctx, func(fleet *api.Placement) error {
		if err := r.checkAlone(fleet); err != nil {
			return err
		}
		if stale := fleet.GetStaleCells(); len(stale) > 0 {
			return waitFor("an agent of cell %s to have a current view: see `cellmend status`", stale[0])
		}
		if err := r.allBack(ctx, fleet); err != nil {
			return err
		}
		return test(fleet)
	})
}

// next rolls a few of the hosts that are left.
func (r *roll) next(ctx context.Context) error {
	var batch []*visit
	_, err := r.look(ctx, func(fleet *api.Placement) (err error) {
		batch, err = r.choose(ctx, fleet)
		return err
	})
	if err != nil {
		return err
	}
	for i, v := range batch {
		err = r.enter(ctx, v, i == 0)
		if i > 0 && api.Refused(err, api.Code_CODE_INVALID) {
			batch, err = batch[:i], nil // some shard needs this host while the others are away
			break
		}
		if err != nil {
			break
		}
	}
	if err == nil {
		err = r.restartHosts(ctx, batch)
	}
	if err != nil {
		// The host that it stopped at comes first.
		if len(batch) > 0 {
			r.Left = slices.Insert(slices.DeleteFunc(r.Left, func(name string) bool { return name == batch[0].name() }), 0, batch[0].name())
		}
		return errors.Join(err, r.retreat(ctx, batch))
	}
	for _, v := range batch {
		if err := r.note(ctx, v, hostDone); err != nil {
			return err
		}
		if !drainedItself(v.host) {
			r.lastMarked = v
		}
		r.Hosts, r.Left = append(r.Hosts, v.name()), slices.DeleteFunc(r.Left, func(name string) bool { return name == v.name() })
		r.say("%d of %d: %s is done", len(r.Hosts), len(r.Hosts)+len(r.Left), v.name())
	}
	return nil
}

// choose returns the first hosts of one cell whose shards can each do without them. The others wait for a later turn,
// but an unfinished host is never passed over: a roll may have broken a replica there, and would break one more on the next.
func (r *roll) choose(ctx context.Context, fleet *api.Placement) (batch []*visit, err error) {
	// A host that an operator has removed meanwhile needs no roll.
	r.Left = slices.DeleteFunc(r.Left, func(name string) bool { return FindHost(fleet, name) == nil })
	var firstWait error
	for _, name := range r.Left {
		host := FindHost(fleet, name)
		if len(batch) == r.AtOnce || len(batch) > 0 && host.GetCell() != batch[0].host.GetCell() {
			break
		}
		replicas, err := replicasOn(fleet, name)
		if err == nil && (markOf(host).roll != r.name || !drainedItself(host)) {
			err = r.sparable(ctx, fleet, host, replicas)
		}
		_, waits := errors.AsType[pending](err)
		switch later := waits && markOf(host).stage != hostBegun; {
		case err == nil:
			batch = append(batch, &visit{host: host, replicas: replicas})
		case !later && len(batch) > 0:
			return batch, nil
		case !later:
			return nil, err
		case firstWait == nil:
			firstWait = err
		}
	}
	if len(batch) == 0 {
		return nil, firstWait
	}
	return batch, nil
}

// CheckCurrent fails if a cell's hosts are missing from a placement.
func CheckCurrent(fleet *api.Placement) error {
	if stale := fleet.GetStaleCells(); len(stale) > 0 {
		return fmt.Errorf("no agent of cell %s has a current view, since they or its store are down: see `cellmend status`", stale[0])
	}
	return nil
}
