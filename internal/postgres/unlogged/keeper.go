package unlogged

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"cellmend/internal/postgres/server"
)

const (
	// Word is the one in server.ExpendableSetting that gives unlogged tables up.
	Word = "unlogged"
	// HowToConsent completes a sentence that offers the operator a remedy.
	HowToConsent = "declare `" + server.ExpendableSetting + ": " + Word + "` under postgres.settings of the group in the fleet file"

	// askTimeout bounds the questions about one database.
	askTimeout = 5 * time.Second

	// rewritingQuery takes a process id. It says whether that has locked an unlogged relation as one does to rewrite or
	// index it, and is not making a table unlogged. A relation that the same transaction made does not show here.
	rewritingQuery = `select exists (select from pg_locks l join pg_class c on c.oid = l.relation
			where l.pid = %[1]d and granted and relpersistence = 'u' and mode not in ('AccessShareLock', 'RowShareLock', 'RowExclusiveLock'))
		and not exists (select from pg_stat_activity where pid = %[1]d and query ~* '\mset\s+unlogged\M')`
)

var (
	// creating matches the title of a backend whose statement makes a new table or sequence.
	creating = regexp.MustCompile(`\[local\] (CREATE (TABLE|SEQUENCE|SCHEMA|DATABASE)|SELECT INTO)`)
	initFile = regexp.MustCompile(`/[0-9]+_init\b`)
)

// GivenUp reports whether an operator's settings, each name=value, give unlogged tables up.
func GivenUp(settings []string) bool { return slices.Contains(server.Expendable(settings), Word) }

// Operator has the settings that the operator gave a replica, in the fleet file or on its command line.
type Operator interface {
	// ServerSettings returns them as name=value. It does not wait.
	ServerSettings() []string
}

// Keeper decides which unlogged relations one replica's server may make, and knows which it has.
type Keeper struct {
	home     *server.Home
	data     string
	operator Operator

	// mu guards the rest, and is never held across I/O.
	mu sync.Mutex
	// permitted is when a process was last allowed to create an init fork.
	permitted time.Time
	// found is what Watch last found, and is empty on a standby.
	found findings
}

// New returns the Keeper of the data directory of that name in a home.
func New(home *server.Home, data string, operator Operator) *Keeper {
	return &Keeper{home: home, data: data, operator: operator}
}

func (k *Keeper) givenUp() bool { return GivenUp(k.operator.ServerSettings()) }

// Permits is the server.InitForkPermit. Without consent it allows only the new files of a relation
// that is unlogged already, which TRUNCATE, VACUUM FULL and CREATE INDEX need.
func (k *Keeper) Permits(ctx context.Context, fork server.InitFork) bool {
	if !k.givenUp() && !k.rewrites(ctx, fork) {
		return false
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.permitted = time.Now()
	return true
}

func (k *Keeper) rewrites(ctx context.Context, fork server.InitFork) bool {
	if creating.MatchString(fork.Title) || !slices.Contains(k.home.UnloggedDatabases(k.data), fork.Database) {
		return false
	}
	_, rows, err := k.ask(ctx, fork.Database, fmt.Sprintf(rewritingQuery, fork.Process))
	return err == nil && len(rows) == 1 && rows[0] == "t"
}

func (k *Keeper) lastPermit() time.Time {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.permitted
}

// Explain rewords the error that a server gives its client when it may not create an init fork. It reports whether this was one.
func Explain(failure *pgproto3.ErrorResponse) bool {
	// The server has no SQLSTATE of its own for the filter's errno, as it does for a full disk.
	const internalError, notSupported = "XX000", "0A000"
	createsFile := failure.Routine == "mdcreate" || failure.Routine == "copy_file"
	if failure.Code != internalError || !createsFile || !initFile.MatchString(failure.Message) {
		return false
	}
	failure.Code, failure.Message = notSupported, "unlogged tables and sequences are not allowed on this shard"
	failure.Detail = "They are in no log, so every failover or move of the primary would empty them."
	failure.Hint = "Use an ordinary or a temporary table. To accept the loss instead, " + HowToConsent + "."
	return true
}
