package guard

import (
	"time"

	"cellmend/api"
	"cellmend/internal/guard/staleness"
)

// ConfirmFresh implements Gate.
func (g *Guard) ConfirmFresh(applied uint64, bound, timeout time.Duration) error {
	return g.staleness.Confirm(g.record(), applied, bound, timeout)
}

func (g *Guard) askStaleness(m *api.Member, applied uint64) (time.Duration, error) {
	request, vote, made := g.question(m), new(api.Vote), g.beginCall(0)
	request.AppliedIndex = applied
	err := g.opts.Net.Call(endpointOf(m).By(made.lane), request, vote, made.timeout)
	if micros := vote.GetStalenessMicros(); micros < uint64(staleness.Unknown.Microseconds()) {
		return time.Duration(micros) * time.Microsecond, err
	}
	return staleness.Unknown, err
}

// stalenessMicros answers askStaleness.
func (g *Guard) stalenessMicros(request *api.ConfirmRequest) uint64 {
	if request.GetAppliedIndex() == 0 {
		return 0
	}
	return uint64(g.staleness.Staleness(request.GetAppliedIndex(), g.s.Now()).Microseconds())
}
