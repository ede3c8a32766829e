package repair_test

import (
	"testing"

	"cellmend/api"
)

func TestThePrimarysReplacementWaitsForItsSlots(t *testing.T) {
	s := serving("a1 b1 c1", "a1 b1 c1 a2")
	s.Registered = []*api.Registration{{Member: member("a2"), Replaces: "a1", Requested: true}}
	s.Answers["a1"].Slots = []string{"cdc"}
	s.expect(t, "no other member has it", s.remedy("swap-ready"), "would lose the logical slots cdc: let their consumers catch up, or drop them")
	s.Answers["c1"].Slots = []string{"cdc"}
	s.expect(t, "one has", s.remedy("swap-ready"), "c1 of b1 c1 a2")
	s.Answers["c1"].Slots, s.Answers["b1"].Streaming, s.Answers["c1"].Streaming = nil, false, false
	s.expect(t, "both followers have just restarted", s.remedy("swap-ready"), "would lose the logical slots cdc: let their consumers catch up, or drop them")
}
