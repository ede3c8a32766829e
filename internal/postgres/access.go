package postgres

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"

	"cellmend/internal/postgres/front"
	"cellmend/internal/postgres/hba"
	"cellmend/internal/postgres/server"
)

// maxName is the length to which the server cuts a client's user and database.
const maxName = 63

// rolesQuery lists a role and those that it belongs to. Unlike pg_has_role, it
// does not put a superuser in every group.
const rolesQuery = `with recursive held(id) as (
		select oid from pg_roles where convert_to(rolname, getdatabaseencoding()) = decode('%x', 'hex')
		union select roleid from pg_auth_members join held on member = id)
	select coalesce(json_agg(rolname), '[]') from held join pg_roles on oid = id`

// access is who may connect: the data directory's pg_hba.conf, as the server last parsed it, and the shard's rules.
type access struct {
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
	// passed lists the sets of rules that every session of the standby has passed. It is nil until there is a session.
	passed []hba.Rules
}

var errInherited = errors.New("an earlier primary's access rules differ from this one's, and apply as well until its " +
	server.RulesFile + " is next edited: bring over what should stay from " + hba.InheritedFile)

// accessRules returns the sets of rules that must each admit a client, the replica's own
// first, and what an operator should know about them. It returns none if they are unknown.
func (e *Engine) accessRules(ctx context.Context) ([]hba.Rules, error) {
	return e.refreshRules(ctx, true)
}

// refreshRules is accessRules. Unless thorough is set, a primary does not check that the catalog still has its rules.
func (e *Engine) refreshRules(ctx context.Context, thorough bool) ([]hba.Rules, error) {
	a, s := &e.access, &e.access.shard
	a.mu.Lock()
	defer a.mu.Unlock()
	var process *server.Process
	var book *ledger
	var serving bool
	if e.get(func() { process, book, serving = e.server.process, e.ledger, e.serving }); process == nil || book == nil {
		return nil, errors.New("the database server is not running")
	}
	var unshared error
	if led := s.leader == process; thorough || !led {
		// A standby may go on with what it last read. A new primary must start from the very last.
		if err := e.readShardRules(ctx, process, book.Secret); err != nil && (s.readFrom != process || serving && !led) {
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

// permit applies the operator's pg_hba.conf, which the server can't: it sees every client as local.
func (e *Engine) permit(ctx context.Context, client front.Client, physical bool) error {
	whole := context.WithoutCancel(ctx) // a query that is cut short closes the shared session
	var serving bool
	e.get(func() { serving = e.serving })
	sets, err := e.refreshRules(whole, !serving)
	if sets == nil {
		return err
	}
	name := func(parameter string) string {
		value := client.Parameters[parameter]
		return value[:min(len(value), maxName)]
	}
	c := hba.Client{TLS: client.TLS != nil, User: name("user"), Database: name("database"), Physical: physical}
	if addr, ok := client.Addr.(*net.TCPAddr); ok {
		c.IP = addr.IP
	}
	if c.Database == "" {
		c.Database = c.User
	}
	var roles []string
	var failed error
	c.MemberOf = func(role string) bool {
		if roles == nil && failed == nil {
			var row []string
			if row, failed = e.session.Row(whole, fmt.Sprintf(rolesQuery, c.User)); failed == nil {
				failed = json.Unmarshal([]byte(row[0]), &roles)
			}
		}
		return slices.Contains(roles, role)
	}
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
			failed = port{e}.settle(ctx)
			cancel()
		}
		return cmp.Or(failed, fmt.Errorf("%w: %w", front.ErrForbidden, refusal))
	}
	if !serving {
		e.access.notePassed(sets)
	}
	return failed
}

func hasRules(sets []hba.Rules, rules hba.Rules) bool {
	return slices.ContainsFunc(sets, func(other hba.Rules) bool { return other.String() == rules.String() })
}

func (a *access) notePassed(sets []hba.Rules) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.passed == nil {
		a.passed = sets
	}
	a.passed = slices.DeleteFunc(slices.Clone(a.passed), func(rules hba.Rules) bool { return !hasRules(sets, rules) })
}

// dropOutdatedSessions ends a standby's sessions unless they have passed all the rules that now apply. Its
// replay may have been behind a rule that refuses one, which a promotion would otherwise allow to write.
func (e *Engine) dropOutdatedSessions(ctx context.Context) {
	a := &e.access
	a.mu.Lock()
	passed := a.passed
	a.mu.Unlock()
	if passed == nil {
		return
	}
	sets, _ := e.accessRules(ctx) // there are none if they are unknown
	if sets == nil || slices.ContainsFunc(sets, func(rules hba.Rules) bool { return !hasRules(passed, rules) }) {
		a.mu.Lock()
		a.passed = nil
		a.mu.Unlock()
		e.front.Drop()
	}
}
