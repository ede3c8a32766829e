package txlog

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"cellmend/internal/disk"
	"cellmend/internal/disk/disktest"
)

func TestAcknowledgedEntriesSurvivePowerCuts(t *testing.T) {
	disktest.Each(t, func(t *testing.T, d *disktest.Disk) {
		dir, opts := filepath.Join(d.Dir, "log"), Options{Owner: small.Owner, SegmentBytes: 9000}
		log, err := Create(dir, opts, History{})
		must(t, errors.Join(err, disk.SyncPath(d.Dir)))
		defer func() { log.Close() }()
		var m model
		compare := func() {
			t.Helper()
			var got, want []byte
			must(t, log.Each(0, uint64(len(m.entries)), func(b Batch) error { got = append(got, b.frames...); return nil }))
			for _, e := range m.entries {
				want = e.AppendTo(want)
			}
			if state := log.State(); !bytes.Equal(got, want) || state.Durable != state.End.Index {
				t.Fatalf("the log has other entries than were appended, or only %d of %d on disk", state.Durable, state.End.Index)
			}
		}
		keep := func(entries int) { m.entries, m.gtids = m.entries[:entries], m.gtids[:entries] }
		for range 4 {
			must(t, errors.Join(log.AppendSynced(m.next(true)), log.AppendSynced(m.next(false)), log.AppendSynced(m.next(false))))
			compare()
			// What takes the place of an entry that is cut differs from it.
			keep(len(m.entries) - 1)
			must(t, errors.Join(log.Cut(uint64(len(m.entries))), log.AppendSynced(m.next(true))))
			compare()

			acknowledged := len(m.entries)
			acknowledged += d.CutUnderLoad(func() error { return log.AppendSynced(m.next(rand.N(50) == 0)) })
			log.Close()
			d.Restore()
			log, err = Open(dir, opts)
			must(t, err)
			left := int(log.State().End.Index)
			if left < acknowledged {
				t.Fatalf("%d entries are left of %d that were acknowledged", left, acknowledged)
			}
			keep(left)
			compare()
		}
	})
}
