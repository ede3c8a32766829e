package postgres

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"cellmend/api"
	"cellmend/internal/postgres/adopt"
	"cellmend/internal/postgres/integrity"
	"cellmend/internal/postgres/sealed"
	"cellmend/internal/shard"
)

func TestDamagedDataIsReleasedOnlyAsTheLastThatIsLeft(t *testing.T) {
	t.Parallel()
	for name, losses := range map[string]integrity.Losses{
		"confirmed": {Why: halfGone},
		"doubted":   {Files: []integrity.Loss{{What: halfGone}}},
	} {
		t.Run(name, func(t *testing.T) { releaseDamaged(t, losses) })
	}
}

const halfGone = "half of a table is gone"

func releaseDamaged(t *testing.T, losses integrity.Losses) {
	_, b, stop := newPair(t)
	b.connect()
	stop()
	stored := b.engine.home.Path(current + "/losses")
	b.stop()
	must(t, os.WriteFile(stored, sealed.Encode(losses), 0o600))
	r := newRelease(t, b.dir, newPlain(t).data)
	r.Replica, r.Record = "b", &api.Record{Cohort: []*api.Member{{Id: "a"}, {Id: "b"}, {Id: "c"}}}
	for _, r.Promotion = range []*adopt.Promotion{nil, {Against: []string{"a=lost", "c=1/1"}, AcceptDataLoss: true}} {
		if _, err := r.Run(t.Context()); !strings.Contains(fmt.Sprint(err), halfGone) {
			t.Fatalf("with the promotion %+v, it gave %v", r.Promotion, err)
		}
	}
	r.Promotion.Against = []string{"a=lost", "c=lost"}
	if released, err := r.Run(t.Context()); err != nil || !released.Primary || !strings.Contains(released.DataDamage, halfGone) {
		t.Errorf("as the last replica, it gave %+v, %v", released, err)
	}
}

func TestAPrimaryWhoseLogEndsBeforeItsWitnessIsNotReleased(t *testing.T) {
	t.Parallel()
	a, _, stop := newPair(t)
	stop()
	end := a.state().End
	a.stop()
	r := newRelease(t, a.dir, newPlain(t).data)
	r.Reached = shard.Position{Term: end.Term, Index: end.Index + 1<<30}
	if _, err := r.Run(t.Context()); !strings.Contains(fmt.Sprint(err), "may have lost acknowledged writes") {
		t.Fatalf("behind its witness, it gave %v", err)
	}
	r.Reached = end
	if released, err := r.Run(t.Context()); err != nil || !released.Primary {
		t.Errorf("level with its witness, it gave %+v, %v", released, err)
	}
}
