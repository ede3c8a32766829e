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

func TestTheArchivesEndIsRefusedAfterARestoreThatItLacks(t *testing.T) {
	restore, waiver := &api.Break{Term: 3}, &api.Break{Term: 4, Low: 200, High: 200, UnixMs: 10}
	promotion := &api.Break{Term: 1 << 40, Low: 200, High: 200, UnixMs: 10}
	old, known := Lineage{Term: 1, Timeline: 2}, Lineage{Term: 3, Restores: []Made{{Term: 3}}}
	first := descent{{Timeline: 2}}
	then := func(timeline uint32) descent { return descent{first[0], {Timeline: timeline, Begin: 200}} }
	for name, c := range map[string]struct {
		breaks  []*api.Break
		lineage Lineage
		line    descent
		to      int64
		refused bool
	}{
		"only the record knows of it":          {[]*api.Break{restore}, old, first, 0, true},
		"nor has the archive a later waiver":   {[]*api.Break{restore, waiver}, old, first, 0, true},
		"a time is given":                      {[]*api.Break{restore}, old, first, 5, false},
		"the lineage has it":                   {[]*api.Break{restore}, known, first, 0, false},
		"the archive has a later promotion":    {[]*api.Break{{Term: 1 << 39}, promotion}, old, then(161), 0, false},
		"the archive has only an earlier term": {[]*api.Break{restore}, old, then(3), 0, true},
		"the archive has its timeline":         {[]*api.Break{restore}, old, then(4), 0, false},
		"it is of a later epoch":               {[]*api.Break{{Term: 1 << 39}}, old, then(161), 0, true},
	} {
		r := &recovery{point: &api.RestorePoint{UnixMicros: c.to}, breaks: c.breaks, descent: c.line, cluster: Cluster{Lineage: c.lineage}, life: c.lineage.whole()}
		if err := r.checkBreaks(&wal.Moment{End: 150}); (err != nil) != c.refused {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
