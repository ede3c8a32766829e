package simdb

import (
	"errors"
	"io"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/command"
	"cellmend/internal/disk"
	"cellmend/internal/engine"
	"cellmend/internal/sched"
)

// node is a database on a simulated disk, with a stand-in for its guard.
type node struct {
	origin  *api.Origin
	t       testing.TB
	world   *sched.World
	disk    *disk.Memory
	process *sched.Process
	options Options
	wrap    func(disk.FS) disk.FS
	*DB
	// alone commits whatever is durable, as a quorum of one would.
	alone      bool
	confirmErr error
}

func newWorld(t testing.TB, seed uint64) *sched.World {
	w := sched.NewWorld(seed)
	t.Cleanup(w.Close)
	return w
}

func newNode(t testing.TB, w *sched.World, options Options) *node {
	n := &node{t: t, world: w, disk: disk.NewMemory(), options: options}
	n.start()
	return n
}

// newPrimary returns a node that leads term 1 with no followers.
func newPrimary(t testing.TB, w *sched.World, options Options) *node {
	n := newNode(t, w, options)
	n.promote(1)
	return n
}

func (n *node) Changed() {
	if n.alone {
		n.Commit(n.State().Durable.Index)
	}
}

func (n *node) Horizon() engine.Horizon { return engine.Horizon{} }

func (n *node) PaceRebuild(int) {}

func (n *node) AdmitHost(string) error { return nil }

func (n *node) ConfirmFresh(uint64, time.Duration, time.Duration) error { return nil }

func (n *node) Lease() time.Duration { return time.Second }

func (n *node) AwaitLease(time.Time, time.Duration) time.Time { return time.Time{} }

func (n *node) Distance() time.Duration { return 0 }

func (n *node) ReadsOnLease() bool { return false }

func (n *node) ConfirmTerm(time.Duration) error { return n.confirmErr }

func (n *node) ConfirmRead(time.Duration) error { return n.confirmErr }

func (n *node) Status() *api.Status {
	return &api.Status{Proven: true, Record: &api.Record{Origin: n.origin}}
}

func (n *node) Record() *api.Record { return n.Status().GetRecord() }

func (n *node) open() (err error) {
	if n.process != nil {
		n.process.Stop()
	}
	n.process, n.alone = n.world.NewProcess(), false
	fsys := n.disk.Mount(n.process)
	if n.wrap != nil {
		fsys = n.wrap(fsys)
	}
	n.run(func() { n.DB, err = Open(n.process, fsys, "/data", n, n.options) })
	return err
}

func (n *node) start() {
	n.t.Helper()
	if err := n.open(); err != nil {
		n.t.Fatal(err)
	}
}

func (n *node) run(f func()) {
	n.t.Helper()
	if !n.world.Do(n.process, f) {
		n.t.Fatal("a call never returned")
	}
}

func (n *node) try(f func() error) (err error) {
	n.t.Helper()
	n.run(func() { err = f() })
	return err
}

func (n *node) must(f func() error) {
	n.t.Helper()
	if err := n.try(f); err != nil {
		n.t.Fatal(err)
	}
}

func (n *node) promote(term uint64) {
	n.t.Helper()
	n.alone = true
	n.must(func() error { return errors.Join(n.Set("read-only", "no"), n.Lead(term)) })
	n.run(func() { n.AwaitServing(time.Second) })
}

// commitAll applies the whole log.
func (n *node) commitAll() {
	n.run(func() { n.Commit(n.State().End.Index) })
	n.world.Run(10 * time.Millisecond)
}

func (n *node) do(r command.Request) (reply command.Reply) {
	n.t.Helper()
	n.run(func() { reply = n.Do(r) })
	return reply
}

func (n *node) expect(r command.Request, want command.Outcome) command.Reply {
	n.t.Helper()
	reply := n.do(r)
	if reply.Outcome != want {
		n.t.Fatalf("%v %s %+v gave %+v, not outcome %d", r.Op, r.Key, r.ID, reply, want)
	}
	return reply
}

func (n *node) count(times int) {
	n.t.Helper()
	for range times {
		n.expect(incr("n", command.ID{}), command.Done)
	}
}

func (n *node) digest() (sum uint64) {
	n.run(func() { _, sum = n.Digest() })
	return sum
}

func (n *node) files(part string) (paths []string) {
	for _, path := range n.disk.Paths() {
		if strings.Contains(path, part) {
			paths = append(paths, path)
		}
	}
	return paths
}

// pull appends what the source has beyond this log.
func (n *node) pull(source *node) error {
	for n.State().End != source.State().End {
		var chunk *api.Chunk
		err := source.try(func() (err error) {
			chunk, err = source.Read(n.State().End.Index, 100)
			return err
		})
		if err == nil {
			err = n.try(func() error { return n.Append(chunk) })
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// wholeCopy returns the contents of a copy's files, in the order in which a receiver reads them.
func (n *node) wholeCopy() [][]byte {
	n.t.Helper()
	return n.copyWhile(func() {})
}

// copyWhile is wholeCopy with some work after each file.
func (n *node) copyWhile(work func()) (bodies [][]byte) {
	n.t.Helper()
	var source engine.CopySource
	n.must(func() (err error) { source, err = n.GiveCopy(); return err })
	files := map[string][]byte{}
	for ended := false; !ended; work() {
		n.must(func() error {
			file, err := source.Next()
			if ended = errors.Is(err, engine.ErrEnd); ended {
				source.Close()
				return nil
			} else if err == nil {
				files[file.Name], err = io.ReadAll(io.NewSectionReader(file.Content, 0, file.Size))
			}
			return err
		})
	}
	for _, name := range slices.Sorted(maps.Keys(files)) {
		bodies = append(bodies, files[name])
	}
	return bodies
}

func restore(db engine.Engine, bodies [][]byte) error {
	target, err := db.TakeCopy()
	if err != nil {
		return err
	}
	defer target.Abort()
	for i, body := range bodies {
		if err := target.Incoming.WriteAt(numbered(headPrefix, uint64(i)), body, 0); err != nil {
			return err
		}
	}
	if _, err := target.Seal(); err != nil {
		return err
	}
	return target.Finish()
}

func get(key string) command.Request { return command.Request{Op: command.Get, Key: []byte(key)} }

func del(key string) command.Request { return command.Request{Op: command.Del, Key: []byte(key)} }

func set(key, value string) command.Request {
	return command.Request{Op: command.Set, Key: []byte(key), Value: []byte(value)}
}

func incr(key string, id command.ID) command.Request {
	return command.Request{Op: command.IncrBy, Key: []byte(key), Delta: 1, ID: id}
}
