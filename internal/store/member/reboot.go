package member

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"cellmend/internal/sched"
	"cellmend/internal/store/etcd"
)

// A member with no witness may have forgotten entries that it acknowledged, and raft would let it vote them away.
// So it starts only once that can't happen, or else in doubt (docs/protocol.md, rule 6).

const (
	// stageHeader has one of the stages, or else the end of the log of a member that waits.
	stageHeader              = "Cellmend-Stage"
	stageSure, stageDoubtful = "sure", "doubtful"

	// silentPatience is how long a member waits for those that are down, once it could make a majority without them.
	silentPatience = 3 * time.Second
	// anyPatience is how long it waits otherwise.
	anyPatience = 30 * time.Second
)

// waiter is a member that has yet to start.
type waiter struct {
	name string
	end  logEnd
}

// roll is what the members of a store have said of themselves. The absent have not answered at all, and an earlier release gives no stage.
type roll struct {
	members, sure, doubtful, absent int
	waiting                         []waiter
}

func (r roll) majority() int { return r.members/2 + 1 }

func (r roll) answered() int { return r.sure + r.doubtful + len(r.waiting) }

// picks reports whether a waiting member is one of those with the longest logs that make up a bare majority with those that run.
// Once all have answered, that majority includes the longest log of all, which has every entry that was committed. Raft then
// elects no member that lacks one. A lone member has nobody to compare with.
func (r roll) picks(name string) bool {
	if r.answered() < r.members || r.doubtful > 0 || r.members == 1 {
		return false
	}
	ranked := slices.SortedFunc(slices.Values(r.waiting), func(a, b waiter) int {
		return cmp.Or(cmp.Compare(b.end.term, a.end.term), cmp.Compare(b.end.index, a.end.index), cmp.Compare(a.name, b.name))
	})
	return slices.IndexFunc(ranked, func(w waiter) bool { return w.name == name }) < r.majority()-r.sure
}

// patience is how long a member goes on waiting while the roll stays like this.
func (r roll) patience() time.Duration {
	switch {
	case r.members == 1 || r.doubtful > 0:
		return 0
	case r.members-r.absent < r.majority():
		return sched.Forever // it could be of no use yet, and the others may be going on without it
	case r.answered() >= r.majority() && r.answered() < r.members && r.sure < r.majority():
		return silentPatience
	}
	return anyPatience
}

func (m *member) callRoll(ctx context.Context, client *http.Client, own logEnd) roll {
	stages := make([]string, len(m.all))
	var absent atomic.Int32
	var asking sync.WaitGroup
	for i, other := range m.all {
		if other.Name != m.self.Name {
			asking.Go(func() {
				said, answered := askGreeting(ctx, client, other.Peer)
				if stages[i] = said.stage; !answered {
					absent.Add(1)
				}
			})
		}
	}
	asking.Wait()
	r := roll{members: len(m.all), absent: int(absent.Load()), waiting: []waiter{{m.self.Name, own}}}
	for i, stage := range stages {
		var end logEnd
		switch _, err := fmt.Sscan(stage, &end.term, &end.index); {
		case stage == stageSure:
			r.sure++
		case stage == stageDoubtful:
			r.doubtful++
		case err == nil:
			r.waiting = append(r.waiting, waiter{m.all[i].Name, end})
		}
	}
	return r
}

// awaitSafeStart returns once a member that has data may start, and reports whether the store is sure to lose nothing by that.
func (m *member) awaitSafeStart(ctx context.Context, client *http.Client, door *peerDoor) (sure bool, err error) {
	end, err := m.readLogEnd()
	if err != nil {
		return false, fmt.Errorf("reading the log in %s: %w", m.dir(), err)
	}
	if m.witnessed(end) {
		return true, nil
	}
	rest, err := etcd.Open(nil, m.Config, m.cell, m.creds, m.self.Addr)
	if err != nil {
		return false, err
	}
	defer rest.Close()
	m.Log.Info("this member has rebooted, or its files were replaced, so it compares with the others before it votes")
	door.waitingAt.Store(&end)

	// The questions end as soon as the store has done without this member.
	needed, spare := context.WithCancel(ctx)
	var trying sync.WaitGroup
	defer trying.Wait()
	defer spare()
	for _, other := range rest.Members() {
		trying.Go(func() {
			defer other.Close()
			if awaitCommit(needed, other) {
				spare()
			}
		})
	}
	for since, patience := time.Now(), anyPatience; sched.Rest(needed, askEvery); {
		r := m.callRoll(needed, client, end)
		if r.patience() != patience {
			since, patience = time.Now(), r.patience()
		}
		switch {
		case needed.Err() != nil:
		case r.picks(m.self.Name):
			return true, nil
		case time.Since(since) >= patience:
			return false, nil
		}
	}
	return true, ctx.Err()
}

// awaitCommit reports whether the store has committed a new entry. All earlier ones are then on a majority of the members that run.
// The list of alarms goes through raft's log, changes nothing, and is given even by a store that is out of space.
func awaitCommit(ctx context.Context, member *etcd.Client) bool {
	for more := true; more; more = sched.Rest(ctx, askEvery) {
		if member.Do(ctx, func(ctx context.Context, cc *grpc.ClientConn) error {
			_, err := pb.NewMaintenanceClient(cc).Alarm(ctx, &pb.AlarmRequest{Action: pb.AlarmRequest_GET})
			return err
		}) == nil {
			return true
		}
	}
	return false
}

// stage is what a member tells another that has rebooted. It is "" until the member knows.
func (d *peerDoor) stage(running *runningServer) string {
	switch end := d.waitingAt.Load(); {
	case running != nil && running.doubts.any():
		return stageDoubtful
	case running != nil:
		return stageSure
	case end != nil:
		return fmt.Sprint(end.term, end.index)
	case d.empty.Load():
		return "0 0"
	}
	return ""
}
