package postgres

import (
	"context"
	"errors"
	"fmt"
	"time"

	"cellmend/internal/postgres/hba"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
	"cellmend/internal/sched"
)

// A pg_hba.conf is no part of the log, so by itself a promotion would bring other rules
// into force. The primary therefore keeps its parsed rules in the catalog, as the comment on
// the guard's role. Every replica applies those as well as its own. A restore of roles replaces that
// comment, so a spare copy is the comment on the tablespace pg_global, which no dump has.

const (
	// rulesEvery is how soon an edit on the primary enters the log, if no client connects first.
	rulesEvery = 100 * time.Millisecond

	rulesFile     = currentData + "/" + server.RulesFile
	ownerFile     = currentData + "/" + hba.OwnerFile
	takenFile     = currentData + "/" + hba.TakenFile
	inheritedFile = currentData + "/" + hba.InheritedFile
	// editFile holds a standby's own edit of its pg_hba.conf, outside the data that a copy replaces.
	editFile = "pg_hba.edited"

	// Neither statement may hold the shared session up behind a lock on the catalog.
	readComment = "set local lock_timeout = 20; select shobj_description((select oid from pg_roles where rolname = '" + server.GuardRole + "'), 'pg_authid'), " +
		"shobj_description((select oid from pg_tablespace where spcname = 'pg_global'), 'pg_tablespace')"
	writeComment = "set transaction read write; set local lock_timeout = 20; comment on role " + server.GuardRole + " is '%[1]s'; comment on tablespace pg_global is '%[1]s'"
)

// shardRules is what a replica knows of its shard's rules. access.mu guards it.
type shardRules struct {
	// rules is nil if no primary has shared any. stored is what both comments hold them as, or "" if they don't yet.
	rules  *hba.ShardRules
	stored string
	// lost says that neither comment held any when they were last read.
	lost bool
	// readFrom is the server that they were last read from, and readAfter how far it had then replayed the changes of access.
	readFrom  *server.Process
	readAfter wal.LSN
	// leader is the server that they were last written for. A primary's server never becomes a standby.
	leader *server.Process
}

// keepRules shares the edits that a primary's operator makes.
func (e *Engine) keepRules(ctx context.Context) {
	for sched.Rest(ctx, rulesEvery) {
		var serving bool
		if e.get(func() { serving = e.serving }); serving {
			_, _ = e.refreshRules(ctx, false) // the audit reports what is wrong
		}
	}
}

// readShardRules takes the rules from the catalog. A comment that has been replaced changes nothing: the primary writes it again.
func (e *Engine) readShardRules(ctx context.Context, process *server.Process, secret server.Secret) error {
	s := &e.access.shard
	row, err := e.session.Row(ctx, readComment)
	if err != nil {
		return err
	}
	comment, spare := row[0], row[1]
	switch {
	case s.stored != "" && comment == s.stored && spare == s.stored:
	case s.leader == process:
		s.stored = ""
	default:
		rules, err := hba.UnsealNewest(comment, spare, string(secret))
		if s.stored, s.lost = "", err != nil; err == nil {
			if s.rules = rules; comment == spare {
				s.stored = comment
			}
		} else if !errors.Is(err, hba.ErrForeign) {
			s.readFrom = nil
			return err
		}
	}
	s.readFrom = process
	return nil
}

// checkShardRules returns errRulesLost while a standby's catalog lacks the shard's rules. Those that it
// read last are not enough, since it may have replayed later ones and their loss with no look in between.
func (e *Engine) checkShardRules(ctx context.Context) error {
	if sets, err := e.refreshRules(ctx, true); sets == nil {
		return err
	}
	e.access.mu.Lock()
	defer e.access.mu.Unlock()
	if e.access.shard.lost {
		return errRulesLost
	}
	return nil
}

// tendRulesFile keeps a standby's pg_hba.conf the same as the primary's, so that whoever edits it after a
// promotion starts from the rules in force. If it has been edited here, it keeps that edit instead, across
// copies and rewinds too. A file that names others is never copied, since those may be anywhere.
func (e *Engine) tendRulesFile() error {
	if err := e.restoreEdit(); err != nil {
		return err
	}
	rules := e.access.shard.rules
	text, err := e.home.ReadFile(rulesFile)
	if rules == nil || err != nil {
		return nil //nolint:nilerr // a file that can't be read is reported when it is parsed
	}
	own := string(text)
	taken, missing := e.home.ReadFile(takenFile)
	switch unedited := missing == nil && string(taken) == own || missing != nil && hba.IsDefault(own); {
	case own == rules.Text:
	case !unedited && !hba.NamesFiles(own):
		return e.keepFile(editFile, own)
	case !unedited || hba.NamesFiles(rules.Text):
		return e.home.RemoveAll(editFile)
	default:
		if err := e.home.Put(rulesFile, []byte(rules.Text)); err != nil {
			return err
		}
	}
	return errors.Join(e.keepFile(takenFile, rules.Text), e.home.RemoveAll(editFile))
}

// restoreEdit puts this replica's own edit back into data that has come from another.
func (e *Engine) restoreEdit() error {
	if owner, _ := e.home.ReadFile(ownerFile); string(owner) == e.opts.Dir { // with none, it is another's
		return nil
	}
	if edit, err := e.home.ReadFile(editFile); err == nil {
		// The source's record of what it took says nothing about this file.
		if err := errors.Join(e.home.Put(rulesFile, edit), e.home.Put(takenFile, nil)); err != nil {
			return err
		}
	}
	return e.home.Put(ownerFile, []byte(e.opts.Dir))
}

// shareRules has a primary's log hold its rules.
func (e *Engine) shareRules(ctx context.Context, process *server.Process, secret server.Secret, edited bool) error {
	a, s := &e.access, &e.access.shard
	rules := s.rules
	switch {
	case s.leader != process && a.goodText != "" && a.goodText == e.declaring.current.Load().rules():
		rules, s.leader = hba.Edited(a.goodText, a.rules), process // declared rules take the place of any earlier primary's
	case s.leader != process:
		rules, s.leader = s.rules.Inherit(a.goodText, a.rules), process
	case edited:
		rules = hba.Edited(a.goodText, a.rules)
	case s.stored != "":
		return nil
	}
	// A standby takes no client until it has replayed a new comment, so none is written needlessly.
	if !rules.Same(s.rules) || s.stored == "" {
		s.rules, s.stored = rules, ""
		comment, err := rules.Seal(string(secret))
		if err == nil {
			_, err = e.session.Row(ctx, fmt.Sprintf(writeComment, comment))
		}
		if err != nil {
			return fmt.Errorf("the rules of %s can't be passed on to the standbys: %w", server.RulesFile, err)
		}
		s.stored, s.lost = comment, false
	}
	var inherited string
	for _, rules := range s.rules.Sets[:len(s.rules.Sets)-1] {
		inherited += "# An earlier primary's rules\n" + rules.String()
	}
	err := errors.Join(e.keepFile(takenFile, a.goodText), e.home.RemoveAll(editFile))
	if inherited == "" {
		return errors.Join(err, e.home.RemoveAll(inheritedFile))
	}
	return errors.Join(err, e.keepFile(inheritedFile, inherited))
}

func (e *Engine) keepFile(name, content string) error {
	if old, err := e.home.ReadFile(name); err == nil && string(old) == content {
		return nil
	}
	return e.home.Put(name, []byte(content))
}
