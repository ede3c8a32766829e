package postgres

import (
	"fmt"
	"strings"
	"testing"

	"cellmend/api"
	"cellmend/internal/postgres/adopt"
)

func TestDamagedDataIsReleasedOnlyAsTheLastThatIsLeft(t *testing.T) {
	t.Parallel()
	const harm = "half of a table is gone"
	_, b, stop := newPair(t)
	b.connect()
	stop()
	must(t, b.engine.files.Distrust(harm))
	b.stop()
	r := newRelease(t, b.dir, newPlain(t).data)
	r.Replica, r.Record = "b", &api.Record{Cohort: []*api.Member{{Id: "a"}, {Id: "b"}, {Id: "c"}}}
	for _, r.Promotion = range []*adopt.Promotion{nil, {Against: []string{"a=lost", "c=1/1"}, AcceptDataLoss: true}} {
		if _, err := r.Run(t.Context()); !strings.Contains(fmt.Sprint(err), harm) {
			t.Fatalf("with the promotion %+v, it gave %v", r.Promotion, err)
		}
	}
	r.Promotion.Against = []string{"a=lost", "c=lost"}
	if released, err := r.Run(t.Context()); err != nil || !released.Primary || !strings.Contains(released.DataDamage, harm) {
		t.Errorf("as the last replica, it gave %+v, %v", released, err)
	}
}
