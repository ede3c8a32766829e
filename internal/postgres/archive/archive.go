package archive

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"cellmend/internal/archivecmd"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

const (
	// pollEvery is how often a primary looks at its archiver's queue, and reviewEvery how often at its settings.
	pollEvery, reviewEvery = 200 * time.Millisecond, time.Second
	// idlePollEvery takes the place of pollEvery while the archive lacks no finished file.
	idlePollEvery = 500 * time.Millisecond
	// retryAfter is how long a file that the archive refused waits for another try, if no other file gets through first.
	retryAfter = 30 * time.Second
	// wakeEvery is the longest that the archiver may sleep while it has files to take.
	wakeEvery = 4 * time.Second
	// standbyHold is how long a standby's archiver waits for a file to have a write quorum, before it is made to fail.
	standbyHold = 2 * time.Second
	// lateAfter is how long the archive may lack a finished file before an operator is told.
	lateAfter = 10 * time.Second
)

// Replica is what an Archive needs of the engine that it is part of.
type Replica interface {
	// Log returns the log as it is now.
	Log() Log
	// Await returns the log once a condition holds for it. The condition must not block.
	Await(ctx context.Context, done func(Log) bool) (Log, error)
	// HoldLog keeps the log from being trimmed until the result is called.
	HoldLog() (release func())
	// Settings returns, each as name=value, those of --set and then those of the fleet file.
	Settings() (given, declared []string)
	// Forked reports whether acknowledged writes may have been given up where the log's present timeline begins.
	Forked(begin wal.LSN) bool
	// CheckSync returns its argument, and marks the data as damaged if that is a failed sync.
	CheckSync(error) error
}

// Archive does one replica's share of the work of keeping its shard's archive whole.
type Archive struct {
	// audited has the server's settings as Alert last had them.
	audited settings

	// Queue is the archiver's, and Aside holds the files that the archive has refused.
	Queue Queue
	Aside *Aside

	replica Replica
	home    *server.Home
	// checkSeen is the home's CheckSeen.
	checkSeen func(folder string) error
	session   *server.Session
	log       *slog.Logger
	// folderTurn is held for each use of the archive's folder, so that one which hangs ties up one goroutine at most.
	folderTurn chan struct{}

	// mu guards the rest, and is never held across I/O.
	mu   sync.Mutex
	mark Mark
	// method is the server's, as it was last seen. refusal says why that may not be used.
	method  archivecmd.Method
	refusal error
	// cleared is the method that was last allowed to run.
	cleared archivecmd.Method
	term    term
}

// term is what holds only while a replica leads.
type term struct {
	// alert says why the archive is behind, if it is.
	alert string
	// unpublished says that the followers must hear of the mark without waiting for a client's next record.
	unpublished bool
	// folderFound says that this primary has found the shard's folder.
	// Followers know of the mark's Folder once the commit has passed folderAt.
	folderFound bool
	folderAt    wal.LSN
	// completingSince is when the guard began to complete a file in the folder, if it is doing that.
	completingSince time.Time
}

// New returns the Archive of the server whose data is at that name in home. The session is the guard's own.
func New(replica Replica, home *server.Home, data string, session *server.Session, log *slog.Logger) *Archive {
	return &Archive{
		Queue: Queue{home, data}, Aside: &Aside{home: home},
		replica: replica, home: home, checkSeen: home.CheckSeen, session: session, log: log, folderTurn: make(chan struct{}, 1),
	}
}

// Mark returns how far the primary last said that the archive had got.
func (a *Archive) Mark() (mark Mark) {
	a.locked(func() { mark = a.mark })
	return mark
}

// SetMark takes the mark that came with a primary's log, or that was stored.
func (a *Archive) SetMark(mark Mark) { a.locked(func() { a.mark = mark }) }

// NoteRepository has a primary tell its followers that the shard's cluster is in a repository, so that none of them begins that anew.
func (a *Archive) NoteRepository(id string) {
	a.locked(func() {
		if a.mark.Kept() && a.mark.Repository != id {
			a.mark.Repository, a.term.unpublished = id, true
		}
	})
}

func (a *Archive) locked(use func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	use()
}
