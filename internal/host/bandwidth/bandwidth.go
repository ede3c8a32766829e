package bandwidth

import (
	"cmp"
	"maps"
	"time"

	"cellmend/api"
	"cellmend/internal/config"
	"cellmend/internal/sched"
	"cellmend/internal/timing"
	"cellmend/internal/transport"
)

// keeper is one host's part. Its methods need the scheduler's turn.
type keeper struct {
	sched      sched.Scheduler
	net        transport.Network
	config     func() *config.Config
	timing     timing.Policy
	host, cell string

	// claims are on the limits that this host keeps.
	claims map[claimKey]claim
	// remote has what other keepers last gave this host's replicas.
	remote map[claimKey]*remoteShare
	// silentUntil has the hosts of this cell that are passed over for now.
	silentUntil map[string]time.Time
}

// claimKey names one receiver's use of one limit. fromCell is empty for a host's limit.
type claimKey struct{ replica, fromCell string }

type claim struct {
	weight uint64
	lapses time.Time
}

type remoteShare struct {
	rate   uint64
	asking bool
	lapses time.Time
}

// Register has a host of the configuration answer ShareRequests. The hosts and limits are read anew for each.
func Register(mux *transport.Mux, s sched.Scheduler, net transport.Network, cfg func() *config.Config, self *api.Host) {
	k := &keeper{
		sched: s, net: net, config: cfg, timing: timing.Default(), host: self.GetName(), cell: self.GetCell(),
		claims: map[claimKey]claim{}, remote: map[claimKey]*remoteShare{}, silentUntil: map[string]time.Time{},
	}
	transport.Handle(mux, k.serve, transport.RoleHost)
}

func (k *keeper) serve(_ transport.Peer, request *api.ShareRequest) (*api.Share, error) {
	if request.GetFleet() != k.config().Fleet {
		return nil, api.Refuse(api.Code_CODE_WRONG_IDENTITY, "%s is of fleet %s, not %q", k.host, k.config().Fleet, request.GetFleet())
	}
	now := k.sched.Now()
	maps.DeleteFunc(k.claims, func(_ claimKey, c claim) bool { return now.After(c.lapses) })
	maps.DeleteFunc(k.remote, func(_ claimKey, r *remoteShare) bool { return now.After(r.lapses) })
	if request.GetLimit() != api.Limit_LIMIT_ALL {
		return &api.Share{BytesPerSecond: k.ownShare(request)}, nil
	}
	about := func(limit api.Limit) *api.ShareRequest {
		one := request.CloneVT()
		one.Limit = limit
		return one
	}
	share := new(api.Share)
	for _, rate := range [...]uint64{
		k.ownShare(about(api.Limit_LIMIT_HOST)),
		k.latestShare(about(api.Limit_LIMIT_HOST), k.askSource),
		k.latestShare(about(api.Limit_LIMIT_BETWEEN_CELLS), k.askCell),
	} {
		if rate > 0 {
			share.BytesPerSecond = min(cmp.Or(share.GetBytesPerSecond(), rate), rate)
		}
	}
	return share, nil
}

// limitOf returns the whole of the limit that a request is about, or 0 if there is none.
func (k *keeper) limitOf(request *api.ShareRequest) (claimKey, uint64) {
	if from := request.GetSourceCell(); request.GetLimit() == api.Limit_LIMIT_BETWEEN_CELLS {
		return claimKey{request.GetReplica(), from}, uint64(k.config().CopyLimits.Between(from, k.cell))
	}
	return claimKey{replica: request.GetReplica()}, uint64(k.config().CopyLimits.Host)
}

// weightOf gives a shard four times as much for each sound replica that it has fewer than three.
func weightOf(soundReplicas uint32) uint64 {
	const usual, plenty = 2, 3
	return 1 << (2 * (plenty - min(cmp.Or(soundReplicas, usual), plenty)))
}

// ownShare divides a limit that this host keeps. It does not yield.
func (k *keeper) ownShare(request *api.ShareRequest) uint64 {
	key, limit := k.limitOf(request)
	if delete(k.claims, key); limit == 0 || request.GetDone() {
		return 0
	}
	k.claims[key] = claim{weightOf(request.GetSoundReplicas()), k.sched.Now().Add(k.timing.TicketLasts())}
	var total uint64
	for other, c := range k.claims {
		if other.fromCell == key.fromCell {
			total += c.weight
		}
	}
	return limit * k.claims[key].weight / total
}

// latestShare returns what another keeper last said, and has it asked again. Until it first answers,
// the limit is divided among the copies that this host knows of. It does not yield.
func (k *keeper) latestShare(request *api.ShareRequest, ask func(*api.ShareRequest) (uint64, error)) uint64 {
	key, limit := k.limitOf(request)
	if limit == 0 {
		return 0
	}
	r := k.remote[key]
	if r == nil {
		r = &remoteShare{rate: k.ownShare(request)}
		k.remote[key] = r
	}
	if r.lapses = k.sched.Now().Add(k.timing.TicketLasts()); !r.asking {
		r.asking = true
		k.sched.Go(func() {
			if rate, err := ask(request); err == nil && !request.GetDone() {
				r.rate = rate
			}
			r.asking = false
		})
	}
	return r.rate
}

func (k *keeper) askSource(request *api.ShareRequest) (uint64, error) {
	host, _, err := k.config().Host(request.GetSourceHost())
	if err != nil {
		return 0, err
	}
	return k.ask(host, request)
}

func (k *keeper) askCell(request *api.ShareRequest) (uint64, error) {
	cell, err := k.config().Cell(k.cell)
	if err != nil {
		return 0, err
	}
	for _, host := range cell.Hosts {
		if k.sched.Now().Before(k.silentUntil[host.Name]) {
			continue
		}
		if rate, err := k.ask(host, request); err == nil {
			return rate, nil
		}
		k.silentUntil[host.Name] = k.sched.Now().Add(k.timing.LongestPoll())
	}
	return 0, transport.ErrSilent
}

func (k *keeper) ask(host config.Host, request *api.ShareRequest) (uint64, error) {
	if host.Name == k.host {
		return k.ownShare(request), nil
	}
	share := new(api.Share)
	err := k.net.Call(transport.Endpoint{Name: host.Name, Addr: host.Addr}, request, share, k.timing.Answer())
	return share.GetBytesPerSecond(), err
}
