package script

import (
	"errors"
	"fmt"
	"regexp"

	"cellmend/internal/sched"
)

const (
	// lockLedger takes a lock that lasts as long as the session, so it also fails while a backend of a killed run is still at work.
	lockLedger = "select pg_catalog.pg_try_advisory_lock(pg_catalog.hashtext('cellmend'), pg_catalog.hashtext('scripts'))"
	makeLedger = `create schema if not exists cellmend;
		create table if not exists cellmend.scripts (name text primary key, digest text not null, finished timestamptz)`
	// findKey takes a script's name and its shard's, and gives the entry's. Where logical replication carries the table, a new entry
	// names its shard too. A subscriber's also names its very database, since a publisher's shard may have the same name.
	// The second column is a doubtful entry, if there is none that is surely this database's own. A subscriber passes over other shards'
	// entries, and doubts those with its shard's name or none. Elsewhere, another shard's may be from a dump or from a past subscription.
	findKey = `select key, (select min(name) from cellmend.scripts
			where case when subscribed then name in ($1, own) or pg_catalog.starts_with(name, own || ', ') else pg_catalog.starts_with(name, prefix) end
				and not exists (select from cellmend.scripts where name = key))
		from pg_catalog.concat($1::pg_catalog.text, ' in the shard ') prefix, pg_catalog.concat(prefix, $2::pg_catalog.text) own,
			(select exists (select from pg_catalog.pg_subscription_rel where srrelid = 'cellmend.scripts'::pg_catalog.regclass)) is_it (subscribed),
			lateral (select case when subscribed then (select pg_catalog.concat(own, ', database ', oid, ' of ', system_identifier)
					from pg_catalog.pg_control_system(), pg_catalog.pg_database where datname = pg_catalog.current_database())
				else coalesce(
					(select name from cellmend.scripts where name in ($1, own) or pg_catalog.starts_with(name, own || ', ')
						order by name <> own, name = $1, name limit 1),
					(select own from pg_catalog.pg_publication_tables where schemaname = 'cellmend' and tablename = 'scripts' limit 1), $1)
				end) found (key)`
	findEntry = "select digest, finished is not null, xmin from cellmend.scripts where name = $1"
	// beginEntry replaces only the version of the entry that was found, since a script that is running may have given up the lock.
	beginEntry = `insert into cellmend.scripts values ($1, $2) on conflict (name)
		do update set digest = excluded.digest where scripts.xmin::pg_catalog.text = $3 returning xmin`
	finishEntry = `insert into cellmend.scripts values ($1, $2, pg_catalog.now())
		on conflict (name) do update set digest = excluded.digest, finished = excluded.finished`
	dropEntry = "delete from cellmend.scripts where name = $1"
	findRoles = "select session_user, pg_catalog.current_setting('role')"
	takeRoles = "select pg_catalog.set_config('session_authorization', $1, false), pg_catalog.set_config('role', $2, false)"
)

const (
	partly    = "some of it may have taken effect: look, and add --again"
	uncertain = "it may have taken effect: the same command finds out, and does not repeat it"
)

// rollsBack matches each command that ends a transaction with no commit.
// The text is not parsed, so a match may be only in a string or a comment.
var rollsBack = regexp.MustCompile(`(?is)(?:^|;)` + blank + `*(?:abort|rollback|prepare` + blank + `+transaction)\b`)

// toSavepoint matches the start of a ROLLBACK that ends no transaction.
var toSavepoint = regexp.MustCompile(`(?i)rollback[ \t]+to\b`)

const blank = `(?:[\s\v]|--[^\r\n]*[\r\n]|/\*.*\*/)`

// mayUndoEntry reports whether an entry in the script's own transaction could be gone while some of the script has taken effect.
func (s *Script) mayUndoEntry() bool {
	return rollsBack.MatchString(toSavepoint.ReplaceAllString(s.SQL, "to"))
}

// shardRun is one command's work on one shard, which may take several sessions.
type shardRun struct {
	*Script
	shard string
	// key is the name of its entry.
	key string
	// looked says that a session has come to the ledger, and earlier is the version of the entry that the first one found, if any.
	// Again covers only that, and not an entry that this command has left.
	looked  bool
	earlier string
	// caveat is what to add to an error, about what may have taken effect in spite of it.
	caveat string
	// repeatable says that if the server has failed the latest try, no part of that is left which a second would do again.
	repeatable bool
}

func (r *shardRun) runOnce(in *session) (Result, error) {
	r.lock(in)
	in.do(makeLedger)
	if found := in.ask(findKey, r.Name, r.shard); in.err == nil {
		if r.key = string(found[0][0]); found[0][1] != nil {
			// To delete the entry is no remedy, since a publication could take that back to the shard that made it.
			return Result{}, refusal{fmt.Errorf("if cellmend.scripts is or was subscribed to, its entry '%s' may be the publisher's: "+
				"add a copy with the name '%s'. If the script has not run here, leave the copy's column finished null, and run it here with --again", found[0][1], r.key)}
		}
	}
	var digest, finished, version string
	if entry := in.ask(findEntry, r.key); in.err != nil {
		return Result{}, in.err
	} else if len(entry) > 0 {
		digest, finished, version = string(entry[0][0]), string(entry[0][1]), string(entry[0][2])
	}
	if r.caveat = ""; !r.looked {
		r.looked, r.earlier = true, version
	}
	switch {
	case finished == "t" && digest == r.digest():
		return Result{Outcome: DoneBefore}, nil
	case finished == "t":
		return Result{}, refusal{errors.New("other SQL has run here under this name: give this script a name of its own")}
	case version != "" && (!r.Again || version != r.earlier):
		return Result{}, refusal{errors.New("it was cut short outside a transaction, so " + partly)}
	}
	return r.runRecorded(in, version)
}

// lock holds no snapshot while it waits, since a CREATE INDEX CONCURRENTLY of the lock's holder would wait for that in turn.
func (r *shardRun) lock(in *session) {
	for taken := in.ask(lockLedger); in.err == nil && string(taken[0][0]) != "t"; taken = in.ask(lockLedger) {
		r.looked = true // The holder may yet be cut short, and the operator has not seen that.
		sched.Rest(in.ctx, retryEvery)
	}
}

// runRecorded takes the version of the unfinished entry that it is to replace, if there is one.
func (r *shardRun) runRecorded(in *session, version string) (Result, error) {
	// An entry in the transaction is seen unfinished only if the script itself commits. One before it is seen whatever happens.
	apart := r.NoTransaction || r.mayUndoEntry()
	if !apart {
		in.do("begin")
	}
	begun := in.ask(beginEntry, r.key, r.digest(), version)
	if in.err != nil {
		return Result{}, in.err
	} else if len(begun) == 0 {
		return Result{}, errors.New("another command has run it meanwhile")
	}
	if apart && !r.NoTransaction {
		r.takeRole(in) // Within the transaction, the script's ROLLBACK would undo it.
		in.do("begin")
	}
	result := r.execute(in)
	was := in.ask(findRoles)
	in.do("reset session authorization; reset role; reset synchronous_commit")
	if in.ask(finishEntry, r.key, r.digest()); in.err == nil && in.conn.TxStatus() != 'I' {
		// Deferred triggers and held cursors run in the commit.
		in.ask(takeRoles, string(was[0][0]), string(was[0][1]))
		in.do("commit")
	}
	// If it has failed in its first transaction, none of it has taken effect.
	undone := !r.NoTransaction && in.conn.TxStatus() == 'E' || r.NoTransaction && lockedOut(in.err) && r.harmlessTwice()
	r.repeatable = !in.left && (!apart || undone)
	switch {
	case apart && r.repeatable && version != "":
		r.earlier, r.caveat = string(begun[0][0]), "; "+partly // Again covers the next try as it did this one.
	case apart && r.repeatable:
		// An entry that can't be dropped only asks for --again.
		tidy := &session{ctx: in.ctx, conn: in.conn}
		tidy.do("rollback; reset role")
		tidy.ask(dropEntry, r.key)
	case apart || in.left:
		r.caveat = "; " + partly
	case !lasting(in.err):
		r.caveat = "; " + uncertain
	}
	return result, in.err
}
