package released_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/command"
	"cellmend/internal/disk"
	"cellmend/internal/engine"
	"cellmend/internal/guard"
	"cellmend/internal/host"
	"cellmend/internal/replica"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
	"cellmend/internal/simdb"
	"cellmend/internal/trail"
	"cellmend/internal/transport"
)

const follower = "s0001-b1"

func hostFiles(dir string) host.Layout {
	return host.Layout{Data: filepath.Join(dir, "host"), Witness: filepath.Join(dir, "witness")}
}

// contents applies a database's whole log, and lists its keys and values in order.
func contents(s sched.Scheduler, db *simdb.DB) (pairs []string) {
	db.Commit(db.State().End.Index)
	for end := s.Now().Add(time.Minute); db.State().Applied < db.State().End.Index && s.Now().Before(end); {
		s.Sleep(time.Millisecond)
	}
	_, found := db.Scan(0, db.Keys())
	for pair := range slices.Chunk(found, 2) {
		pairs = append(pairs, pair[0]+"="+pair[1])
	}
	slices.Sort(pairs)
	return pairs
}

// A replica is proven at its start only if its witness, its state, its promises and its log all agree.
func TestReplicaStartsProvenWithItsTokenRecordAndData(t *testing.T) {
	eachRelease(t, replicaStartsProvenWithItsTokenRecordAndData)
}

func replicaStartsProvenWithItsTokenRecordAndData(t *testing.T, r release, dir string) {
	files := hostFiles(dir)
	launch, err := replica.ReadLaunch(files.LaunchFile(follower))
	must(t, err)
	expect(t, "the launch file", "lab s0001-b1 "+r.dbAddr+" simdb /tmp/sample/certs",
		launch.Identity.GetFleet(), launch.Member.GetId(), launch.Member.GetDbAddr(), launch.Engine, launch.Certs)

	world := sched.NewWorld(1)
	defer world.Close()
	s := world.NewProcess()
	world.Do(s, func() {
		fsys := inMemory(t, s, filepath.Dir(files.Data))
		var db *simdb.DB
		g, err := guard.Open(guard.Options{
			Sched: s, Net: transport.NewMemory(world).Dial(s, transport.Peer{}), Identity: launch.Identity, Member: launch.Member,
			Data: fsys, Host: fsys, Witness: fsys,
			DataDir: files.DataDir(follower), PromiseDir: files.PromiseDir(follower), WitnessPath: files.WitnessPath(follower),
			Engine: func(gate engine.Gate) (_ engine.Engine, err error) {
				db, err = simdb.Open(s, fsys, files.DataDir(follower), gate, simdb.Options{})
				return db, err
			},
		})
		if must(t, err); g == nil {
			return
		}
		status := db.Status()
		expect(t, "proven, token, primary and cohort", fmt.Sprintf("true 2 %d s0001-c1 3", r.seq), status.GetProven(),
			status.GetToken().GetTerm(), status.GetToken().GetSeq(), status.GetRecord().GetPrimary(), len(status.GetRecord().GetCohort()))
		expect(t, "the data", r.end+" [count=42 greeting=hello]", db.State().End, contents(s, db))
	})
}

// inMemory puts a directory on a simulated disk, under the same paths.
func inMemory(t *testing.T, s *sched.Process, root string) disk.FS {
	fsys := disk.NewMemory().Mount(s)
	must(t, filepath.WalkDir(root, func(path string, entry os.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return errors.Join(err, fsys.MkdirAll(path))
		}
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		file, err := fsys.Create(path)
		if err != nil {
			return err
		}
		_, err = file.WriteAt(content, 0)
		return errors.Join(err, file.Sync(), file.Close())
	}))
	return fsys
}

func TestHostFindsItsPlacementAndItsOwnPromise(t *testing.T) {
	eachRelease(t, hostFindsItsPlacementAndItsOwnPromise)
}

func hostFindsItsPlacementAndItsOwnPromise(t *testing.T, r release, dir string) {
	files := hostFiles(dir)
	must(t, os.Remove(filepath.Join(files.PromiseDir(follower), "replica.promise")))
	withTurn(t, func(s *sched.Real) {
		placed, err := host.Placement(disk.NewOS(s), files, follower)
		expect(t, "the placement", "s0001 b-host1 "+r.apiAddr+" simdb <nil>",
			placed.GetShard(), placed.GetMember().GetHost(), placed.GetMember().GetAddr(), placed.GetEngine(), err)
		value, err := disk.ReadSlot(disk.NewOS(s), filepath.Join(files.PromiseDir(follower), "host.promise"))
		promise := new(api.Promise)
		expect(t, "the host's promise", fmt.Sprint("<nil> 2 ", r.hostSeq), errors.Join(err, promise.UnmarshalVT(value)), promise.GetToken().GetTerm(), promise.GetToken().GetSeq())
	})
}

func TestAuditTrailsAreReadAndContinued(t *testing.T) { eachRelease(t, auditTrailsAreReadAndContinued) }

func auditTrailsAreReadAndContinued(t *testing.T, r release, dir string) {
	files := hostFiles(dir)
	for dir, lines := range map[string]int{files.Data: 2, files.PromiseDir(follower): r.trailLines} {
		must(t, trail.NewWriter(dir).Append(&api.Trace{}))
		traces, err := trail.NewReader(dir).Next()
		if err != nil || len(traces) != lines+1 || traces[lines-1].GetToken().GetTerm() != 2 {
			t.Errorf("%s gave %v, with %v", dir, traces, err)
		}
	}
}

type idleGate struct{ engine.Gate }

func (idleGate) Changed() {}

// This database was written with simdb.Tiny, so it has a snapshot, several log files and a side file.
func TestSimdbOpensItsSnapshotLogsSideFileAndCopy(t *testing.T) {
	eachRelease(t, simdbOpensItsSnapshotLogsSideFileAndCopy)
}

func simdbOpensItsSnapshotLogsSideFileAndCopy(t *testing.T, _ release, dir string) {
	const want = "2/75 [1/1 2/72] [k0=v0 k1=v1 k2=v2 k3=v3 k4=v4 k5=v5 k6=v6 k7=v7 k8=v8 k9=v9 n=63]"
	dir = filepath.Join(dir, "simdb")
	whole, err := os.ReadFile(filepath.Join(dir, "copy"))
	must(t, err)
	withTurn(t, func(s *sched.Real) {
		var cut []string
		must(t, simdb.ReadWrites(disk.NewOS(s), filepath.Join(dir, "data/cut-00000001"), func(at shard.Position, r command.Request) {
			cut = append(cut, at.String(), string(r.Key), string(r.Value))
		}))
		expect(t, "the side file", "[2/76 cut off]", cut)

		for name, fill := range map[string]func(*simdb.DB) error{
			"data":  func(*simdb.DB) error { return nil },
			"empty": func(db *simdb.DB) error { return restore(db, whole) },
		} {
			db, err := simdb.Open(s, disk.NewOS(s), filepath.Join(dir, name), idleGate{}, simdb.Options{})
			if must(t, err); err == nil {
				must(t, fill(db))
				expect(t, name, want, db.State().End, db.State().Terms, contents(s, db))
			}
		}
	})
}

// restore takes a copy's frames, which the samples have in one stream, as the files that now carry them.
func restore(db *simdb.DB, whole []byte) error {
	const header, lengthAt = 12, 4
	target, err := db.TakeCopy()
	for i := 0; err == nil && len(whole) > 0; i++ {
		end := header + binary.LittleEndian.Uint32(whole[lengthAt:])
		err, whole = target.Incoming.WriteAt(fmt.Sprintf("%08d", i), whole[header:end], 0), whole[end:]
	}
	if err != nil {
		return err
	}
	_, err = target.Seal()
	return errors.Join(err, target.Finish())
}
