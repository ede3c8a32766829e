package restore

import (
	"testing"

	"cellmend/api"
	"cellmend/internal/postgres/wal"
)

func TestAPointAfterBreaksMustBeOnTheSideThatEachTook(t *testing.T) {
	at := func(index uint64, unixMs int64) *api.Break {
		return &api.Break{Low: index, High: index, UnixMs: unixMs}
	}
	lost, own := descent{{Timeline: 1}}, descent{{Timeline: 1}, {Timeline: 2, Begin: 100}}
	for name, c := range map[string]struct {
		breaks  []*api.Break
		line    descent
		unixMs  int64
		moment  wal.Moment
		refused bool
	}{
		"before the break":                         {[]*api.Break{at(100, 10)}, lost, 5, wal.Moment{End: 150, Later: 160}, false},
		"only a lost write shows that it is past":  {[]*api.Break{at(100, 10)}, lost, 15, wal.Moment{End: 90, Later: 160}, true},
		"a later break is past the lost side":      {[]*api.Break{at(100, 10), at(300, 20)}, lost, 0, wal.Moment{End: 150}, true},
		"between two breaks, on the lost side":     {[]*api.Break{at(100, 10), at(300, 20)}, lost, 15, wal.Moment{End: 150, Later: 160}, true},
		"between two breaks, on the shard's side":  {[]*api.Break{at(100, 10), at(300, 20)}, own, 15, wal.Moment{End: 150, Later: 160}, false},
		"a later break went back before the first": {[]*api.Break{at(200, 10), at(100, 20)}, own, 0, wal.Moment{End: 250}, false},
	} {
		r := &recovery{point: &api.RestorePoint{UnixMicros: 1000 * c.unixMs}, breaks: c.breaks, descent: c.line, life: Lineage{}.whole()}
		if err := r.checkBreaks(&c.moment); (err != nil) != c.refused {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
