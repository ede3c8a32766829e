package access

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"cellmend/internal/child"
	"cellmend/internal/engine"
	"cellmend/internal/postgres/hba"
	"cellmend/internal/postgres/logins"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

// shareEvery is how soon an edit on the primary enters the log, if no client connects first.
const shareEvery = 100 * time.Millisecond

// Replica is what a Keeper needs of its engine.
type Replica interface {
	// Snapshot returns at once.
	Snapshot() Snapshot
	// Horizon is the last news of the primary's commits.
	Horizon() (engine.Horizon, error)
	// DeclaredRules is the text of pg_hba.conf that the fleet file asks for, or "".
	DeclaredRules() string
	// AwaitQuorum returns once all that a primary's server has committed has a write quorum.
	AwaitQuorum(ctx context.Context) error
}

// Snapshot is a replica's state at one moment.
type Snapshot struct {
	// Process is nil unless there is data, and a server that runs on it.
	Process *server.Process
	Secret  server.Secret
	// Serving is set on a primary whose term a write quorum keeps confirming.
	Serving       bool
	End, Replayed wal.LSN
	// Damage is what is wrong with the server's files.
	Damage error
}

// Files are those of a replica's home.
type Files interface {
	ReadFile(name string) ([]byte, error)
	Put(name string, content []byte) error
	RemoveAll(name string) error
	// ShareRules gives the server the text of data's pg_hba.conf to parse, and returns it.
	ShareRules(data string) (text string, unread, err error)
	// LocalRules returns the lines that ShareRules puts before that text.
	LocalRules(text string) string
}

// Session is the guard's lasting session with the server.
type Session interface {
	Row(ctx context.Context, sql string) ([]string, error)
}

// Options configure a Keeper.
type Options struct {
	Replica Replica
	Files   Files
	Session Session
	// Data names the server's data directory among the Files.
	Data string
	// Owner tells this replica from every other, so that it can recognise data that has come from one.
	Owner string
}

// Keeper knows who may connect to one replica.
type Keeper struct {
	replica Replica
	session Session
	files   ruleFiles

	questions        *logins.Questions
	recent, admitted recentAnswers
	// changedAt is the end of the last commit that a follower has taken which may change who can log in.
	changedAt atomic.Uint64
	// shutOut is why the rules in force admit nobody, or nil.
	shutOut atomic.Pointer[error]

	// mu guards the rest, and the files.
	mu    sync.Mutex
	own   ownRules
	shard shardRules
}

// ownRules is the replica's own pg_hba.conf, as the server last parsed it.
type ownRules struct {
	text string
	// rules are those of goodText, the last text that gave any.
	rules    hba.Rules
	goodText string
	// namesFiles means that the rules may change while text does not.
	namesFiles bool
	// wrong is why text gave no rules. The last good ones then stay, as in PostgreSQL.
	wrong error
}

// ErrInherited means that a promotion has left two different sets of rules in force.
var ErrInherited = errors.New("an earlier primary's access rules differ from this one's, and apply as well until its " +
	server.RulesFile + " is next edited: bring over what should stay from " + hba.InheritedFile)

var errPlainText = errors.New(server.RulesFile + " is still as version 0.1 made it, and admits every address without TLS: " +
	"declare the group's access in the fleet file, or edit it on the primary")

// NewKeeper returns a Keeper that reads the rules when they are first needed.
func NewKeeper(opts Options) *Keeper {
	k := &Keeper{replica: opts.Replica, session: opts.Session, files: ruleFiles{Files: opts.Files, data: opts.Data, owner: opts.Owner}}
	k.questions = logins.NewQuestions(func(query string) ([]string, error) {
		return k.session.Row(context.Background(), query) // a query that is cut short closes the shared session
	})
	return k
}

// Run shares the edits that a primary's operator makes, until ctx ends.
func (k *Keeper) Run(ctx context.Context, lull *child.Lull) {
	rounds := lull.Rounds(server.AccessLoop, server.SettingsChanged)
	for settled := false; rounds.Rest(ctx, shareEvery, settled); {
		if settled = !k.replica.Snapshot().Serving; !settled {
			sets, _ := k.refresh(ctx, false) // Check reports what is wrong
			settled = sets != nil && k.shared() && !k.NamesFiles()
		}
	}
}

// shared reports whether a primary's log holds its rules.
func (k *Keeper) shared() bool {
	defer k.Hold()()
	return k.shard.stored != ""
}

// NamesFiles reports whether the rules depend on other files, of whose edits no event tells.
func (k *Keeper) NamesFiles() bool {
	defer k.Hold()()
	return k.own.namesFiles
}

// Check reads the rules afresh, and returns what an operator should know about them.
func (k *Keeper) Check(ctx context.Context) error {
	sets, wrong := k.refresh(ctx, true)
	if sets != nil {
		k.judge(sets)
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.shard.leader != nil && hba.IsFirstDefault(k.own.goodText) {
		wrong = errors.Join(wrong, errPlainText)
	}
	if k.shard.leader != nil {
		wrong = errors.Join(wrong, k.own.rules.CheckAuthority())
	}
	return errors.Join(wrong, k.own.rules.Unhonoured())
}

// Share fails unless a primary's catalog has the rules that are in force.
func (k *Keeper) Share(ctx context.Context) error {
	if wrong := k.Check(ctx); !k.shared() {
		return errors.Join(errors.New("the access rules have not been passed on"), wrong)
	}
	return nil
}

// judge notes whether the rules in force let anybody in.
func (k *Keeper) judge(sets []hba.Rules) {
	for _, rules := range sets {
		if rules.AdmitsNobody() {
			why := errors.Join(fmt.Errorf("the rules of %s admit no client", server.RulesFile), rules.Unhonoured())
			k.shutOut.Store(&why)
			return
		}
	}
	k.shutOut.Store(nil)
}

// ShutOut returns why no client can log in, if the last Check found that. It does not wait.
func (k *Keeper) ShutOut() error {
	if why := k.shutOut.Load(); why != nil {
		return *why
	}
	return nil
}

// Objection reads the rules afresh, and returns why the replica's own file can't be applied as it is written.
func (k *Keeper) Objection(ctx context.Context) error {
	_, _ = k.refresh(ctx, true) // only the replica's own file matters here
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.own.wrong != nil {
		return k.own.wrong
	}
	return k.own.rules.Unhonoured()
}

// Hold keeps the Keeper from reading or changing any rules, and so holds up logins, until release is called.
func (k *Keeper) Hold() (release func()) {
	k.mu.Lock()
	return sync.OnceFunc(k.mu.Unlock)
}

// Enforce makes the text the replica's pg_hba.conf. An earlier edit of its own does not come back.
func (k *Keeper) Enforce(text string) error {
	defer k.Hold()()
	err := errors.Join(k.files.RemoveAll(editFile), k.files.keep(k.files.rules(), text))
	_, _, unshared := k.files.ShareRules(k.files.data) // the next client may have to be asked for a certificate
	return errors.Join(err, unshared)
}

// refresh returns the sets of rules that must each admit a client, the replica's own first, and what an operator should know
// about them. It returns none if they are unknown. Unless thorough is set, a primary does not check that the catalog still has its rules.
func (k *Keeper) refresh(ctx context.Context, thorough bool) ([]hba.Rules, error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	now, s := k.replica.Snapshot(), &k.shard
	if now.Process == nil {
		return nil, errors.New("the database server is not running")
	}
	changed := min(wal.LSN(k.changedAt.Load()), now.Replayed)
	var unshared error
	if led := s.leader == now.Process; thorough || !led {
		// A standby may go on with what it last read, if it has replayed no change since. A new primary must start from the very last.
		lastReadServes := s.readFrom == now.Process && (led || !now.Serving && s.readAfter == changed)
		if err := k.readCatalog(ctx, now); err == nil {
			s.readAfter = changed
		} else if !lastReadServes || s.readFrom == nil {
			return nil, err
		}
		if !led {
			unshared = k.files.follow(s.rules)
		}
	}
	edited, unread, err := k.parse(ctx, now.Process)
	if err != nil || k.own.rules == nil {
		return nil, errors.Join(err, unread, k.own.wrong)
	}
	if now.Serving || s.leader == now.Process {
		if unshared = k.share(ctx, now, edited); len(s.rules.Sets) > 1 {
			unshared = errors.Join(unshared, ErrInherited)
		}
	}
	return append([]hba.Rules{k.own.rules}, s.rules.All()...), errors.Join(unread, k.own.wrong, unshared)
}

// parse has the server parse the replica's own files, if they may have changed. The caller holds mu.
func (k *Keeper) parse(ctx context.Context, process *server.Process) (edited bool, unread, err error) {
	own := &k.own
	text, unread, err := k.files.ShareRules(k.files.data)
	if err != nil && own.rules != nil {
		return false, err, nil // a full disk must not shut everyone out
	}
	parsed := own.rules != nil || own.wrong != nil
	if err != nil || parsed && text == own.text && !own.namesFiles {
		return false, unread, err
	}
	row, err := k.session.Row(ctx, hba.Query)
	if err != nil {
		return false, unread, err
	}
	var rules hba.Rules
	local := k.files.LocalRules(text)
	if local != k.files.LocalRules(own.goodText) || local != k.files.LocalRules(own.text) {
		if err := process.Reload(); err != nil {
			return false, unread, err
		}
	}
	if rules, own.wrong = hba.Decode(row[0], strings.Count(local, "\n")); own.wrong == nil {
		rules.TakeAuthority(text)
		edited = text != own.goodText || rules.String() != own.rules.String()
		own.rules, own.goodText = rules, text
	}
	own.text, own.namesFiles = text, hba.NamesFiles(text)
	return edited, unread, nil
}
