package backups

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"cellmend/api"
	"cellmend/internal/backupplan"
	"cellmend/internal/postgres/pgbackrest"
	"cellmend/internal/postgres/restore"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

// requestNote marks a backup with the request that asked for it, so that a later primary knows that request to be served.
const requestNote = "cellmend-request"

// maxRequests bounds those that wait, and those whose failure is remembered.
const maxRequests = 16

// Snapshot is the state of a replica at one moment.
type Snapshot struct {
	// Serving says that it is a primary with a write quorum.
	Serving bool
	// System identifies its cluster, and FormerSystems those that the shard had before an upgrade.
	System        uint64
	FormerSystems []uint64
	// Took reports whether a backup is of the present history, and not from before a restore, or of writes that a waiver gave up.
	Took func(pgbackrest.Backup) bool
	// Timeline is the primary's, and Restores are those that the shard has had, oldest first.
	Timeline    uint32
	Restores    []restore.Made
	SegmentSize wal.SegmentSize
	// Archived names the segments, from that of an address on, that the archive should have by now.
	Archived func(from wal.LSN) []string
	// Repository is what NoteRepository was last told, here or on an earlier primary.
	Repository string
	// Notes are what a restore needs beside the data, in case every replica has lost its own.
	Notes map[string]string
}

// Replica is what a Keeper asks of the engine.
type Replica interface {
	Snapshot() Snapshot
	// Settings returns the operator's, each as name=value.
	Settings() []string
	// Archives reports whether the running server's archive_mode is on.
	Archives(ctx context.Context) (bool, error)
	// VerifyFiles returns the evidence against the server's files, after a new look at them.
	VerifyFiles(ctx context.Context) error
	// VerifyPages also reads every page, as it must be since the checkpoint with that redo point. It calls step as it gets on.
	VerifyPages(ctx context.Context, redo wal.LSN, step func()) (damage, err error)
	// NoteRepository is told the ID of one that has the shard's cluster.
	NoteRepository(id string)
}

// Options configure a Keeper.
type Options struct {
	Replica Replica
	Home    *server.Home
	// Data is the name of the server's data directory in the home.
	Data string
	// TurnFile is shared by the host's replicas.
	TurnFile string
	Log      *slog.Logger
}

// Keeper takes one replica's backups while that leads.
type Keeper struct {
	opts     Options
	progress pgbackrest.Progress
	terms    chan leadership
	stirred  chan struct{}
	status   atomic.Pointer[api.Backups]

	// mu guards the rest, and is never held across I/O.
	mu   sync.Mutex
	term *term
}

// leadership is what Lead was given.
type leadership struct {
	ctx          context.Context
	checkpointed <-chan struct{}
}

// term is what a primary knows of its backups.
type term struct {
	// checkpointed is closed once the checkpoint that follows the promotion has ended.
	checkpointed <-chan struct{}
	// listed says that contents has been read.
	listed   bool
	contents pgbackrest.Contents
	// beforeGap is the label of the last backup after whose start the archive was found to lack a segment.
	beforeGap string
	failure   error
	requests  []*request
}

// request is an operator's, that no backup has served yet.
type request struct {
	id      uint64
	full    bool
	failure error
}

// New returns a Keeper, which must be Run.
func New(opts Options) *Keeper {
	return &Keeper{opts: opts, terms: make(chan leadership), stirred: make(chan struct{}, 1)}
}

// Run does the work of each term in turn, until ctx and the last term have ended.
func (k *Keeper) Run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case leading := <-k.terms:
			both, end := context.WithCancel(ctx)
			stop := context.AfterFunc(leading.ctx, end)
			k.lead(both, &term{checkpointed: leading.checkpointed})
			stop()
			end()
		}
	}
}

// Lead says that the replica leads until ctx ends. Run does the work, so that the end of a term waits for no repository that hangs.
// The caller closes checkpointed once the checkpoint that follows the promotion has ended.
func (k *Keeper) Lead(ctx context.Context, checkpointed <-chan struct{}) {
	select {
	case k.terms <- leadership{ctx, checkpointed}:
	case <-ctx.Done():
	}
}

// Replan says that the plan may have changed.
func (k *Keeper) Replan() { k.stir() }

func (k *Keeper) stir() {
	select {
	case k.stirred <- struct{}{}:
	default:
	}
}

// Status returns what a primary says of its backups, or nil. It does not wait, and its result is not modified later.
func (k *Keeper) Status() *api.Backups { return k.status.Load() }

func (k *Keeper) locked(use func()) {
	k.mu.Lock()
	defer k.mu.Unlock()
	use()
}

// Serve answers an operator's request. It does not wait.
func (k *Keeper) Serve(asked *api.BackupRequest) (*api.BackupReport, error) {
	if _, err := backupplan.Needed(k.opts.Replica.Settings()); err != nil {
		return nil, api.Refuse(api.Code_CODE_INVALID, "%v", err)
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	t := k.term
	if t == nil {
		return nil, api.Refuse(api.Code_CODE_NOT_LEADING, "it is not the primary")
	}
	report := &api.BackupReport{Listed: t.listed, Work: k.progress.Work()}
	for _, b := range t.contents.Backups {
		if b.Unchecked {
			continue
		}
		report.Backups = append(report.Backups, &api.Backup{
			Label: b.Label, Full: b.Full, BeganUnixMs: b.Began.UnixMilli(), EndedUnixMs: b.Ended.UnixMilli(),
			Bytes: b.Bytes, StoredBytes: b.StoredBytes, Request: requestOf(b), Damaged: b.Damaged,
		})
	}
	switch known := slices.IndexFunc(t.requests, func(r *request) bool { return r.id == asked.GetId() }); {
	case asked.GetId() == 0:
		report.Failure = words(t.failure)
	case known >= 0:
		report.Failure = words(t.requests[known].failure)
	case t.served(asked.GetId()):
	case len(t.requests) == maxRequests && t.requests[0].failure == nil:
		return nil, api.Refuse(api.Code_CODE_BUSY, "%d backups have been asked for already", maxRequests)
	default:
		t.requests = append(t.requests[max(0, len(t.requests)+1-maxRequests):], &request{id: asked.GetId(), full: asked.GetFull()})
		k.stir()
	}
	return report, nil
}

func requestOf(b pgbackrest.Backup) uint64 {
	id, _ := strconv.ParseUint(b.Notes[requestNote], 16, 64) // most have none
	return id
}

func (t *term) served(id uint64) bool {
	return slices.ContainsFunc(t.contents.Backups, func(b pgbackrest.Backup) bool { return requestOf(b) == id && b.Sound() })
}

// waiting returns the oldest request that has been neither served nor failed, or nil.
func (t *term) waiting() *request {
	t.requests = slices.DeleteFunc(t.requests, func(r *request) bool { return t.served(r.id) })
	if i := slices.IndexFunc(t.requests, func(r *request) bool { return r.failure == nil }); i >= 0 {
		return t.requests[i]
	}
	return nil
}

func words(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}

var (
	errNotServing = errors.New("the primary has lost its write quorum")
	errNoArchive  = errors.New("the primary has yet to restart with archive_mode on: run `cellmend roll`")
	errMissing    = errors.New("the repository that the shard has used is empty as this machine sees it: " +
		"mount the shared one here, or declare another path if it is lost")
	errForeign = errors.New("the repository holds another cluster under this shard's name: declare another path, or move that one away")
)
