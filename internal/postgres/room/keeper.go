package room

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"cellmend/internal/child"
	"cellmend/internal/postgres/wal"
)

const (
	// The room is looked at every lookEvery, or every ampleLookEvery while it is Ample.
	lookEvery, ampleLookEvery = 100 * time.Millisecond, 500 * time.Millisecond
	// Ample is more free space than any load uses up in a second.
	Ample = child.Ample

	// No wait at a commit stops a transaction that is under way, or a client that gives up and writes again in a new session.
	// So if the room that was kept is used up, and the WAL still grows by overrun, the statements that write are cancelled and the
	// Keeper bars new sessions.
	overrun     = 4 << 20
	cancelQuery = `select count(pg_cancel_backend(pid)) from pg_stat_activity
		where backend_xid is not null and state = 'active' and wait_event is distinct from 'SyncRep' and usename <> session_user`
)

// Log is where a primary's log stands.
type Log struct {
	SegmentSize wal.SegmentSize
	// Written is how far the server's WAL has got. A bulk load can leave End far behind that.
	End, Written wal.LSN
	// Unarchived is where the WAL that the archive lacks begins. It counts only with Archives.
	Unarchived wal.LSN
	Archives   bool
}

// Primary is what a Keeper needs of its replica.
type Primary interface {
	FreeSpace() (uint64, error)
	Log() Log
	// Row asks the server something brief.
	Row(ctx context.Context, sql string) ([]string, error)
	Checkpoint(context.Context) error
	// Changed is called when Holds or Trouble has a new answer.
	Changed()
}

// Keeper knows how much room one replica has, and on a primary decides when commits wait. Its zero value is ready for use.
type Keeper struct {
	// until is where in the log this disk would be full, and quorumUntil where a primary's write quorum's would. Zero is unknown.
	until, quorumUntil atomic.Uint64
	holds, bars        atomic.Bool

	mu  sync.Mutex
	why string
}

// Measure takes the disk's free space. From here on each byte of WAL is written twice: to the log, which ends at end,
// and to pg_wal, which ends at fed.
func (k *Keeper) Measure(free uint64, end, fed wal.LSN) { k.until.Store((uint64(end+fed) + free) / 2) }

// RoomUntil is the point in the log at which this replica would be full, or 0 if that is not known.
func (k *Keeper) RoomUntil() uint64 { return k.until.Load() }

// QuorumHasRoom takes the same for a write quorum. With too few followers that is 0: no commit returns anyway, and the last figure stays.
func (k *Keeper) QuorumHasRoom(until uint64) {
	k.quorumUntil.Store(cmp.Or(until, k.quorumUntil.Load()))
}

// Holds reports whether commits are to wait.
func (k *Keeper) Holds() bool { return k.holds.Load() }

// Bars reports whether only those who can cure the trouble are to get a new session: superusers, and roles that may use slots.
func (k *Keeper) Bars() bool { return k.bars.Load() }

// Explain adds to the error of a statement that was cancelled while commits wait, and reports whether it did.
func (k *Keeper) Explain(said *pgproto3.ErrorResponse) bool {
	if said.Code != queryCanceled || !k.Holds() {
		return false
	}
	said.Detail = "This shard's disks are nearly full of WAL that must be kept, so its commits wait, and long writes are cancelled."
	said.Hint = "cellmend faults names the replication slot or the archive that needs it."
	return true
}

// Trouble says what is filling the disks and what to do, or returns "". holds says that commits are waiting for room.
func (k *Keeper) Trouble() (why string, holds bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.why, k.Holds()
}

// Run lasts for as long as the replica is a primary.
func (k *Keeper) Run(ctx context.Context, primary Primary, rounds *child.Rounds, logger *slog.Logger) {
	defer k.quorumUntil.Store(0)
	defer k.bars.Store(false)
	defer k.decide(verdict{})
	var slots slotPins
	// allowed is how far the WAL may grow before statements are cancelled. A term that begins with no room allows nothing.
	var allowed wal.LSN
	// Only a checkpoint removes files from pg_wal. It also lets a consumer's slot move, and tells the followers that it has.
	due := make(chan struct{}, 1)
	var checkpoints sync.WaitGroup
	defer checkpoints.Wait()
	checkpoints.Go(func() { checkpointWhenDue(ctx, due, primary, logger) })
	for last, pace := (verdict{}), lookEvery; ctx.Err() == nil; rounds.Beat(ctx, pace) {
		free, err := primary.FreeSpace()
		if err != nil {
			continue // the pulse reports a disk that fails
		}
		log := primary.Log()
		space := space{log: log, free: k.leastFree(free, log)}
		slots.refresh(ctx, primary, space)
		now := space.judge(slots)
		if k.decide(now); now.why != last.why {
			if primary.Changed(); now.level == full {
				logger.Error(now.why)
			}
		}
		if log.SegmentSize.Floor(now.oldest) != log.SegmentSize.Floor(last.oldest) {
			select {
			case due <- struct{}{}:
			default:
			}
		}
		overran := now.exhausted && log.Written > allowed
		if overran || !now.exhausted {
			k.bars.Store(overran)
			allowed = log.Written + overrun
		}
		if overran {
			_, _ = primary.Row(ctx, cancelQuery) // it is tried again if the WAL grows on
		}
		if last, pace = now, lookEvery; now.level == roomy && space.free > Ample {
			pace = ampleLookEvery
		}
	}
}

func checkpointWhenDue(ctx context.Context, due <-chan struct{}, primary Primary, logger *slog.Logger) {
	for {
		select {
		case <-due:
		case <-ctx.Done():
			return
		}
		if err := primary.Checkpoint(ctx); err != nil && ctx.Err() == nil {
			logger.Warn("the checkpoint that was to free WAL failed", "error", err)
		}
	}
}

func (k *Keeper) decide(v verdict) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.holds.Store(v.level == full)
	k.why = v.why
}

// leastFree is what the primary or its write quorum will have left, once their logs have all that the server has written.
func (k *Keeper) leastFree(free uint64, log Log) uint64 {
	free -= min(free, uint64(log.Written-log.End))
	if until := k.quorumUntil.Load(); until != 0 {
		return min(free, 2*(until-min(until, uint64(log.Written))))
	}
	return free
}
