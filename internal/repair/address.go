package repair

import (
	"time"

	"cellmend/api"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
)

// A host can be given another address, and its replicas go with it. Records have the old one until a term change
// replaces it, and that change must reach the replica first. So it is looked for on its host, and says where it listens.

// Located returns members at the addresses that their answers give.
func (a Answers) Located(members []*api.Member) []*api.Member {
	located := make([]*api.Member, len(members))
	for i, m := range members {
		located[i] = shard.Located(m, a[m.GetId()])
	}
	return located
}

// onItsHost returns a member on its host's machine, if that is known.
func (t *Tools) onItsHost(m *api.Member) *api.Member {
	if t.FindHost == nil {
		return m
	}
	return shard.OnMachineOf(m, t.FindHost(m.GetHost()).GetAddr())
}

// askWherever asks a replica at its address, and at once on its host's machine if that is another. Either may be out of date.
func (t *Tools) askWherever(m *api.Member, request *api.StatusRequest, timeout time.Duration) (*api.Status, error) {
	ask := func(m *api.Member) (*api.Status, error) {
		status := new(api.Status)
		return status, t.Net.Call(Endpoint(m), request, status, timeout)
	}
	moved := t.onItsHost(m)
	if moved == m {
		return ask(m)
	}
	var (
		answer  *api.Status
		failure error
		ended   sched.Signal
	)
	open := 2
	for _, at := range []*api.Member{m, moved} {
		t.Sched.Go(func() {
			if status, err := ask(at); err == nil {
				answer = status
			} else {
				failure = err // if one address is silent, the replica may be alive there
			}
			open--
			ended.Broadcast()
		})
	}
	if sched.Until(t.Sched, &ended, sched.Forever, func() bool { return answer != nil || open == 0 }); answer != nil {
		return answer, nil
	}
	return new(api.Status), failure
}
