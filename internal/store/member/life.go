package member

import (
	"context"
	"crypto/rand"
	"errors"
	"net/http"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"

	"cellmend/internal/sched"
	"cellmend/internal/store"
)

// A store that is founded anew, or restored again from one backup, has the ids that it had before, and its terms start again.
// Raft would take a member from the earlier life for one of its own, and keep both histories. So each life gets a
// random name, which its members keep beside their data, and compare before they run together.

// ErrOtherLife means that a member's data is from before the others were emptied or restored.
var ErrOtherLife = errors.New("this member's data is from before the store was last emptied or restored")

const (
	// lifeHeader is on each answer of the peer port. It is empty if the member has no data, or is of 0.2.
	lifeHeader = "Cellmend-Life"
	// newLife is that of a restored member until the store has run.
	newLife = "restored"
	// compareLivesEvery is the pause between two rounds of questions.
	compareLivesEvery = 200 * time.Millisecond
)

// lives counts the members of each life, as far as they answer. It leaves out those that name none.
type lives map[string]int

func (m *member) askLives(ctx context.Context, client *http.Client, own string) lives {
	ctx, cancel := context.WithCancel(ctx)
	var asking sync.WaitGroup
	defer asking.Wait()
	defer cancel()
	answers := make(chan string, len(m.all))
	for _, other := range m.all {
		if other.Name != m.self.Name {
			asking.Go(func() { answers <- askLife(ctx, client, other.Peer) })
		}
	}
	found := lives{own: 1}
	var late <-chan time.Time
	for left := len(m.all) - 1; left > 0; left-- {
		// Once a majority agrees, a member that is silent must not hold a start up for long.
		if late == nil && found[own] > len(m.all)/2 {
			late = time.After(m.Timing.Turn)
		}
		select {
		case life := <-answers:
			found[life]++
		case <-late:
			left = 0
		}
	}
	delete(found, "")
	return found
}

func askLife(ctx context.Context, client *http.Client, peer string) string {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+peer+alivePath, nil)
	if err != nil {
		return ""
	}
	response, err := client.Do(request)
	if err != nil {
		return ""
	}
	response.Body.Close()
	return response.Header.Get(lifeHeader)
}

// ended reports whether a life has been named, and a majority of the members are of others.
func (l lives) ended(life string, members int) bool {
	others := 0
	for other, n := range l {
		if other != life {
			others += n
		}
	}
	return life != "" && life != newLife && others > members/2
}

// clash reports whether a member would meet one of another life. A restored one may join any life that has not ended.
func (l lives) clash(own string, members int) bool {
	for other := range l {
		if own != "" && other != own && other != newLife && (own != newLife || l.ended(other, members)) {
			return true
		}
	}
	return false
}

// awaitOwnLife returns once no member of another life answers, or with ErrOtherLife if that is this one.
func (m *member) awaitOwnLife(ctx context.Context, client *http.Client, own string) error {
	for complained := time.Now(); own != ""; {
		switch found := m.askLives(ctx, client, own); {
		case found.ended(own, len(m.all)):
			return ErrOtherLife
		case !found.clash(own, len(m.all)):
			return nil
		case time.Since(complained) > complainEvery:
			complained = time.Now()
			m.Log.Warn("another member is from before or after the store was last emptied or restored. This one waits until a majority shows which is right, or the other is stopped")
		}
		if !sched.Rest(ctx, compareLivesEvery) {
			return ctx.Err()
		}
	}
	return nil
}

// watchLife raises an alarm if this member started while it could not hear that its life had ended. It returns once it knows.
func (m *member) watchLife(ctx context.Context, client *http.Client, own string, ended alarm) {
	for sched.Rest(ctx, compareLivesEvery) {
		switch found := m.askLives(ctx, client, own); {
		case found.ended(own, len(m.all)):
			ended.raise()
			return
		case found[own] > len(m.all)/2:
			return
		}
	}
}

// learnLife names the store's life unless another member has, and keeps that name.
func (m *member) learnLife(ctx context.Context, server *etcdserver.EtcdServer, door *peerDoor) {
	key := []byte(store.LifeKey)
	read := &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: key}}}
	name := &pb.TxnRequest{
		Compare: []*pb.Compare{{Key: key, Target: pb.Compare_VERSION, TargetUnion: &pb.Compare_Version{}}},
		Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Value: store.LifeValue(rand.Text())}}}, read},
		Failure: []*pb.RequestOp{read},
	}
	select {
	case <-ctx.Done():
		return
	case <-server.ReadyNotify():
	}
	for {
		answer, err := server.Txn(ctx, name)
		if err == nil {
			kept := *door.founded.Load()
			kept.Life = string(answer.GetResponses()[len(answer.GetResponses())-1].GetResponseRange().GetKvs()[0].Value)
			if err = kept.write(m.dir()); err == nil {
				door.founded.Store(&kept)
				return
			}
		}
		if !sched.Rest(ctx, compareLivesEvery) {
			return
		}
	}
}
