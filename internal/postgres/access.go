package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"

	"cellmend/internal/postgres/front"
	"cellmend/internal/postgres/hba"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

// maxName is the length to which the server cuts a client's user and database.
const maxName = 63

// access is who may connect: the data directory's pg_hba.conf, as the server last parsed it, and the shard's rules.
type access struct {
	// asking is held for a login's question.
	asking sync.Mutex

	// changedAt is the end of the last commit that a follower has taken which may change who can log in. The engine's mu guards it.
	changedAt wal.LSN

	mu   sync.Mutex
	text string
	// rules are those of goodText, the last that gave any.
	rules    hba.Rules
	goodText string
	// namesFiles means that the rules may change while text does not.
	namesFiles bool
	// wrong is why text gave no rules. The last good ones then stay, as in PostgreSQL.
	wrong error
	shard shardRules
}

var errInherited = errors.New("an earlier primary's access rules differ from this one's, and apply as well until its " +
	server.RulesFile + " is next edited: bring over what should stay from " + hba.InheritedFile)

var errPlainText = errors.New(server.RulesFile + " is still as version 0.1 made it, and admits every address without TLS: declare the group's access in the fleet file, or edit it on the primary")

// accessRules returns the sets of rules that must each admit a client, the replica's own
// first, and what an operator should know about them. It returns none if they are unknown.
func (e *Engine) accessRules(ctx context.Context) ([]hba.Rules, error) {
	sets, wrong := e.refreshRules(ctx, true)
	e.access.mu.Lock()
	defer e.access.mu.Unlock()
	if e.access.shard.leader != nil && hba.IsFirstDefault(e.access.goodText) {
		wrong = errors.Join(wrong, errPlainText)
	}
	return sets, wrong
}

// refreshRules is accessRules. Unless thorough is set, a primary does not check that the catalog still has its rules.
func (e *Engine) refreshRules(ctx context.Context, thorough bool) ([]hba.Rules, error) {
	a, s := &e.access, &e.access.shard
	a.mu.Lock()
	defer a.mu.Unlock()
	var process *server.Process
	var book *ledger
	var serving bool
	var changed wal.LSN
	e.get(func() {
		process, book, serving, changed = e.server.process, e.ledger, e.serving, min(a.changedAt, e.server.replayed)
	})
	if process == nil || book == nil {
		return nil, errors.New("the database server is not running")
	}
	var unshared error
	if led := s.leader == process; thorough || !led {
		// A standby may go on with what it last read, if it has replayed no change since. A new primary must start from the very last.
		if err := e.readShardRules(ctx, process, book.Secret); err == nil {
			s.readAfter = changed
		} else if s.readFrom != process || !led && (serving || s.readAfter != changed) {
			return nil, err
		}
		if !led {
			unshared = e.tendRulesFile()
		}
	}
	edited, unread, err := e.parseRules(ctx)
	if err != nil || a.rules == nil {
		return nil, errors.Join(err, unread, a.wrong)
	}
	if serving || s.leader == process {
		if unshared = e.shareRules(ctx, process, book.Secret, edited); len(s.rules.Sets) > 1 {
			unshared = errors.Join(unshared, errInherited)
		}
	}
	return append([]hba.Rules{a.rules}, s.rules.All()...), errors.Join(unread, a.wrong, unshared)
}

// parseRules has the server parse the replica's own files, if they may have changed. The caller holds access.mu.
func (e *Engine) parseRules(ctx context.Context) (edited bool, unread, err error) {
	a := &e.access
	text, unread, err := e.home.ShareRules(currentData)
	if err != nil && a.rules != nil {
		return false, err, nil // a full disk must not shut everyone out
	}
	if err != nil || text == a.text && !a.namesFiles && (a.rules != nil || a.wrong != nil) {
		return false, unread, err
	}
	row, err := e.session.Row(ctx, hba.Query)
	if err != nil {
		return false, unread, err
	}
	var rules hba.Rules
	if rules, a.wrong = hba.Decode(row[0], server.RulesOffset); a.wrong == nil {
		edited = text != a.goodText || rules.String() != a.rules.String()
		a.rules, a.goodText = rules, text
	}
	a.text, a.namesFiles = text, hba.NamesFiles(text)
	return edited, unread, nil
}

// askForLogin lets one login at a time wait for the guard's session, so that a storm of them does not hold up the probes.
func (e *Engine) askForLogin(ctx context.Context, query string) ([]string, error) {
	e.access.asking.Lock()
	defer e.access.asking.Unlock()
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return e.session.Row(context.WithoutCancel(ctx), query) // a query that is cut short closes the shared session
}

// loginNames returns a client's names as the server takes them.
func loginNames(client front.Client) (user, database string) {
	cut := func(name string) string { return name[:min(len(name), maxName)] }
	user = cut(client.Parameters["user"])
	return user, cmp.Or(cut(client.Parameters["database"]), user)
}

// permit applies the operator's pg_hba.conf, which the server can't: it sees every client as local.
func (e *Engine) permit(ctx context.Context, client front.Client, physical bool) error {
	whole := context.WithoutCancel(ctx) // a query that is cut short closes the shared session
	c := hba.Client{TLS: client.TLS != nil, Physical: physical}
	c.User, c.Database = loginNames(client)
	if addr, ok := client.Addr.(*net.TCPAddr); ok {
		c.IP = addr.AddrPort().Addr()
	}
	readRoles := func() (hba.Roles, error) {
		row, err := e.askForLogin(ctx, hba.RolesQuery(c.User))
		if err != nil {
			return hba.Roles{}, err
		}
		return hba.DecodeRoles(row), nil
	}
	var serving bool
	if e.get(func() { serving = e.serving }); !serving {
		if err := e.awaitCurrentAccess(ctx, c.IP, sync.OnceValues(readRoles)); err != nil {
			return err
		}
	}
	sets, err := e.refreshRules(whole, false)
	if sets == nil {
		return err
	}
	var failed error
	roles := sync.OnceValue(func() (roles hba.Roles) { roles, failed = readRoles(); return roles })
	c.MemberOf = func(role string) bool { return roles().Has(role) }
	for i, rules := range sets {
		refusal := rules.Permit(c)
		if refusal == nil || failed != nil {
			continue
		}
		if i > 0 {
			refusal = fmt.Errorf("by the rules of this shard's present or earlier primary, %w", refusal)
		}
		if serving {
			// A rule that has been seen to work has a write quorum, so no failover undoes it.
			ctx, cancel := context.WithTimeout(ctx, confirmTimeout)
			failed = port{e: e}.settle(ctx)
			cancel()
		}
		return cmp.Or(failed, fmt.Errorf("%w: %w", front.ErrForbidden, refusal))
	}
	return failed
}
