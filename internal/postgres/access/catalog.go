package access

import (
	"context"
	"errors"
	"fmt"

	"cellmend/internal/postgres/hba"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

// The primary keeps its parsed rules as the comment on the guard's role. A restore of roles replaces
// that comment, so a spare copy is the comment on the tablespace pg_global, which no dump has.
// Neither statement may hold the shared session up behind a lock on the catalog.
const (
	readComment = server.Briefly + "select shobj_description((select oid from pg_roles where rolname = '" + server.GuardRole + "'), 'pg_authid'), " +
		"shobj_description((select oid from pg_tablespace where spcname = 'pg_global'), 'pg_tablespace')"
	writeComment = "set transaction read write; " + server.Briefly +
		"comment on role " + server.GuardRole + " is '%[1]s'; comment on tablespace pg_global is '%[1]s'"
)

// shardRules is what a replica knows of its shard's rules.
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

// readCatalog takes the rules from the catalog. A comment that has been replaced changes nothing, since the primary writes it again.
func (k *Keeper) readCatalog(ctx context.Context, now Snapshot) error {
	s := &k.shard
	row, err := k.session.Row(ctx, readComment)
	if err != nil {
		return err
	}
	comment, spare := row[0], row[1]
	switch {
	case s.stored != "" && comment == s.stored && spare == s.stored:
	case s.leader == now.Process:
		s.stored = ""
	default:
		rules, err := hba.UnsealNewest(comment, spare, string(now.Secret))
		if s.stored, s.lost = "", err != nil; err == nil {
			if s.rules = rules; comment == spare {
				s.stored = comment
			}
		} else if !errors.Is(err, hba.ErrForeign) {
			s.readFrom = nil
			return err
		}
	}
	s.readFrom = now.Process
	return nil
}

// checkCatalog returns ErrRulesLost while a standby's catalog lacks the shard's rules. Those that it
// read last are not enough, since it may have replayed later ones and their loss with no look in between.
func (k *Keeper) checkCatalog(ctx context.Context) error {
	if sets, err := k.refresh(ctx, true); sets == nil {
		return err
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.shard.lost {
		return ErrRulesLost
	}
	return nil
}

// share has a primary's log hold its rules. The caller holds mu.
func (k *Keeper) share(ctx context.Context, now Snapshot, edited bool) error {
	own, s := &k.own, &k.shard
	rules := s.rules
	switch promoted := s.leader != now.Process; {
	case promoted && own.goodText != "" && own.goodText == k.replica.DeclaredRules():
		rules, s.leader = hba.Edited(own.goodText, own.rules), now.Process // declared rules take the place of any earlier primary's
	case promoted:
		rules, s.leader = s.rules.Inherit(own.goodText, own.rules), now.Process
	case edited:
		rules = hba.Edited(own.goodText, own.rules)
	case s.stored != "":
		return nil
	}
	// A standby takes no client until it has replayed a new comment, so none is written needlessly.
	if !rules.Same(s.rules) || s.stored == "" {
		s.rules, s.stored = rules, ""
		comment, err := rules.Seal(string(now.Secret))
		if err == nil {
			_, err = k.session.Row(ctx, fmt.Sprintf(writeComment, comment))
		}
		if err != nil {
			return fmt.Errorf("the rules of %s can't be passed on to the standbys: %w", server.RulesFile, err)
		}
		s.stored, s.lost = comment, false
	}
	return k.files.noteShared(own.goodText, s.rules.Sets[:len(s.rules.Sets)-1])
}
