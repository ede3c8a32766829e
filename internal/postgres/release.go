package postgres

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"cellmend/internal/postgres/archive"
	"cellmend/internal/postgres/hba"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/stream"
	"cellmend/internal/postgres/wal"
)

// Released says what Release left in the data directory.
type Released struct {
	// Untouched says that an adoption was given up before it moved anything.
	Untouched bool
	// Primary says that it starts as one. Term is the last in its log, or 0 if it never had one.
	Primary bool
	Term    uint64
	// End is where a standby's WAL ends.
	End wal.LSN
	// Role says that the cluster has the guard's role, which only its primary can drop. Powerless says that
	// the role can no longer log in, and Failure why a primary's still can.
	Role, Powerless bool
	Failure         error
	archive.Handback
	// Spares is a directory that has the queued files too.
	Spares string
	// RoleRejectedIn is the pg_hba.conf that was given lines to keep the guard's role out, if one was.
	RoleRejectedIn string
	// Unarchived is the directory of those that the archive has not taken, if there are any.
	Unarchived string
}

// Release moves a stopped replica's data to pgdata, as a plain data directory,
// and leaves the replica empty. It also undoes an adoption that was not finished.
func Release(ctx context.Context, programs, replicaDir, pgdata string) (Released, error) {
	dir := filepath.Join(replicaDir, homeDir)
	if _, err := os.Stat(dir); err != nil {
		return Released{}, fmt.Errorf("%s holds no PostgreSQL data: %w", replicaDir, err)
	}
	home, err := server.OpenHome(dir, programs)
	if err != nil {
		return Released{}, err
	}
	defer home.Close()
	book, err := readLedger(home, current)
	if err == nil {
		return releaseCurrent(ctx, home, book, pgdata)
	}
	plan, _ := readAdoptionPlan(home, adopted)
	if plan == nil || !errors.Is(err, fs.ErrNotExist) {
		return Released{}, fmt.Errorf("%s holds no PostgreSQL data that can be released: %w", replicaDir, err)
	}
	if _, err := home.Stat(adoptedData); errors.Is(err, fs.ErrNotExist) {
		return Released{Untouched: true, Role: plan.Secret != "" || plan.HadRole}, home.RemoveAll(adopted)
	}
	if err := checkDestination(home, pgdata); err != nil {
		return Released{}, err
	}
	released := Released{Primary: !plan.Standby, Role: true}
	if err := errors.Join(home.Give(adoptedData), home.Carry(adoptedData, plan.Settings)); err != nil {
		return released, err
	}
	return released, released.moveOut(ctx, home, adopted, pgdata, &ledger{Secret: plan.Secret})
}

func releaseCurrent(ctx context.Context, home *server.Home, book *ledger, pgdata string) (Released, error) {
	if book.Data != sound {
		return Released{}, errors.New("this replica's data is being rebuilt: make its standby with pg_basebackup instead")
	}
	if err := errors.Join(checkDestination(home, pgdata), checkOutsideRules(home)); err != nil {
		return Released{}, err
	}
	released, eras := Released{Primary: book.Led, Role: true}, book.Eras
	if !book.Led {
		var err error
		if released.End, err = feedWholeLog(ctx, home, book); err != nil {
			return Released{}, fmt.Errorf("its log can't be put in pg_wal, so make this standby with pg_basebackup instead: %w", err)
		}
		eras = book.erasUpTo(released.End)
	}
	// An adoption's plan stays beside the data that it brought. Until a first promotion, the old primary's is still the primary's.
	if plan, _ := readAdoptionPlan(home, current); len(eras) > 1 {
		released.Term = eras[len(eras)-1].Term
	} else if plan != nil && !plan.Standby {
		released.Primary = true
	}
	if err := released.queueArrears(ctx, home, book); err != nil {
		return Released{}, fmt.Errorf("the WAL that the archive lacks can't be put in pg_wal: %w", err)
	}
	return released, released.moveOut(ctx, home, current, pgdata, book)
}

func checkDestination(home *server.Home, pgdata string) error {
	if _, err := os.Lstat(pgdata); !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s exists already", pgdata)
	}
	if _, err := os.Stat(filepath.Dir(pgdata)); err != nil {
		return err
	}
	if err := checkRename(filepath.Dir(pgdata), home); err != nil {
		return fmt.Errorf("the data must stay on the same file system: %w", err)
	}
	return nil
}

func readOutsideRules(home *server.Home, data string) (outsideRules, error) {
	origin := outsideRules{Path: home.Carried(data, "hba_file")}
	content, err := home.ReadFile(outsideRulesFile)
	if err != nil {
		return origin, nil //nolint:nilerr // version 0.2 left none
	}
	return origin, unseal(home.Path(outsideRulesFile), content, &origin)
}

// roleRejected comes before the rules of a released server whose data has the guard's superuser.
const roleRejected = "local all,replication " + server.GuardRole + " reject\nhost all,replication " + server.GuardRole + " all reject\n"

// rejectRole is for data in which the role can't be changed, such as a standby's. Only a trust line admits it without its random password.
func (r *Released) rejectRole(home *server.Home, data, pgdata string) error {
	origin, err := readOutsideRules(home, data)
	if err != nil {
		return err
	}
	inside := filepath.Join(data, server.RulesFile)
	rules, err := os.ReadFile(origin.Path)
	if errors.Is(err, fs.ErrNotExist) {
		origin.Path = ""
		rules, err = home.ReadFile(inside)
	}
	if mayTrust := regexp.MustCompile(`(?m)^[^#\n]*\btrust\b`).Match(rules) || hba.NamesFiles(string(rules)); !mayTrust {
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	}
	rules = append([]byte(roleRejected), bytes.TrimPrefix(rules, []byte(roleRejected))...)
	if r.RoleRejectedIn = cmp.Or(origin.Path, filepath.Join(pgdata, server.RulesFile)); origin.Path == "" {
		return home.Put(inside, rules)
	}
	// It is written in place, so that it keeps its owner, its mode and any links.
	file, err := os.OpenFile(origin.Path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(rules)
	return errors.Join(err, file.Sync(), file.Close())
}

// checkOutsideRules refuses if the released server would go back to a pg_hba.conf that lacks the edits made since its adoption.
func checkOutsideRules(home *server.Home) error {
	origin, err := readOutsideRules(home, currentData)
	if err != nil {
		return err
	}
	outside, err := os.ReadFile(origin.Path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	inside, unread := home.ReadFile(rulesFile)
	outside = bytes.TrimPrefix(outside, []byte(roleRejected)) // a release that was cut short has put it there
	if err := errors.Join(err, unread); err != nil || strings.TrimPrefix(string(inside), roleRejected) == string(outside) || string(inside) == hba.Unescape(origin.Text) {
		return err
	}
	return fmt.Errorf("the server would go back to the access rules in %s, which are not those in force: copy %s over that file, and run this again", origin.Path, home.Path(rulesFile))
}

// feedWholeLog gives a stopped standby's server all that its replica has acknowledged, and returns where that ends.
func feedWholeLog(ctx context.Context, home *server.Home, book *ledger) (wal.LSN, error) {
	log, err := wal.Open(home.Path(filepath.Join(current, logDir)), book.SegmentSize, book.Sealed)
	if err != nil {
		return 0, err
	}
	defer log.Release()
	start, err := home.ReadStart(ctx, currentData)
	if err != nil {
		return 0, err
	}
	from, end := start.Redo, log.End()
	if !start.Copied {
		from = max(from, start.Reached)
	}
	if reached, err := log.Walk(from, func([]byte) error { return nil }); err != nil || reached != end {
		return 0, errors.Join(fmt.Errorf("it does not lead from %s to %s", from, end), err)
	}
	size := wal.LSN(book.SegmentSize)
	for at := book.SegmentSize.Floor(from); at < end; at += size {
		content, err := log.Read(at, at+size)
		if err == nil {
			name := wal.Files{Size: book.SegmentSize, Timeline: book.eraAt(min(at+size, end)).Timeline}.Name(at)
			err = home.Put(filepath.Join(serverWALDir, name), content)
		}
		if err != nil {
			return 0, err
		}
	}
	for timeline := max(book.eraAt(from).Timeline, 2); timeline <= book.eraAt(end).Timeline; timeline++ {
		if err := home.Put(filepath.Join(serverWALDir, stream.HistoryName(timeline)), book.history(timeline)); err != nil {
			return 0, err
		}
	}
	return end, nil
}

// moveOut makes the data in the directory from a plain server's, at pgdata.
func (r *Released) moveOut(ctx context.Context, home *server.Home, from, pgdata string, book *ledger) error {
	data := filepath.Join(from, dataDir)
	if archive.HasAside(home) {
		r.Unarchived = home.Path(archive.AsideDir)
	}
	if r.Primary {
		if err := home.RemoveAll(filepath.Join(data, standbyFile)); err != nil {
			return err
		}
		// With no guard at the port, a trust line would give this superuser to anyone.
		r.Failure = home.DisarmRole(ctx, data, book.Secret)
		r.Powerless = r.Failure == nil
		if err := r.queueTail(ctx, home, book); err != nil {
			return fmt.Errorf("its last WAL can't be queued for the archive: %w", err)
		}
	}
	if !r.Powerless {
		if err := r.rejectRole(home, data, pgdata); err != nil {
			return fmt.Errorf("a trust line would give anyone the guard's superuser, and can't be kept from that: %w", err)
		}
	}
	if err := errors.Join(home.RemoveBars(data), home.Disown(data)); err != nil {
		return err
	}
	if err := os.Rename(home.Path(data), pgdata); err != nil {
		return errors.Join(err, home.Give(data))
	}
	return errors.Join(wal.SyncPath(filepath.Dir(pgdata)), home.RemoveAll("released"), home.Rename(from, "released"), home.RemoveAll(outsideRulesFile), home.Sync("."))
}

func (r *Released) queueArrears(ctx context.Context, home *server.Home, book *ledger) error {
	if !book.Archived.Kept() {
		return nil
	}
	log, err := wal.Open(home.Path(filepath.Join(current, logDir)), book.SegmentSize, book.Sealed)
	if err != nil {
		return err
	}
	defer log.Release()
	r.Spares = home.Path(filepath.Join("released", archive.AsideDir))
	return r.QueueArrears(ctx, archive.Queue{Home: home, Data: currentData}, view{ledger: book, log: log, end: log.End()}.forArchive())
}

func (r *Released) queueTail(ctx context.Context, home *server.Home, book *ledger) error {
	if !book.Led || !book.Archived.Kept() {
		return nil
	}
	return r.QueueTail(ctx, archive.Queue{Home: home, Data: currentData}, view{ledger: book}.forArchive())
}
