package store_test

import (
	"testing"
	"time"

	"cellmend/internal/store"
)

// ends are the ways in which a holder whose lock was seized can let go of it.
func ends() map[string]func(a *agent, lock store.Lock) {
	return map[string]func(*agent, store.Lock){
		"release": (*agent).release,
		"leave":   func(a *agent, _ store.Lock) { a.do(a.Leave) },
		"crash": func(a *agent, _ store.Lock) {
			a.process.Stop()
			a.r.world.Run(10 * time.Second)
		},
	}
}

func (a *agent) mustSeize(replica string) (lock store.ReplicaLock) {
	a.r.t.Helper()
	var err error
	a.do(func() { lock, err = a.Cell().Seize(replica, 0) })
	a.r.wantError("seizing "+replica, err, nil)
	return lock
}

func TestSeizedReplicaLockOutlivesItsOldHolder(t *testing.T) {
	for name, end := range ends() {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			one, two, three := r.join("a1"), r.join("a2"), r.join("a3")
			old := one.mustLock("r", 5000)
			seized := two.mustSeize("r")
			if seized.Seq() <= old.Seq() {
				t.Fatalf("seq %d followed %d", seized.Seq(), old.Seq())
			}
			end(one, old)
			_, err := three.lock("r", 0)
			r.wantError("a lock after the old holder let go", err, store.ErrLocked)
			two.release(seized)
			three.mustLock("r", 0)
		})
	}
}

func TestOldHolderCannotTakeASeizedLockOverAgain(t *testing.T) {
	r := newRig(t)
	one, two := r.join("a1"), r.join("a2")
	old := one.mustLock("r", 0)
	two.mustSeize("r")
	one.do(old.Release)
	_, err := one.lock("r", 0)
	r.wantError("a lock straight after the release", err, store.ErrLocked)
}

func TestSeizedShardLockOutlivesItsOldHolder(t *testing.T) {
	for name, end := range ends() {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			one, two := r.join("a1"), r.join("b1")
			first := one.change("s")
			old := one.reserve("s")
			seized, err := two.claim(store.Claim{Shard: "s", Record: first, Seize: true})
			if r.wantError("seizing a failover's lock", err, nil); seized.Term() <= old.Term() {
				t.Fatalf("term %d followed %d", seized.Term(), old.Term())
			}
			_, err = one.commit("s", old)
			r.wantError("the old holder's commit", err, store.ErrLost)
			end(one, old)
			_, err = two.commit("s", seized)
			r.wantError("the new holder's commit", err, nil)
		})
	}
}

func TestSeizingWithAnOldRecordTakesNothing(t *testing.T) {
	r := newRig(t)
	one, two := r.join("a1"), r.join("b1")
	first := one.change("s")
	one.change("s")
	held := one.reserve("s")
	_, err := two.claim(store.Claim{Shard: "s", Record: first, Seize: true})
	r.wantError("a stale claim", err, store.ErrSuperseded)
	_, err = one.commit("s", held)
	r.wantError("the holder's commit", err, nil)
}
