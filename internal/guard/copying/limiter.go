package copying

import (
	"time"

	"cellmend/api"
	"cellmend/internal/guard/env"
	"cellmend/internal/sched"
	"cellmend/internal/transport"
)

// askEvery is how often a replica that takes bulk data asks its host for its share of the limits.
const askEvery = 250 * time.Millisecond

// Limiter holds all that one replica takes in bulk to its share of the fleet's limits, which its host works out.
// It never waits for the host. Without an answer, the last share stands.
type Limiter struct {
	*env.Env
	Net transport.Network
	// HostAddr is empty for a replica that no host has told it, which then has no limit.
	HostAddr string

	bucket bucket
	// request is nil unless the host is being asked. That goes on while any copy holds it, and until wanted.
	request *api.ShareRequest
	holders int
	wanted  time.Time
	ended   sched.Signal
}

// hold keeps a share for a copy until release is called. It does not yield.
func (l *Limiter) hold(source *api.Member, soundReplicas uint32) (release func()) {
	l.holders++
	l.want(source, soundReplicas)
	return func() {
		l.holders--
		l.ended.Broadcast()
	}
}

// Pace counts bytes that the engine has taken from a member by its own means, and yields until it may take more.
func (l *Limiter) Pace(source *api.Member, bytes int) {
	now := l.Sched.Now()
	l.bucket.spend(now, bytes)
	wait := l.bucket.wait(now)
	if l.wanted = now.Add(wait + askEvery); l.holders == 0 {
		l.want(source, 0)
	}
	if wait > 0 {
		l.Sched.Sleep(wait)
	}
}

func (l *Limiter) want(source *api.Member, soundReplicas uint32) {
	if l.HostAddr == "" {
		return
	}
	if l.request == nil {
		l.Sched.Go(l.keepAsking)
	}
	l.request = &api.ShareRequest{
		Fleet: l.Identity.GetFleet(), Replica: l.ID(), SourceHost: source.GetHost(), SourceCell: source.GetCell(), SoundReplicas: soundReplicas,
	}
}

func (l *Limiter) keepAsking() {
	host := transport.Endpoint{Name: l.Member.GetHost(), Addr: l.HostAddr}
	for l.holders > 0 || l.Sched.Now().Before(l.wanted) {
		if share := new(api.Share); l.Net.Call(host, l.request, share, l.Timing.Call(0, 0)) == nil {
			l.bucket.rate = float64(share.GetBytesPerSecond())
		}
		l.Sched.Wait(&l.ended, askEvery)
	}
	last := l.request.CloneVT()
	last.Done, l.request = true, nil
	_ = l.Net.Call(host, last, new(api.Share), l.Timing.Call(0, 0)) // if this is lost, the share lapses
}
