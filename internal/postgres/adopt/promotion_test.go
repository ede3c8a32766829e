package adopt

import (
	"cmp"
	"fmt"
	"strings"
	"testing"

	"cellmend/api"
	"cellmend/internal/shard"
)

func TestOnlyTheLongestLogIsPromotedAndOnlyWithAWaiver(t *testing.T) {
	record := &api.Record{Cohort: []*api.Member{{Id: "a"}, {Id: "b"}, {Id: "c"}}}
	for against, refusal := range map[string]string{
		"":                      "position is b=3/100. a may have writes that it lacks",
		"a=lost":                "c may have writes that it lacks",
		"a=lost observer=3/1":   "c may have writes that it lacks",
		"a=lost c=lost":         "",
		"a=lost c=3/99":         "",
		"a=2/500 c=3/100":       "",
		"a=3/100 c=lost":        "promote a instead",
		"a=lost c=3/101":        "promote c instead",
		"c=4/50":                "promote c instead",
		"a=lost c=3/1x":         "is not a position",
		"a=lost c=lost b=9/999": "",
	} {
		p := Promotion{Against: strings.Fields(against)}
		if err := p.check(record, "b", shard.Position{Term: 3, Index: 100}); !strings.Contains(fmt.Sprint(err), cmp.Or(refusal, "add --accept-data-loss")) {
			t.Errorf("against %q with no waiver, it gave %v", against, err)
		}
		p.AcceptDataLoss = true
		err := p.check(record, "b", shard.Position{Term: 3, Index: 100})
		if (err == nil) != (refusal == "") || !strings.Contains(fmt.Sprint(err), refusal) {
			t.Errorf("against %q, it gave %v", against, err)
		}
	}
}
