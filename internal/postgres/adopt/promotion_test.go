package adopt

import (
	"fmt"
	"strings"
	"testing"

	"cellmend/api"
	"cellmend/internal/shard"
)

func TestOnlyTheLongestOfEnoughLogsIsPromoted(t *testing.T) {
	for _, test := range []struct {
		members, against, refusal string
		k                         uint32
		waived                    bool
	}{
		{members: "a b c", k: 1, refusal: "position is b=3/100. Another may have writes that it lacks: run the same command on 1 more"},
		{members: "a b c", k: 1, waived: true},
		{members: "a b c", k: 1, against: "c=3/99"},
		{members: "a b c", k: 1, against: "c=2/500"},
		{members: "a b c", k: 1, against: "c=3/100"},
		{members: "a b c", k: 1, against: "a=3/100", refusal: "promote a instead"},
		{members: "a b c", k: 1, against: "c=3/101", refusal: "promote c instead"},
		{members: "a b c", k: 1, against: "c=4/50", waived: true, refusal: "promote c instead"},
		{members: "a b c", k: 1, against: "b=3/100 observer=3/1", refusal: "on 1 more"},
		{members: "a b c", k: 1, against: "c=3/1x", refusal: "is not a position"},
		{members: "a b c d e", k: 2, against: "c=3/1 c=3/1", refusal: "on 1 more"},
		{members: "a b c d e", k: 2, against: "c=3/1 d=3/1"},
		{members: "a b c d e", k: 1, against: "c=3/1 d=3/1", refusal: "on 1 more"},
		{refusal: "on 1 more"},
	} {
		record := &api.Record{Policy: &api.Policy{K: test.k}}
		for id := range strings.FieldsSeq(test.members) {
			record.Cohort = append(record.Cohort, &api.Member{Id: id})
		}
		p := Promotion{Against: strings.Fields(test.against), AcceptDataLoss: test.waived}
		err := p.check(record, "b", shard.Position{Term: 3, Index: 100})
		if (err == nil) != (test.refusal == "") || !strings.Contains(fmt.Sprint(err), test.refusal) {
			t.Errorf("%+v gave %v", test, err)
		}
	}
}
