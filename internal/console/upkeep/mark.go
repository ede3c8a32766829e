package upkeep

import (
	"strings"
	"time"

	"cellmend/api"
)

// A roll keeps its place in the reasons of its hosts' drains, whether those are in force or have ended.
const (
	rollPrefix = "roll of "
	rollStamp  = "2006-01-02T15:04:05.000Z"
)

// stage is how far a roll has got, as it follows the roll's name in the reason of a drain that has ended.
type stage string

const (
	// hostBegun marks a host that the roll has come to, and has not finished.
	hostBegun stage = ", unfinished"
	hostDone  stage = ""
	// rollDone marks one host of a roll that has finished them all.
	rollDone stage = ", finished"
)

// mark is what a roll has noted of a host.
type mark struct {
	// roll names the roll by the time that it began, so that a later one sorts higher. It is empty if there is no mark.
	roll  string
	stage stage
}

func markOf(host *api.PlacedHost) mark {
	reason := host.GetLastDrain().GetReason()
	roll, _, _ := strings.Cut(reason, ",")
	switch _, err := time.Parse(rollPrefix+rollStamp, roll); {
	case err != nil:
		return mark{}
	case drainedItself(host):
		return mark{roll, hostBegun}
	default:
		return mark{roll, stage(reason[len(roll):])}
	}
}

// latestRoll returns the name of the latest roll that has left a mark, and whether it finished.
func latestRoll(fleet *api.Placement) (roll string, finished bool) {
	for _, h := range fleet.GetHosts() {
		if m := markOf(h); m.roll > roll {
			roll, finished = m.roll, m.stage == rollDone
		} else if m.roll == roll {
			finished = finished || m.stage == rollDone
		}
	}
	return roll, finished
}

// rollAfter names a new roll, which sorts after the latest even if that began by a faster clock.
func rollAfter(latest string) string {
	began := time.Now().UTC()
	if earlier, err := time.Parse(rollPrefix+rollStamp, latest); err == nil && began.Sub(earlier) < time.Millisecond {
		began = earlier.Add(time.Millisecond)
	}
	return began.Format(rollPrefix + rollStamp)
}
