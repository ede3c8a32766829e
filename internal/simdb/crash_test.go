package simdb

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/command"
	"cellmend/internal/disk"
)

// crash kills the node at a random instant, with or without a power loss, and
// starts it again. The start itself may be cut short too.
func (n *node) crash(within time.Duration) {
	n.t.Helper()
	random := n.world.Rand()
	for {
		n.world.Run(time.Duration(random.Int64N(int64(within))))
		n.process.Stop()
		if random.IntN(3) > 0 {
			n.disk.PowerLoss(random)
		}
		if random.IntN(4) > 0 {
			break
		}
		p := n.world.NewProcess()
		n.process, n.alone, within = p, false, time.Millisecond
		p.Go(func() { _, _ = Open(p, n.disk.Mount(p), "/data", n, n.options) })
	}
	if n.start(); n.State().Disk != api.Disk_DISK_OK {
		n.t.Fatalf("a crash left %v", n.damage)
	}
}

func TestEachWriteAppliesOnceThroughCrashes(t *testing.T) {
	for seed := range uint64(150) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			n := newNode(t, newWorld(t, seed), Tiny())
			var acknowledged [3]uint64
			for term := range uint64(8) {
				n.promote(term + 1)
				db := n.DB
				for client := range acknowledged {
					n.process.Go(func() {
						for {
							seq := acknowledged[client] + 1
							reply := db.Do(incr(strconv.Itoa(client), command.ID{Session: uint64(client + 1), Seq: seq}))
							if reply.Outcome != command.Done || reply.Int != int64(seq) {
								t.Errorf("increment %d gave %+v", seq, reply)
								return
							}
							acknowledged[client]++
						}
					})
				}
				n.crash(15 * time.Millisecond)
			}
		})
	}
}

func TestACutIsAllOrNothingThroughACrash(t *testing.T) {
	for seed := range uint64(200) {
		w := newWorld(t, seed)
		options := Tiny()
		options.RetainBytes = 1 << 20
		primary, follower := newPrimary(t, w, options), newNode(t, w, Tiny())
		primary.count(60)
		if err := follower.pull(primary); err != nil {
			t.Fatal(err)
		}
		index := 1 + w.Rand().Uint64N(59)
		follower.run(func() { follower.Commit(w.Rand().Uint64N(index + 1)) })
		finished := false
		follower.process.Go(func() { finished = follower.Cut(index) == nil })
		follower.crash(2 * time.Millisecond)
		end := follower.State().End.Index
		if end != index && (finished || end != 61) || end == index && len(follower.files(cutPrefix)) != 1 {
			t.Fatalf("seed %d: a cut at %d left %d entries and %q", seed, index, end, follower.files(cutPrefix))
		}
		if err := follower.pull(primary); err != nil {
			t.Fatal(err)
		}
		follower.crash(time.Millisecond)
		if follower.commitAll(); follower.digest() != primary.digest() {
			t.Fatalf("seed %d: the follower differs after catching up", seed)
		}
	}
}

func TestARestoreIsAllOrNothingThroughACrash(t *testing.T) {
	outcomes := map[bool]int{}
	for seed := range uint64(200) {
		w := newWorld(t, seed)
		source, target := newPrimary(t, w, Tiny()), newPrimary(t, w, Tiny())
		source.count(50)
		source.must(func() error { return source.Set("apply", "no") })
		source.expect(set("unapplied", "tail"), command.Unknown)
		target.count(20)
		whole, before, finished := source.wholeCopy(), target.digest(), false
		source.must(func() error { return source.Set("apply", "yes") })
		target.process.Go(func() { finished = restore(target.DB, whole) == nil })
		target.crash(3 * time.Millisecond)
		target.commitAll()
		replaced := target.digest() == source.digest() && target.State().End == source.State().End
		if !replaced && (finished || target.digest() != before) || len(target.files(incomingPrefix)) > 0 {
			t.Fatalf("seed %d: finished %v, and left %+v in %q", seed, finished, target.State(), target.disk.Paths())
		}
		outcomes[replaced]++
	}
	if len(outcomes) != 2 {
		t.Errorf("the crashes fell on one side only: %v", outcomes)
	}
}

// written returns a stopped node with a snapshot and several segments after it.
func written(t testing.TB) *node {
	options := Tiny()
	options.SegmentBytes = 128
	n := newPrimary(t, newWorld(t, 1), options)
	for i := range 30 {
		n.expect(incr("n", command.ID{Session: 7, Seq: uint64(i + 1)}), command.Done)
	}
	n.start()
	return n
}

// checkNeverWrong opens a changed disk, which may cost the last write alone.
func checkNeverWrong(t *testing.T, n *node, lastWriteHit bool) (damaged bool) {
	t.Helper()
	n.start()
	n.commitAll()
	value, _ := n.LocalGet("n")
	if state := n.State(); state.Disk == api.Disk_DISK_DAMAGED {
		if value != "" || state.End.Index != 0 || n.CheckLocal() == nil {
			t.Fatalf("damaged data is on show: %q, %+v", value, state)
		}
		return true
	}
	if value != "30" && (value != "29" || !lastWriteHit) {
		t.Fatalf("the counter reads %q after 30 increments", value)
	}
	return false
}

func TestNoFlippedBitIsServed(t *testing.T) {
	n := written(t)
	image, lastPath, active := n.disk.Clone(), n.store.path(n.store.active()), *n.store.active()
	if len(n.files(logPrefix)) < 2 || len(n.files(snapshotName)) != 1 {
		t.Fatalf("the test needs a snapshot and two segments, not %q", image.Paths())
	}
	for _, path := range image.Paths() {
		for offset, more := 0, true; more; offset++ {
			n.process.Stop()
			n.disk.Replace(image)
			var inFrame bool
			n.disk.Edit(path, func(content []byte) []byte {
				content[offset] ^= 1 << (offset % 8)
				more, inFrame = offset+1 < len(content), path == lastPath && int64(offset) < active.last.offset
				return content
			})
			if damaged := checkNeverWrong(t, n, path == lastPath && !inFrame); inFrame && !damaged {
				t.Fatalf("a flip at %d of %s went unnoticed", offset, path)
			}
		}
	}
}

func TestAMissingFileIsDamage(t *testing.T) {
	n := written(t)
	image, logs := n.disk.Clone(), n.files(logPrefix)
	for _, path := range append(logs[:len(logs)-1], n.files(snapshotName)...) {
		n.disk.Replace(image)
		n.must(func() error { return n.fs.Remove(path) })
		if !checkNeverWrong(t, n, false) {
			t.Errorf("the loss of %s went unnoticed", path)
		}
	}
}

func TestALaterFormatIsRefusedAndLeftAlone(t *testing.T) {
	for _, name := range []string{snapshotName, logPrefix} {
		n := written(t)
		before := n.disk.Paths()
		n.disk.Edit(n.files(name)[0], func(content []byte) []byte {
			frame := place{}.frame(content)
			frame[frameHeader+1] = formatVersion + 1
			place{}.seal(frame)
			return content
		})
		err := n.open()
		if err == nil || !strings.Contains(err.Error(), "version 2 is unknown") || len(n.disk.Paths()) != len(before) {
			t.Errorf("%s: %v, leaving %q", name, err, n.disk.Paths())
		}
	}
}

func FuzzAnOverwrittenFileIsNeverServedWrong(f *testing.F) {
	f.Add(uint8(0), uint16(30), []byte("junk"))
	f.Add(uint8(1), uint16(0), make([]byte, 40))
	f.Fuzz(func(t *testing.T, file uint8, offset uint16, junk []byte) {
		n := written(t)
		paths := n.disk.Paths()
		n.disk.Edit(paths[int(file)%len(paths)], func(content []byte) []byte {
			copy(content[int(offset)%len(content):], junk)
			return content
		})
		n.start()
		n.commitAll()
		// The log may be shorter, which is the witness's to notice, but never different.
		value, _ := n.LocalGet("n")
		if end := n.State().End.Index; end > 31 || end > 1 && value != strconv.FormatUint(end-1, 10) {
			t.Fatalf("%d entries gave the counter %q", end, value)
		}
	})
}

func FuzzACopyIsRefusedOrReopens(f *testing.F) {
	between := []byte("\xff\n")
	f.Add(bytes.Join(written(f).wholeCopy(), between))
	f.Fuzz(func(t *testing.T, bodies []byte) {
		n := newPrimary(t, newWorld(t, 1), Tiny())
		n.count(2)
		before := n.digest()
		if err := n.try(func() error { return restore(n.DB, bytes.Split(bodies, between)) }); err != nil {
			if n.digest() != before || n.State().End.Index != 3 {
				t.Fatalf("a copy that failed with %v changed the data", err)
			}
			return
		}
		n.commitAll()
		end, sum := n.State().End, n.digest()
		n.start()
		if n.commitAll(); n.State().End != end || n.digest() != sum {
			t.Fatalf("a copy that ended at %v reopened at %v: %v", end, n.State().End, n.damage)
		}
	})
}

func FuzzAChunkIsRefusedOrReopens(f *testing.F) {
	source := newPrimary(f, newWorld(f, 1), Options{})
	source.expect(set("key", "value"), command.Done)
	source.expect(incr("n", command.ID{Session: 1, Seq: 1}), command.Done)
	source.expect(del("key"), command.Done)
	chunk, _ := source.Read(0, 1000)
	f.Add(chunk.GetData(), uint64(1), uint64(4))
	f.Fuzz(func(t *testing.T, data []byte, term, index uint64) {
		n := newNode(t, newWorld(t, 1), Tiny())
		err := n.try(func() error { return n.Append(&api.Chunk{Data: data, Last: &api.Position{Term: term, Index: index}}) })
		n.commitAll()
		end, sum := n.State().End, n.digest()
		if errors.Is(err, disk.ErrCorrupt) || err != nil && end.Index != 0 {
			t.Fatalf("a refused chunk left the log at %v: %v", end, err)
		}
		n.start()
		if n.commitAll(); n.State().End != end || n.digest() != sum {
			t.Fatalf("a log that ended at %v reopened at %v: %v", end, n.State().End, n.damage)
		}
	})
}

func TestAVarintOfAnyLengthIsReadBack(t *testing.T) {
	for shift := range 64 {
		for _, want := range []uint64{1<<shift - 1, 1 << shift, 0xdeadbeefcafef00d >> shift} {
			for _, after := range []string{"", strings.Repeat("\xff", binary.MaxVarintLen64)} {
				d := decoder{rest: append(binary.AppendUvarint(nil, want), after...)}
				if got := d.uint(); got != want || string(d.rest) != after {
					t.Fatalf("%#x is read as %#x, leaving %q", want, got, d.rest)
				}
			}
		}
	}
}
