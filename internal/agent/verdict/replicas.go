package verdict

import (
	"iter"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/fault"
	"cellmend/internal/timing"
)

// tallies sums up what the replicas say of themselves, by host.
func tallies(answers iter.Seq2[string, *api.Status], t timing.Policy) map[string]*api.ReplicaTally {
	byHost, syncs := map[string]*api.ReplicaTally{}, map[string][]uint32{}
	for host, status := range answers {
		if byHost[host] == nil {
			byHost[host] = new(api.ReplicaTally)
		}
		count(byHost[host], status, t)
		syncs[host] = append(syncs[host], status.GetVitals().GetSyncMicros())
	}
	for host, tally := range byHost {
		tally.SyncMicros = median(syncs[host])
	}
	return byHost
}

// median sorts some values, and returns the middle one, or the higher of the middle two.
func median(values []uint32) uint32 {
	if slices.Sort(values); len(values) == 0 {
		return 0
	}
	return values[len(values)/2]
}

func count(tally *api.ReplicaTally, status *api.Status, t timing.Policy) {
	add := func(to *uint32, counts bool) {
		if counts {
			*to++
		}
	}
	tally.Answering++
	add(&tally.Primaries, status.GetLeading())
	// One that is cut off stalls on the best of machines.
	add(&tally.SlowPrimaries, status.GetLeading() && status.GetFlow() != api.Flow_FLOW_OK && !status.GetCutOff())
	add(&tally.SlowDisks, fault.SlowDisk(t, status))
	add(&tally.Waiting, fault.Slack(status) >= t.Pause)
	add(&tally.Crowded, status.GetVitals().GetCrowded() || status.GetVitals().GetBulkLoad())
}

// A replica that is short of processors slows its timers, and says by how much. That is its slack, and the agent waits as much
// longer for it. A verdict says whether to act, and the slack how long an answer may take.

// reportedSlack is the most slack that some replicas have lately reported.
type reportedSlack struct {
	slack time.Duration
	// until is when the next report would have come.
	until time.Time
}

func (r reportedSlack) at(now time.Time) time.Duration {
	if now.After(r.until) {
		return 0
	}
	return r.slack
}

// machineSlack is that of one machine's replicas.
type machineSlack struct {
	// seconded is most as it was when a replica last reported after another. The latest to report is last.
	most, seconded reportedSlack
	last           string
}

// HearSlack takes the slack from an answer of a replica of the agent's cell.
func (ms *Machines) HearSlack(replica *api.Member, slack time.Duration) {
	if slack == 0 {
		return
	}
	now, m := ms.Sched.Now(), &ms.machine(replica.GetHost()).slack
	for _, r := range []*reportedSlack{&m.most, &ms.slack} {
		if slack >= r.at(now) {
			*r = reportedSlack{slack, now.Add(ms.Timing.Machine().SlackLasts() + 2*slack)}
		}
	}
	if m.last != "" && m.last != replica.GetId() {
		m.seconded = m.most
	}
	m.last = replica.GetId()
}

// Slack is the most of any replica on a machine. They speak for their neighbours, which may never have answered.
func (ms *Machines) Slack(host string) time.Duration {
	return ms.machine(host).slack.most.at(ms.Sched.Now())
}

// SecondedSlack is Slack, but not on one replica's word alone, since a limit of its own can starve that one.
func (ms *Machines) SecondedSlack(host string) time.Duration {
	return ms.machine(host).slack.seconded.at(ms.Sched.Now())
}

// CellSlack is the most of any replica in the cell.
func (ms *Machines) CellSlack() time.Duration { return ms.slack.at(ms.Sched.Now()) }
