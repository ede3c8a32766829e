package fault

import (
	"errors"
	"fmt"

	"cellmend/api"
	"cellmend/internal/timing"
)

// Hung names the fault of a follower whose process runs and does not answer.
const Hung = "hung"

// processFaults are those of a replica that has no place in its shard, or does not answer.
func processFaults(p timing.Policy) Faults {
	const replica, report = api.Scope_SCOPE_REPLICA, api.Scope_SCOPE_REPORT
	return Faults{
		{
			Name: "surplus", Scope: replica, Remedy: Retire, Patience: p.Answer(),
			Test:   "it is neither in the cohort nor an observer, and is not about to join",
			Advice: "Its host keeps the retired data until you delete it.",
			ofReplica: func(r *Replica) string {
				// It can't be retired in an open term, whose cure may need its answer.
				return when(!r.HostGone && !r.Open() && r.surplus(), "the newest record has no place for it")
			},
		},
		{
			Name: "host-gone", Scope: replica, Remedy: Replace,
			Test:   fmt.Sprintf("neither it nor its host has answered for %v, the host's lease ran out or the primary misses it too, and the host is not drained", p.HostGone()),
			Advice: "Bring the machine back, or make sure that the cell has a host with no replica of this shard.",
			ofReplica: func(r *Replica) string {
				return when(r.Status == nil && r.HostGone && r.Wanted() && !r.Replaced, "neither it nor its host answers")
			},
		},
		{
			// The patience lets an agent with an old record learn that the replica was retired.
			Name: "replica-lost", Scope: replica, Remedy: Replace, Patience: p.FirstAnswer(),
			Test:      "its host has no trace of it, or no readable copy of its token, so it can never run again",
			Advice:    "Check the host's disk, and make sure that the cell has a host with room.",
			ofReplica: func(r *Replica) string { return when(r.Status == nil && r.Wanted() && !r.Replaced, r.Lost()) },
		},
		{
			Name: "never-started", Scope: replica, Remedy: Start, Ordered: true, Replaceable: true,
			Test: "it has been placed, and has never run", Advice: "Read the replica's log on its host.",
			ofReplica: func(r *Replica) string {
				return withCause(when(r.stopped() && r.Process.GetPromise().GetBootId() == 0, "its host has never run it"), r.Process.GetExit())
			},
		},
		{
			Name: "exited", Scope: replica, Remedy: Start, Replaceable: true,
			Test: "its host reports that its process is not running", Advice: "If it keeps exiting, read the replica's log on its host.",
			ofReplica: func(r *Replica) string {
				return withCause(when(r.stopped(), "its host reports that it exited"), r.Process.GetExit())
			},
		},
		{
			Name: Hung, Scope: replica, Remedy: Restart, Replaceable: true,
			Test: fmt.Sprintf("a follower's process runs, but is silent for %v (%v if its primary still hears it, and longer with much data), or has neither listened nor loaded any data for %v",
				p.Hung(0, true), p.Hung(0, false), p.GiveUp()),
			Advice:    "Check the machine's load, and the network between the agent and the replica.",
			ofReplica: func(r *Replica) string { return when(!r.named(), r.Hung(p)) },
		},
		{
			Name: "restarts-failed", Scope: replica, Remedy: Replace, Replaceable: true,
			Test:   fmt.Sprintf("a follower has not worked for %v, and its latest start does not answer either", p.GiveUp()),
			Advice: "Check its disk, and read the replica's log on its host.",
			ofReplica: func(r *Replica) string {
				silent := r.Status == nil && r.Process.GetRunning() && r.Record != nil && !r.named()
				return when(silent && r.GivenUp && r.Wanted() && !r.Replaced && r.Hung(p) == "", "no start has brought it back")
			},
		},
		{
			Name: "host-failing", Scope: replica, Remedy: Replace, Replaceable: true, Patience: p.Answer(),
			Test:   "it does not answer, and its host answers with an error",
			Advice: "The evidence has the host's error. Check its disk.",
			ofReplica: func(r *Replica) string {
				if _, refused := errors.AsType[*api.Refusal](r.HostError); !refused || r.Status != nil || r.Lost() != "" {
					return ""
				}
				return r.HostError.Error()
			},
		},
		{
			// An agent only reports it, beside any other fault, so no observation is classified as it.
			Name: ShortOfProcessors, Scope: report, Remedy: None, Wait: api.Wait_WAIT_OPERATOR,
			Test:   "it waits so long for a processor that its timers run at half speed or less, and clients may wait for seconds",
			Advice: "Take load off its machine, or add hosts and `cellmend rebalance`. Until then, repairs and failovers take longer.",
		},
		{
			// An agent does not watch such a replica, so this too is only reported.
			Name: NotPlaced, Scope: report, Remedy: None, Wait: api.Wait_WAIT_OPERATOR,
			Test: "its host has registered it with no placement that a trusted agent or operator has signed, so it is neither served nor repaired",
			Advice: "After a change of certificate authority, `cellmend apply` places the observers again. " +
				"If nobody placed it, revoke its host's certificate.",
		},
		{
			Name: "unreachable", Scope: report, Remedy: None, Wait: api.Wait_WAIT_HOST, Patience: p.Answer(), Interim: true,
			Test: "it does not answer, and its host does not say that it exited", Advice: "Check its host, and the network to it.",
			ofReplica: func(r *Replica) string {
				switch {
				case r.Unreachable == nil, (r.HostGone || r.Lost() != "") && (r.Replaced || r.surplus()):
					return ""
				case r.Process.GetRunning() && r.Silence == 0 && r.Process.GetProgress() > 0:
					return "it is loading its data, and does not listen yet"
				}
				return r.Unreachable.Error()
			},
		},
	}
}
