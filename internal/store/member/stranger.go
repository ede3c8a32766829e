package member

import (
	"context"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"cellmend/internal/config"
	"cellmend/internal/pki"
)

// Each of raft's connections comes in at some member's peer port, so no message passes between two lives if each port
// asks its callers for theirs. One heartbeat from an earlier life's leader would make a restored member give up its data.

type admittedKey struct{}

// withAdmission is the peer port's ConnContext.
func withAdmission(ctx context.Context, _ net.Conn) context.Context {
	return context.WithValue(ctx, admittedKey{}, new(atomic.Bool))
}

// The headers of a greeting.
const lifeHeader, diskHeader, metHeader = "Cellmend-Life", "Cellmend-Disk", "Cellmend-Met"

// greeting is what a member says of itself on each answer of its peer port. 0.2 says nothing.
type greeting struct {
	life, disk string
	// stage is what peerDoor.stage says.
	stage string
	// met is set if it has let the asker in before, and then on askersDisk.
	met        bool
	askersDisk string
}

func (f founding) greeting(asker string, running bool) greeting {
	g := greeting{life: f.Life, disk: f.Disk}
	if g.askersDisk, g.met = f.Met[asker]; g.life == newLife && running {
		g.life = unnamedLife
	}
	return g
}

func (g greeting) put(h http.Header) {
	h.Set(lifeHeader, g.life)
	h.Set(diskHeader, g.disk)
	if g.met {
		h.Set(metHeader, g.askersDisk)
	}
}

// askGreeting also reports whether the answer was whole, as that of an earlier release is not.
func askGreeting(ctx context.Context, client *http.Client, peer string) (g greeting, whole bool) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+peer+alivePath, nil)
	if err != nil {
		return g, false
	}
	response, err := client.Do(request)
	if err != nil {
		return g, false
	}
	response.Body.Close()
	h := response.Header
	return greeting{life: h.Get(lifeHeader), disk: h.Get(diskHeader), stage: h.Get(stageHeader), met: h.Values(metHeader) != nil, askersDisk: h.Get(metHeader)}, h.Values(diskHeader) != nil
}

// restoredSince reports whether a member has been restored since it ran in the other's life. One that comes late to its own has never run there.
func (g greeting) restoredSince(other greeting) bool {
	return g.life == unnamedLife && other.life != unnamedLife && other.life != newLife && other.met && other.askersDisk != g.disk
}

func callerOf(r *http.Request) string {
	caller, _ := pki.PeerOf(*r.TLS) // the handshake has checked it
	return caller.Name
}

// porter decides which connections may carry raft's messages.
type porter struct {
	*member
	client *http.Client
	door   *peerDoor
	// complained is when it last said why this member is kept out, in seconds since 1970.
	complained atomic.Int64
}

// admits asks about a request's connection until the answer is yes.
func (p *porter) admits(r *http.Request) bool {
	admitted, _ := r.Context().Value(admittedKey{}).(*atomic.Bool)
	if !admitted.Load() {
		name := callerOf(r)
		i := slices.IndexFunc(p.all, func(each config.StoreMember) bool { return each.Name == name })
		admitted.Store(i < 0 || p.meets(r.Context(), p.all[i]))
	}
	return admitted.Load()
}

func (p *porter) meets(ctx context.Context, caller config.StoreMember) bool {
	other, whole := askGreeting(ctx, p.client, caller.Peer)
	kept := p.door.founded.Load()
	own := kept.greeting(caller.Name, true)
	if other.life == newLife {
		other.life = unnamedLife // it has called, so it runs
	}
	switch {
	case own.restoredSince(other):
		if now := time.Now().Unix(); now-p.complained.Load() > int64(complainEvery.Seconds()) {
			p.complained.Store(now)
			p.Log.Warn("this member has been restored, and another still has the data from before. Restore that one too, or empty this one to give the restore up", "other", caller.Name)
		}
		return false
	case whole && other.restoredSince(own), kept.Life != "" && !p.mayMeet(ctx, p.client, kept.Life, other.life):
		return false
	case own.met || !whole:
		return true
	}
	err := p.amend(p.door, func(f *founding) {
		met := map[string]string{caller.Name: other.disk}
		maps.Copy(met, f.Met)
		f.Met = met
	})
	if err != nil {
		p.Log.Warn("can't note another member's disk", "member", caller.Name, "error", err)
	}
	return true
}

// mayMeet reports whether this member and another can be of one life. One that has yet to learn a name may join any that has not ended.
func (m *member) mayMeet(ctx context.Context, client *http.Client, own, other string) bool {
	named := slices.DeleteFunc([]string{own, other}, func(life string) bool { return life == newLife || life == unnamedLife })
	switch {
	case other == "" || other == own || len(named) == 0:
		return true
	case len(named) == 1:
		return !m.askLives(ctx, client, own).ended(named[0], len(m.all))
	}
	return false
}
