package table

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
)

// model does to a plain map whatever is done to a table, and compares them.
type model struct {
	*testing.T
	table *Table
	plain map[string]string
	views []openView
	// unseen is the keys that have existed since the scan began, and that it has not met.
	unseen map[string]string
	cursor int
	writes int
}

type openView struct {
	*View
	owed map[string]string
}

// newModel keeps only the bits of each hash that are in mask, or sets the others, so that keys collide and wrap around.
func newModel(t *testing.T, mask uint32, high bool) *model {
	return &model{T: t, plain: map[string]string{}, table: &Table{hash: func(key []byte) uint32 {
		if high {
			return uint32(xxhash.Sum64(key)) | ^mask
		}
		return uint32(xxhash.Sum64(key)) & mask
	}}}
}

func (m *model) step(op uint8, key string, size int) {
	switch op %= 16; {
	case op < 7:
		m.writes++
		value := strings.Repeat(strconv.Itoa(m.writes), size)[:size]
		m.table.Warm([][]byte{[]byte(key)})
		m.table.Set([]byte(key), []byte(value))
		m.plain[key] = value
	case op < 12:
		if _, had := m.plain[key]; m.table.Delete([]byte(key)) != had {
			m.Fatalf("deleting %q did not report %v", key, had)
		}
		delete(m.plain, key)
		delete(m.unseen, key)
	case op == 12 && len(m.views) < 3:
		m.views = append(m.views, openView{m.table.View(), maps.Clone(m.plain)})
	case op < 15 && len(m.views) > 0:
		m.read(size%len(m.views), size+1)
	default:
		m.scan(size%20 + 1)
	}
	m.check(key)
}

func (m *model) check(key string) {
	want, had := m.plain[key]
	if got, found := m.table.Get([]byte(key)); found != had || string(got) != want || m.table.Len() != len(m.plain) {
		m.Fatalf("%q is %.20q, %v among %d keys, not %.20q, %v among %d", key, got, found, m.table.Len(), want, had, len(m.plain))
	}
}

func (m *model) read(i, n int) {
	v := m.views[i]
	run, err := v.Append(nil, n)
	for record := range Records(run) {
		key, value, _ := parse(record)
		if want, owed := v.owed[string(key)]; !owed || want != string(value) {
			m.Fatalf("a view gave %q as %.20q, not %.20q, %v", key, value, want, owed)
		}
		delete(v.owed, string(key))
	}
	if len(run) < n {
		if v.Close(); err != nil || len(v.owed) > 0 {
			m.Fatalf("a view ended with %v, and %d keys to go", err, len(v.owed))
		}
		m.views = append(m.views[:i], m.views[i+1:]...)
	}
}

func (m *model) scan(count int) {
	if m.cursor == 0 {
		m.unseen = maps.Clone(m.plain)
	}
	m.cursor = m.table.Scan(m.cursor, func(key, value []byte) bool {
		if want, had := m.plain[string(key)]; !had || want != string(value) {
			m.Fatalf("a scan gave %q as %.20q", key, value)
		}
		delete(m.unseen, string(key))
		count--
		return count > 0
	})
	if m.cursor == 0 && len(m.unseen) > 0 {
		m.Fatalf("a scan missed %d keys", len(m.unseen))
	}
}

func (m *model) finish() {
	for len(m.views) > 0 {
		m.read(0, 1<<20)
	}
	for m.cursor != 0 {
		m.scan(1000)
	}
	var length, footprint int64
	for key, value := range m.plain {
		m.check(key)
		length, footprint = length+int64(len(key)+len(value)), footprint+Cost(len(key), len(value))
	}
	if m.table.Bytes() != length || m.table.Footprint() != footprint {
		m.Fatalf("it counts %d and %d bytes, not %d and %d", m.table.Bytes(), m.table.Footprint(), length, footprint)
	}
	m.table.Release()
}

func FuzzATableIsAMap(f *testing.F) {
	f.Add(uint32(0), true, []byte("\x00a\x01\x00b\x01\x0c..\x07a.\x00b\xff\x0d..\x0f.."))
	f.Add(^uint32(0), false, []byte("\x00a\xff\x00b\xff\x0c..\x07a.\x00c\xff\x0d.."))
	f.Fuzz(func(t *testing.T, mask uint32, high bool, script []byte) {
		m := newModel(t, mask, high)
		for script = script[:min(len(script), 2000)]; len(script) >= 3; script = script[3:] {
			m.step(script[0], strings.Repeat(string(script[1:2]), int(script[0]>>6)), int(script[2])*int(script[2])/2)
		}
		m.finish()
	})
}

func TestATableIsAMapAsItGrowsAndShrinks(t *testing.T) {
	for seed, c := range []struct {
		name                 string
		keys, longest, steps int
		mask                 uint32
	}{
		{"tiny values", 30_000, 8, 100_000, 1<<tagBits - 1},
		{"mixed values", 2000, 20_000, 20_000, ^uint32(0)},
		{"huge values", 20, 4 << 20, 300, ^uint32(0)},
		{"colliding keys", 300, 100, 20_000, 0x0400_0003},
	} {
		t.Run(c.name, func(t *testing.T) {
			random, m := rand.New(rand.NewPCG(uint64(seed), 0)), newModel(t, c.mask, true)
			for step := range c.steps {
				op := uint8(random.IntN(16))
				if op < 12 && random.IntN(8) > 0 { // it fills and empties twice
					op = uint8(4 * step / c.steps % 2 * 7)
				}
				m.step(op, strconv.Itoa(random.IntN(c.keys)), random.IntN(c.longest)>>random.IntN(4))
			}
			m.finish()
		})
	}
}

func TestEveryRecordFitsItsCellWithAnEighthToSpare(t *testing.T) {
	for size := 2; size < 5<<20; size++ {
		class := classOf(size)
		if cell := cellSize(class); cell < size || cell > size+max(3, size/8) || class+1 >= 1<<classBits {
			t.Fatalf("%d bytes go in class %d, of %d", size, class, cell)
		}
	}
}

func held(t *Table) (bytes int64) {
	for i := range t.slabs {
		bytes += int64(len(t.slabs[i].memory.bytes))
	}
	for i := range t.index {
		bytes += int64(len(t.index[i].memory.bytes))
	}
	return bytes
}

func TestMemoryFollowsTheDataDown(t *testing.T) {
	for _, valueBytes := range []int{0, 45, 1000, 1 << 20} {
		table, keys, value := New(), min(200_000, 48<<20/(valueBytes+1)), make([]byte, valueBytes)
		each := func(what string, change func(i int, key []byte)) {
			for i := range keys {
				change(i, strconv.AppendInt(nil, int64(i), 10))
			}
			// A slab that was emptied may keep one cell.
			if most := 2*table.Bytes() + 32*int64(table.Len()) + 2*int64(valueBytes) + 32<<10; held(table) > most {
				t.Errorf("values of %d bytes, %s: it holds %d bytes, over %d", valueBytes, what, held(table), most)
			}
		}
		each("written", func(_ int, key []byte) { table.Set(key, value) })
		each("shortened", func(_ int, key []byte) { table.Set(key, value[:valueBytes/3]) })
		each("thinned", func(i int, key []byte) { _ = i%10 != 0 && table.Delete(key) })
		each("deleted", func(_ int, key []byte) { table.Delete(key) })
	}
}

func TestAViewIsInTheSameOrderWhateverTheHash(t *testing.T) {
	var runs [2][]byte
	for i := range runs {
		table := New()
		for n := range 1000 {
			table.Set([]byte(strconv.Itoa(n*7%300)), make([]byte, n%50))
			table.Delete([]byte(strconv.Itoa(n * 11 % 300)))
		}
		runs[i], _ = table.View().Append(nil, 1<<20)
	}
	if len(runs[0]) == 0 || !bytes.Equal(runs[0], runs[1]) {
		t.Error("the same calls gave two orders")
	}
}

func TestAViewFailsRatherThanHoldMuchOrComeOutShort(t *testing.T) {
	table, value := New(), make([]byte, 1<<20)
	fill := func() {
		for i := range leastAside>>20 + 1 {
			table.Set([]byte{byte(i)}, value)
		}
	}
	fill()
	idle := table.View()
	fill()
	open := table.View()
	table.Release()
	for view, want := range map[*View]error{idle: ErrOvertaken, open: ErrClosed, table.View(): ErrClosed} {
		if run, err := view.Append(nil, 1); len(run) > 0 || !errors.Is(err, want) {
			t.Errorf("it gave %d bytes and %v, not %v", len(run), err, want)
		}
	}
}

func TestAnotherTablesCursorBeginsTheScanAgain(t *testing.T) {
	one, other := newModel(t, ^uint32(0), false), newModel(t, ^uint32(0)>>1, false)
	other.table.hash = func(key []byte) uint32 { return ^one.table.hash(key) }
	for i := range 100 {
		one.step(0, strconv.Itoa(i), 1)
		other.step(0, strconv.Itoa(i), 1)
	}
	one.scan(50)
	other.cursor, other.unseen = one.cursor, maps.Clone(other.plain)
	other.finish()
}

func TestADroppedTableIsUnmapped(t *testing.T) {
	resident := func() int {
		statm, _ := os.ReadFile("/proc/self/statm")
		pages, _ := strconv.Atoi(strings.Fields(string(statm))[1])
		return pages * os.Getpagesize()
	}
	table, value := New(), make([]byte, 1<<20)
	for i := range 64 {
		table.Set([]byte{byte(i)}, value)
	}
	full := resident()
	runtime.KeepAlive(table)
	for end := time.Now().Add(time.Minute); resident() > full-48<<20; time.Sleep(time.Millisecond) {
		if runtime.GC(); time.Now().After(end) {
			t.Fatalf("%d bytes of %d are still resident", resident(), full)
		}
	}
}

func TestALoadedTableHasTheKeysOfTheViewAndRefusesABadRun(t *testing.T) {
	source := New()
	for n := range 50_000 {
		source.Set(fmt.Append(nil, n), bytes.Repeat([]byte{byte(n)}, n%200))
	}
	run, _ := source.View().Append(nil, math.MaxInt)
	load := func(runs ...[]byte) (loaded *Table, err error) {
		loaded = New()
		loader := loaded.Loader()
		for _, run := range runs {
			err = errors.Join(err, loader.Add(run))
			for part := range Parts {
				err = errors.Join(err, loader.Finish(part))
			}
		}
		return loaded, err
	}
	_, _, first := parse(run)
	loaded, err := load(first, run[len(first):])
	if err != nil || loaded.Len() != source.Len() || loaded.Bytes() != source.Bytes() || loaded.Footprint() != source.Footprint() {
		t.Fatalf("it has %d keys of %d bytes, with %v", loaded.Len(), loaded.Bytes(), err)
	}
	for n := range 50_000 {
		if value, found := loaded.Get(fmt.Append(nil, n)); !found || !bytes.Equal(value, bytes.Repeat([]byte{byte(n)}, n%200)) || !loaded.Delete(fmt.Append(nil, n)) {
			t.Fatalf("key %d has %v", n, value)
		}
	}
	if _, err := load(run, first); !errors.Is(err, ErrRepeated) {
		t.Errorf("a repeated key gave %v", err)
	}
	for _, bad := range [][]byte{run[:len(run)-1], {0x81, 0, 'k', 0}, {0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 1}} {
		if _, err := load(bad); !errors.Is(err, ErrMalformed) {
			t.Errorf("a malformed run gave %v", err)
		}
	}
}
