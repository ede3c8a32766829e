package guard_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/command"
	"cellmend/internal/engine"
	"cellmend/internal/guard"
	"cellmend/internal/shard"
	"cellmend/internal/transport"
	"cellmend/internal/version"
)

func noise(seed string, size int) []byte {
	var key [32]byte
	copy(key[:], seed)
	data := make([]byte, size)
	_, _ = rand.NewChaCha8(key).Read(data) // it never fails
	return data
}

// writeNoise writes largeValue bytes that do not compress, under the key and under others that begin with it.
func (r *replica) writeNoise(key string) {
	const parts = 64
	for i := range parts {
		name := key + strings.Repeat("+", i)
		r.do(command.Request{Op: command.Set, Key: []byte(name), Value: noise(fmt.Sprint(i, key), largeValue/parts)})
	}
}

// link gives all answers to a replica one link of so many bytes a second, and a round trip.
func (c *cohort) link(to *replica, rate int, roundTrip time.Duration) (longestQueue *time.Duration) {
	var free, longest time.Duration
	c.delay = func(p transport.Packet) time.Duration {
		now := c.world.Elapsed()
		if !p.Back || p.Caller.Name != to.member.Host {
			return 0
		}
		free = max(free, now) + time.Duration(len(p.Answer))*time.Second/time.Duration(rate)
		longest = max(longest, free-now)
		return free - now + roundTrip
	}
	return &longest
}

// tableEngine adds a file to simdb's copies, as an engine with files of its own has.
type tableEngine struct {
	engine.Engine
	table *[]byte
}

const tableFile = "table"

// withTable restarts the replica with such a file, whose content a copy replaces.
func (r *replica) withTable(content []byte) *[]byte {
	r.adjust = func(o *guard.Options) {
		open := o.Engine
		o.HostAddr = "host:1"
		o.Engine = func(gate engine.Gate) (engine.Engine, error) {
			inner, err := open(gate)
			return tableEngine{inner, &content}, err
		}
	}
	r.restart()
	r.mend()
	r.c.within(time.Second, "following", r.healthy)
	return &content
}

func (e tableEngine) GiveCopy() (engine.CopySource, error) {
	source, err := e.Engine.GiveCopy()
	return &tableSource{source, *e.table}, err
}

type tableSource struct {
	engine.CopySource
	unlisted []byte
}

func (s *tableSource) Next() (engine.CopyFile, error) {
	content := s.unlisted
	if s.unlisted = nil; content == nil {
		return s.CopySource.Next()
	}
	return engine.CopyFile{Name: tableFile, Size: int64(len(content)), Content: bytes.NewReader(content)}, nil
}

func (e tableEngine) TakeCopy() (engine.CopyTarget, error) {
	target, err := e.Engine.TakeCopy()
	return engine.CopyTarget{Installer: tableInstaller{target, e.table}, Incoming: target.Incoming, Present: e}, err
}

func (e tableEngine) ReadAt(name string, into []byte, offset int64) int {
	if name != tableFile {
		return 0
	}
	return copy(into, (*e.table)[min(int(offset), len(*e.table)):])
}

type tableInstaller struct {
	engine.CopyTarget
	table *[]byte
}

func (t tableInstaller) Seal() (shard.Position, error) {
	files, _ := t.Incoming.List(".")
	*t.table = make([]byte, files[slices.IndexFunc(files, func(f engine.CopyFile) bool { return f.Name == tableFile })].Size)
	t.Incoming.ReadAt(tableFile, *t.table, 0)
	if err := t.Incoming.Remove(tableFile); err != nil {
		return shard.Position{}, err
	}
	return t.Installer.Seal()
}

// copyFrom reseeds the replica, and returns how long that took and how many bytes came.
func (r *replica) copyFrom(source *replica) (took time.Duration, received int) {
	r.c.Helper()
	began, before := r.c.world.Elapsed(), r.status().Vitals.ReceivedBytes
	r.reseed(source)
	r.c.within(5*time.Minute, "reseeded", func() bool { return !r.status().Reseeding })
	if failure := r.status().ReseedError; failure != "" {
		r.c.Fatal(failure)
	}
	return r.c.world.Elapsed() - began, int(r.status().Vitals.ReceivedBytes - before)
}

func (r *replica) leftovers() bool {
	return slices.ContainsFunc(r.data.Paths(), func(path string) bool { return strings.HasPrefix(path, "/data/copy/") })
}

func TestAnInterruptedCopyGoesOn(t *testing.T) {
	for name, interrupt := range map[string]func(c *cohort, primary, f, source *replica) (next *replica){
		"the receiver restarts": func(_ *cohort, _, f, source *replica) *replica { f.restart(); return source },
		"the source restarts":   func(_ *cohort, _, _, source *replica) *replica { source.restart(); source.mend(); return source },
		"the source is lost":    func(_ *cohort, primary, _, source *replica) *replica { source.process.Stop(); return primary },
		"the term changes": func(c *cohort, primary, f, source *replica) *replica {
			c.must(f.fence(2))
			c.changeTerm(2, primary, source)
			return source
		},
	} {
		t.Run(name, func(t *testing.T) {
			const size = 4 * largeValue
			c, primary, f, source := serving(t)
			f.set("fetch", "no")
			for i := range size / largeValue {
				primary.writeNoise(fmt.Sprint("large", i))
			}
			c.world.Run(time.Second)
			sent := 0
			c.lose = func(p transport.Packet) bool {
				if p.Back && p.Caller.Name == f.member.Host {
					sent += len(p.Answer)
				}
				return false
			}
			c.link(f, 200<<10, 0)
			f.reseed(source)
			c.within(time.Minute, "mostly copied", func() bool { return f.status().GetCopy().GetDoneBytes() > size*2/3 })
			primary.mustWrite("meanwhile")
			next := interrupt(c, primary, f, source)
			if c.world.Run(5 * time.Second); f.status().Reseeding {
				t.Fatal("it was not interrupted")
			}
			f.copyFrom(next)
			c.within(time.Second, "following", func() bool { return f.healthy() && f.has("large3") && f.has("meanwhile") })
			if sent > size*9/8 || f.leftovers() {
				t.Errorf("it took %d bytes for %d, and left %q", sent, size, f.data.Paths())
			}
		})
	}
}

func TestOnlyTheBlocksThatDifferAreSent(t *testing.T) {
	const size, page = 8<<20 + 100, 8 << 10
	for name, own := range map[string]func(theirs []byte) []byte{
		"the same size": func(theirs []byte) []byte { return theirs },
		"shorter":       func(theirs []byte) []byte { return theirs[:size-3*page-7] },
		"longer":        func(theirs []byte) []byte { return append(theirs, noise("more", page)...) },
	} {
		t.Run(name, func(t *testing.T) {
			_, _, f, source := serving(t)
			theirs := noise("table", size)
			old := slices.Clone(theirs)
			for at := 0; at < size; at += 20*page + 1 {
				old[at]++
			}
			clear(theirs[page : 3*page])
			source.withTable(theirs)
			table := f.withTable(own(old))
			if _, received := f.copyFrom(source); received > size/16 || !bytes.Equal(*table, theirs) {
				t.Errorf("%d bytes came, and the table is right: %v", received, bytes.Equal(*table, theirs))
			}
		})
	}
}

func TestNothingOfAnEarlierCopyIsKeptThatThePresentSourceLacks(t *testing.T) {
	c, _, f, source := serving(t)
	theirs, table := source.withTable(noise("table", 4<<20)), f.withTable([]byte("old"))
	c.link(f, 1<<20, 0)
	f.reseed(source)
	c.within(time.Minute, "mostly copied", func() bool { return f.status().GetCopy().GetDoneBytes() > 3<<20 })
	if f.restart(); string(*table) != "old" || !f.leftovers() {
		t.Fatal("the old data, or the part of the copy, is gone")
	}
	*theirs = slices.Clone((*theirs)[:2<<20+5])
	(*theirs)[12345]++
	if _, received := f.copyFrom(source); received > 64<<10 || !bytes.Equal(*table, *theirs) {
		t.Errorf("%d bytes came, and the table is right: %v", received, bytes.Equal(*table, *theirs))
	}
}

func TestBlocksThatAreSpoiledOnTheWayAreNotStored(t *testing.T) {
	c, _, f, source := serving(t)
	source.withTable(noise("table", 1<<20))
	table := f.withTable([]byte("old"))
	c.lose = func(p transport.Packet) bool {
		if p.Method == "BlocksRequest" && len(p.Answer) > 10_000 {
			p.Answer[5000]++
		}
		return false
	}
	f.reseed(source)
	c.within(time.Second, "refused", func() bool { return strings.Contains(f.status().ReseedError, "hash") })
	if string(*table) != "old" {
		t.Error("the copy was taken")
	}
}

func TestACopyFillsALongLinkAndKeepsItsQueueShort(t *testing.T) {
	const size = 24 << 20
	for _, link := range []struct {
		rate      int
		roundTrip time.Duration
	}{{10e6, 60 * time.Millisecond}, {1e6, 480 * time.Millisecond}, {100e6, time.Millisecond}} {
		c, _, f, source := serving(t)
		source.withTable(noise("table", size))
		f.withTable(nil)
		queue := c.link(f, link.rate, link.roundTrip)
		took, _ := f.copyFrom(source)
		if used := size / took.Seconds() / float64(link.rate); used < 0.8 || *queue > 2*link.roundTrip+400*time.Millisecond {
			t.Errorf("it used %.2f of %v, and queued for %v", used, link, *queue)
		}
	}
}

func TestACopyDoesNotFloodAThinLinkWhereItsBlocksBeginToDiffer(t *testing.T) {
	c, _, f, source := serving(t)
	theirs := noise("table", 20<<20)
	source.withTable(theirs)
	f.withTable(theirs[:18<<20])
	queue := c.link(f, 100e3, 20*time.Millisecond)
	if _, received := f.copyFrom(source); received > 5<<20/2 || *queue > 4*time.Second {
		t.Errorf("%d bytes came, and queued for %v", received, *queue)
	}
}

func TestACopyOutlastsLostMessages(t *testing.T) {
	c, _, f, source := serving(t)
	theirs, table := source.withTable(noise("table", 4<<20)), f.withTable(nil)
	c.link(f, 100e6, 100*time.Millisecond)
	c.lose = func(p transport.Packet) bool { return p.Method == "BlocksRequest" && c.world.Rand().IntN(20) == 0 }
	if took, _ := f.copyFrom(source); took > 10*time.Second || !bytes.Equal(*table, *theirs) {
		t.Errorf("it took %v, and the table is right: %v", took, bytes.Equal(*table, *theirs))
	}
}

func TestACopyIsCompressedOnlyWhereTheLinkIsTheLimit(t *testing.T) {
	text := bytes.Repeat(noise("row", 500), 32<<10)
	for rate, compressed := range map[int]bool{1e6: true, 1e9: false} {
		c, _, f, source := serving(t)
		source.withTable(text)
		table := f.withTable(nil)
		c.link(f, rate, time.Millisecond)
		if _, received := f.copyFrom(source); compressed != (received < len(text)/4) || !bytes.Equal(*table, text) {
			t.Errorf("at %d bytes a second, %d of %d came", rate, received, len(text))
		}
	}
}

func TestACopyKeepsToItsHostsShareAndSaysHowLongItWillTake(t *testing.T) {
	const size, rate = 8 << 20, 1 << 20
	c, _, f, source := serving(t)
	source.withTable(noise("table", size))
	f.withTable(nil)
	mux, host := new(transport.Mux), c.world.NewProcess()
	transport.Handle(mux, func(_ transport.Peer, request *api.ShareRequest) (*api.Share, error) {
		if request.GetSourceCell() == "" {
			return nil, errors.New("no source is named")
		}
		return &api.Share{BytesPerSecond: rate}, nil
	}, transport.RoleHost)
	c.net.Listen(transport.Endpoint{Name: f.member.Host, Addr: "host:1"}, host, mux)

	began := c.world.Elapsed()
	c.world.Do(f.process, func() {
		for range 64 {
			f.guard.PaceRebuild(64 << 10)
			f.process.Sleep(time.Millisecond)
		}
	})
	if took := c.world.Elapsed() - began; took < 3800*time.Millisecond || took > 4200*time.Millisecond {
		t.Errorf("a rewind of 4 MiB took %v", took)
	}

	f.reseed(source)
	c.world.Run(4 * time.Second)
	p := f.status().GetCopy()
	if p.GetDoneBytes() > size*55/100 || p.GetLeftMs() < 3500 || p.GetLeftMs() > 4500 || p.GetLimitBytesPerSecond() != rate {
		t.Errorf("half way: %v", p)
	}
	host.Pause()
	c.never(3500*time.Millisecond, "the limit ended with the host's answers", func() bool { return !f.status().Reseeding })
	c.within(time.Second, "reseeded", f.healthy)
}

func TestThePartOfACopyIsDiscardedOnceTheReplicaFollowsWithoutIt(t *testing.T) {
	c, _, f, source := serving(t)
	source.withTable(noise("table", 1<<20))
	f.withTable(nil)
	c.link(f, 200<<10, 0)
	f.reseed(source)
	c.world.Run(time.Second)
	f.restart()
	f.set("fetch", "no")
	c.never(2*time.Minute, "discarded while it may be needed", func() bool { return !f.leftovers() })
	f.mend()
	c.within(time.Minute, "discarded", func() bool { return !f.leftovers() })
}

// listless is the network to or from a replica of version 0.3, which neither asks for a list of files nor gives one.
type listless struct {
	transport.Network
	oldSource bool
}

func (n listless) Call(to transport.Endpoint, request, answer transport.Message, timeout time.Duration) error {
	if r, is := request.(*api.CopyRequest); is && n.oldSource {
		answer.(*api.Piece).Last = true
		return nil
	} else if is {
		r.List = nil
	}
	return n.Network.Call(to, request, answer, timeout)
}

func TestACopyToOrFromVersion03IsRefusedAndChangesNothing(t *testing.T) {
	for _, oldSource := range []bool{false, true} {
		c, primary, f, source := serving(t)
		f.adjust = func(o *guard.Options) { o.Net = listless{o.Net, oldSource} }
		f.restart()
		f.set("fetch", "no")
		primary.writeNoise("large")
		before := f.status().GetPosition()
		f.reseed(source)
		c.within(time.Minute, "refused", func() bool { return strings.Contains(f.status().GetReseedError(), version.Remedy) })
		if after := f.status().GetPosition(); !after.EqualVT(before) {
			t.Errorf("its log went from %v to %v", before, after)
		}
	}
}

func TestATermChangesCopyStandsStillIfOnlyItsListArrives(t *testing.T) {
	c, primary, f, other := serving(t)
	f.set("fetch", "no")
	primary.outrun()
	c.lose = func(p transport.Packet) bool { return len(p.Answer) > 1400 }
	for _, r := range c.replicas {
		c.must(r.fence(2))
	}
	for _, source := range []*replica{primary, other, primary} {
		c.must(f.sync(2, source))
	}
	if s := f.status(); s.OpenIdleMs < 11_000 {
		t.Errorf("after 12 s with no block, it has been idle for %d ms", s.OpenIdleMs)
	}
}
