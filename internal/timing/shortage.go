package timing

import "time"

// FreeWait is the longest mean wait for a processor that the usual timing allows for.
func (p Policy) FreeWait() time.Duration { return p.Turn / 10 }

// Slack is how much longer than Pause a process may seem to stand still, if its mean wait for a processor is so long.
// A call on a new connection takes dozens of turns at each end, and some waits are far longer than the mean.
func (p Policy) Slack(wait time.Duration) time.Duration {
	return min(max(wait-p.FreeWait(), 0)*(p.Pause/p.FreeWait()), p.GiveUp())
}

// ReportSlack is the most slack by which the report of an outage is put off.
func (p Policy) ReportSlack() time.Duration { return p.Pause / 4 }

// Grown lengthens a time in the proportion that some slack lengthens Pause.
func (p Policy) Grown(d, slack time.Duration) time.Duration {
	return d + time.Duration(float64(d)*float64(slack)/float64(p.Pause))
}

// ShortageLook is the least time between a replica's looks at its waits.
func (p Policy) ShortageLook() time.Duration { return p.Pause / 2 }

// ShortageFades is how long it takes to forget half of the mean wait.
func (p Policy) ShortageFades() time.Duration { return 2 * p.Pause }
