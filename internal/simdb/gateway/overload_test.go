package gateway

import (
	"errors"
	"sync"
	"testing"
	"time"

	"cellmend/client"
	"cellmend/internal/command"
	"cellmend/internal/disk"
	"cellmend/internal/sched"
	"cellmend/internal/simdb"
)

type slowDisk struct {
	disk.FS
	s    sched.Scheduler
	wait func()
}

type slowFile struct {
	disk.File
	wait func()
}

func (f *fleet) slowly(s sched.Scheduler, files disk.FS) disk.FS {
	return slowDisk{files, s, func() {
		if d := time.Duration(f.syncTime.Load()); d > 0 {
			s.Sleep(d)
		}
	}}
}

func (d slowDisk) Open(path string) (disk.File, error) {
	file, err := d.FS.Open(path)
	if err != nil {
		return nil, err
	}
	return slowFile{file, d.wait}, nil
}

func (d slowDisk) OpenLog(path string) (disk.Log, error) { return disk.OpenPlainLog(d.s, d, path) }

func (f slowFile) Sync() error {
	f.wait()
	return f.File.Sync()
}

func TestAnOverloadedShardRefusesTheExcessAtOnceAndAppliesTheRest(t *testing.T) {
	const (
		syncTime = 200 * time.Millisecond
		timeout  = 4 * time.Second
		length   = 6 * time.Second
		// Two windows for each sync are four times what the shard can take.
		rate = int(2 * command.MaxPending * time.Second / syncTime)
	)
	f := newFleet(t, 1, simdb.Options{})
	c := f.client()
	must(c.IncrBy(t.Context(), "n", 0))
	f.syncTime.Store(int64(syncTime))

	var mu sync.Mutex
	var running sync.WaitGroup
	var acked, unknown, ackedLately, slowLately, refusedAtOnce int
	began := time.Now()
	for sent := 0; time.Since(began) < length; time.Sleep(5 * time.Millisecond) {
		for ; sent < int(time.Since(began).Seconds()*float64(rate)); sent++ {
			started := time.Now()
			running.Add(1)
			c.Start(&client.Call{Op: client.IncrBy, Key: []byte("n"), Delta: 1, Deadline: started.Add(timeout), Done: func(call *client.Call) {
				defer running.Done()
				mu.Lock()
				defer mu.Unlock()
				switch {
				case errors.Is(call.Err, client.ErrUnknown):
					unknown++
				case errors.Is(call.Err, client.ErrOverloaded) && call.Sends == 0:
					refusedAtOnce++
				case call.Err != nil:
				case started.Sub(began) < length*2/3:
					acked++
				default:
					acked, ackedLately = acked+1, ackedLately+1
					if time.Since(started) > timeout/2 {
						slowLately++
					}
				}
			}})
		}
	}
	running.Wait()
	f.syncTime.Store(0)
	if sum := must(c.IncrBy(t.Context(), "n", 0)); sum != int64(acked) || unknown > 0 {
		t.Errorf("%d writes were acknowledged and %d unknown, and the sum is %d", acked, unknown, sum)
	}
	if ackedLately < 3*command.MaxPending || slowLately > 0 || refusedAtOnce < acked {
		t.Errorf("of the last third %d were acknowledged, %d of them slowly; %d in all were refused at once", ackedLately, slowLately, refusedAtOnce)
	}
}
