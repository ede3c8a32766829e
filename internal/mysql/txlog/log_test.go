package txlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"cellmend/internal/mysql/binlog"
	"cellmend/internal/shard"
)

var small = Options{Owner: "fleet/s0001", SegmentBytes: 600}

// transaction is one that has only its first event.
func transaction(gtid binlog.GTID) []byte {
	event := make([]byte, 80)
	event[4], event[9], event[19+49] = byte(binlog.Begin), 80, 80
	copy(event[19+1:], gtid.Source[:])
	binary.LittleEndian.PutUint64(event[19+17:], gtid.Number)
	return event
}

// model is a log as a list.
type model struct {
	entries []Entry
	gtids   []binlog.GTID
	term    uint64
}

// next returns the frame of a new entry. Two terms in a row have the same server.
func (m *model) next(marker bool) []byte {
	e, gtid := Entry{Position: shard.Position{Index: uint64(len(m.entries) + 1)}}, binlog.GTID{}
	if marker {
		m.term++
		e.Term = m.term
	} else {
		e.Term = m.entries[len(m.entries)-1].Term
		gtid = binlog.GTID{Source: binlog.UUID{1, byte(e.Term / 2), byte(e.Term / 512)}, Number: 1}
		for _, earlier := range m.gtids {
			if earlier.Source == gtid.Source {
				gtid.Number++
			}
		}
		e.Transaction = transaction(gtid)
	}
	m.entries, m.gtids = append(m.entries, e), append(m.gtids, gtid)
	return e.AppendTo(nil)
}

func must(t rapid.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestALogIsLikeAList(t *testing.T) {
	t.Parallel()
	parent := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		dir, m := filepath.Join(parent, "log"), new(model)
		must(t, os.RemoveAll(dir))
		log, err := Create(dir, small, History{})
		must(t, err)
		defer func() { log.Close() }()
		must(t, log.Append(m.next(true)))
		kept := func() uint64 { return rapid.Uint64Range(log.State().Start, uint64(len(m.entries))).Draw(t, "index") }
		t.Repeat(map[string]func(*rapid.T){
			"append": func(t *rapid.T) {
				var frames []byte
				for _, kind := range rapid.SliceOfN(rapid.IntRange(0, 3), 1, 6).Draw(t, "entries") {
					frames = append(frames, m.next(kind == 3)...)
				}
				must(t, log.Append(frames))
			},
			"cut": func(t *rapid.T) {
				index := max(1, kept())
				m.entries, m.gtids = m.entries[:index], m.gtids[:index]
				must(t, log.Cut(index))
			},
			"trim": func(t *rapid.T) {
				index := kept()
				if must(t, log.Trim(index, 0)); log.State().Start > index {
					t.Fatalf("a trim to %d left it starting at %d", index, log.State().Start)
				}
			},
			"reopen": func(t *rapid.T) {
				before := log.State()
				log.Close()
				log, err = Open(dir, small)
				if must(t, err); !reflect.DeepEqual(log.State().History, before.History) || !slices.Equal(log.State().Terms, before.Terms) {
					t.Fatalf("it had %+v, and opens with %+v", before, log.State())
				}
			},
			"": func(t *rapid.T) {
				var got, want []byte
				after := kept()
				must(t, log.Each(after, uint64(len(m.entries)), func(b Batch) error { got = append(got, b.frames...); return nil }))
				for _, e := range m.entries[after:] {
					want = e.AppendTo(want)
				}
				if !bytes.Equal(got, want) || log.State().End != m.entries[len(m.entries)-1].Position {
					t.Fatalf("the entries after %d differ, or it ends at %s", after, log.State().End)
				}
				m.checkSets(t, log.State().History)
			},
		})
	})
}

// checkSets maps some of the transactions to indexes and back.
func (m *model) checkSets(t *rapid.T, history History) {
	set, has := binlog.Set{}, rapid.Uint64().Draw(t, "has")
	var reached uint64
	var missing []uint64
	for i, gtid := range m.gtids {
		switch index := uint64(i + 1); {
		case gtid.Number == 0:
		case history.GTIDAt(index) != gtid:
			t.Fatalf("entry %d has %s, not %s", index, gtid, history.GTIDAt(index))
		case has>>(i%64)&1 == 0:
			missing = append(missing, index)
		default:
			reached, set[gtid.Source] = index, append(set[gtid.Source], binlog.Interval{First: gtid.Number, Last: gtid.Number})
		}
	}
	if got, known := history.Reach(set); got != reached || !known || !slices.Equal(slices.Collect(history.Missing(set)), missing) {
		t.Fatalf("%v reaches %d (%v) and misses %v, want %d and %v", set, got, known, slices.Collect(history.Missing(set)), reached, missing)
	}
	set[binlog.UUID{1}] = append(set[binlog.UUID{1}], binlog.Interval{First: 9999, Last: 9999})
	if _, known := history.Reach(set); known {
		t.Fatal("a transaction beyond the log is known")
	}
}

func filled(t *testing.T) (*Log, *model) {
	t.Parallel()
	log, err := Create(filepath.Join(t.TempDir(), "log"), small, History{})
	must(t, err)
	t.Cleanup(log.Close)
	m := new(model)
	for i := range 20 {
		must(t, log.Append(m.next(i == 0)))
	}
	return log, m
}

func edit(t *testing.T, path string, change func([]byte)) {
	content, err := os.ReadFile(path)
	must(t, err)
	change(content)
	must(t, os.WriteFile(path, content, 0o600))
}

func TestATornTailIsDroppedAndOlderDamageIsFound(t *testing.T) {
	log, _ := filled(t)
	edit(t, log.path(log.last().after), func(content []byte) { content[log.last().bytes-1]++ })
	edit(t, log.path(0), func(content []byte) { content[300]++ })
	reopened, err := Open(log.dir, small)
	must(t, err)
	defer reopened.Close()
	if _, _, err := reopened.Read(1, 20, BatchBytes); reopened.State().End.Index != 19 || !errors.Is(err, ErrDamaged) {
		t.Fatalf("it ends at %s, and a read gives %v", reopened.State().End, err)
	}
}

func TestAnotherShardsLogIsDamageAndAnotherVersionIsNot(t *testing.T) {
	log, _ := filled(t)
	if _, err := Open(log.dir, Options{Owner: "fleet/s0002"}); !errors.Is(err, ErrDamaged) {
		t.Fatalf("another shard's log gives %v", err)
	}
	edit(t, log.path(log.last().after), func(content []byte) {
		content[versionAt]++
		binary.LittleEndian.PutUint32(content, crc32.ChecksumIEEE(content[versionAt:log.last().offsets[0]]))
	})
	if _, err := Open(log.dir, small); errors.Is(err, ErrDamaged) || !strings.Contains(fmt.Sprint(err), "version 2 is unknown") {
		t.Fatalf("a later version gives %v", err)
	}
}

func TestEntriesThatDoNotContinueTheLogAreRefused(t *testing.T) {
	log, m := filled(t)
	good := m.next(false)
	due := m.entries[20]
	for name, frames := range map[string][]byte{
		"a gap":                 Entry{shard.Position{Term: 1, Index: 22}, due.Transaction}.AppendTo(nil),
		"a term with no marker": Entry{shard.Position{Term: 2, Index: 21}, due.Transaction}.AppendTo(nil),
		"a GTID out of turn":    Entry{due.Position, m.entries[19].Transaction}.AppendTo(nil),
		"half a frame":          append(slices.Clone(good), good[:30]...),
	} {
		if err := log.Append(frames); err == nil || errors.Is(err, ErrDamaged) || log.State().End.Index != 20 {
			t.Errorf("%s gives %v, and a log that ends at %s", name, err, log.State().End)
		}
	}
	must(t, log.Append(good))
}
