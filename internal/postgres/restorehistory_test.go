package postgres

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/backupplan"
	"cellmend/internal/postgres/objects"
	"cellmend/internal/shard"
)

// reaches checks that a restore to one time ends with the transaction of another.
func (n *node) reaches(micros, lastCommit int64) {
	n.t.Helper()
	if said := n.restoreStep(api.RestoreStep_RESTORE_STEP_PREPARE, micros); said.GetPrepared().GetLastCommitUnixMicros() != lastCommit {
		n.t.Fatalf("a restore to %d gave %v, want the commit of %d", micros, said, lastCommit)
	}
}

func (n *node) refusesRestore(micros int64, want string) {
	n.t.Helper()
	if said := n.restoreStep(api.RestoreStep_RESTORE_STEP_PREPARE, micros); !strings.Contains(said.GetFailure(), want) {
		n.t.Fatalf("a restore to %d gave %v, want a failure with %q", micros, said, want)
	}
}

// waive has a follower lead term 2 without what its primary has written since it last heard. It returns that one's first commit, once it is archived.
func waive(from, to *node, repository string) (file string, committed int64) {
	cause := shard.WaivedCause
	to.cause.Store(&cause)
	to.lossyTerm.Store(2)
	failOver(from, to, 2)
	return to.archiveRow(repository, "after")
}

func TestATimeBeforeAWaiverHasTheWritesThatItGaveUp(t *testing.T) {
	t.Parallel()
	a, b, _, repository := newBackedUpPair(t, backupplan.Plan{})
	behind := b.newNode()
	behind.copyFrom(b)
	_, lost := a.archiveRow(repository, "lost")
	a.archiveRow(repository, "lost too")
	file, after := waive(a, behind, repository)
	behind.reaches(lost, lost)
	behind.reaches(after, after)
	must(t, os.RemoveAll(filepath.Dir(file)))
	behind.refusesRestore(0, "only writes that the shard has given up")
}

func TestARestoreIsRefusedIfTheArchiveLacksEitherSideOfAWaiver(t *testing.T) {
	t.Parallel()
	a, b, stop, repository := newBackedUpPair(t, backupplan.Plan{})
	kept := a.commitTime("kept")
	b.hasReplayed(a)
	stop()
	between := time.Now().UnixMicro()
	file, _ := waive(a, b, repository)
	b.reaches(kept, kept)
	b.refusesRestore(between, "may have had writes then that it gave up")

	if failure := b.askForBackup(false).GetFailure(); failure != "" {
		t.Fatal(failure)
	}
	must(t, os.RemoveAll(filepath.Dir(file)))
	b.refusesRestore(0, "gap: it lacks the WAL of the backup")
}

func TestARestoreIsUndoneThoughItsTimeWasNotedAsTooEarly(t *testing.T) {
	t.Parallel()
	a, b, stop, repository := newBackedUpPair(t, backupplan.Plan{})
	early := a.commitTime("early")
	_, late := a.archiveRow(repository, "late")
	stop()
	restoreTo(a, b, early, 2, time.Now().Add(-time.Hour))
	a.archiveRow(repository, "after")
	b.reaches(late, late)
}

func TestARestoreToTheMiddleOfADropDatabaseIsRefused(t *testing.T) {
	t.Parallel()
	a, b, _, repository := newBackedUpPair(t, backupplan.Plan{})
	a.run("create database shop", "vacuum freeze") // which changes a database's row in place too
	before := a.commitTime("before")
	pid, err := strconv.Atoi(a.run("select pid from pg_stat_activity where backend_type = 'checkpointer'"))
	must(t, err)
	thaw := suspendProcess(t, pid)
	dropping := a.connect().Exec(t.Context(), "drop database shop")
	eventually(t, "the drop waits for a checkpoint", func() bool {
		return a.run("select count(*) from pg_stat_activity where query like 'drop%' and wait_event ilike 'checkpoint%'") == "1"
	})
	during := a.commitTime("during")
	thaw()
	must(t, dropping.Close())
	_, after := a.archiveRow(repository, "after")
	b.refusesRestore(during, "a DROP DATABASE was under way")
	b.reaches(before, before)
	b.reaches(after, after)
}

func suspendProcess(t *testing.T, pid int) (resume func()) {
	must(t, syscall.Kill(pid, syscall.SIGSTOP))
	resume = sync.OnceFunc(func() { _ = syscall.Kill(pid, syscall.SIGCONT) })
	t.Cleanup(resume)
	return resume
}

func TestARestoreKeepsALateAlterSystemAndTheLoginsThatWereRevoked(t *testing.T) {
	t.Parallel()
	a, b, stop, repository := newBackedUpPair(t, backupplan.Plan{})
	a.run("alter system set work_mem = '7MB'")
	b.noted("7MB")
	for _, role := range []string{"leaver", "timed", "late"} {
		a.run("create role " + role + " login password '" + password + "'")
	}
	a.run(`create role app login password 'old'; create role barred login;
		create role stays login password 'same' valid until 'infinity'; create role long_gone login; create role lapsed login password 'old' valid until '2020-01-01'`,
		"vacuum full pg_authid", "drop role long_gone", "begin; create role never login; drop role stays; rollback")
	to := a.commitTime("kept")
	a.run("drop role leaver; alter role app password '" + password + "'; alter role barred nologin;" +
		"alter role timed valid until '2020-01-01'; alter role lapsed password 'new'")
	a.archiveRow(repository, "wrong")
	var said *api.Preparation
	eventually(t, "the logins are compared", func() bool {
		said = a.restoreStep(api.RestoreStep_RESTORE_STEP_PREPARE, to)
		return said.GetLoginsCompared()
	})
	if got := said.GetRevokedLogins(); !slices.Equal(got, []string{"app", "barred", "leaver", "timed"}) {
		t.Errorf("the logins that stay revoked are %q", got)
	}
	a.run("drop role late")
	eventually(t, "the late revocation is seen", func() bool {
		return slices.Contains(a.restoreStep(api.RestoreStep_RESTORE_STEP_ASK, to).GetRevokedLogins(), "late")
	})
	stop()
	restoreTo(a, b, to, 2, time.Now())
	for _, n := range []*node{b, a} {
		for _, role := range []string{"leaver", "timed", "late"} {
			eventually(t, "the server refuses "+role, func() bool {
				_, err := n.dial(role, "")
				if err == nil {
					t.Fatalf("%s got in again", role)
				}
				return strings.Contains(err.Error(), "password authentication failed")
			})
		}
		eventually(t, "the present password works", func() bool { _, err := n.dial("app", ""); return err == nil })
	}
	eventually(t, "only the revoked roles have lost their logins", func() bool {
		return a.run("select string_agg(rolname, ' ' order by rolname) from pg_roles where not rolcanlogin and rolname !~ '^pg_'") == "barred late leaver"
	})
	a.run("alter role leaver login")
	a.engine.backups.revokeAgain(t.Context())
	if a.run("select rolcanlogin from pg_roles where rolname = 'leaver'") != "t" {
		t.Error("a later primary revokes a login that has been given back")
	}
	if got := a.run("show work_mem"); got != "7MB" {
		t.Errorf("after the restore work_mem is %s", got)
	}
}

func TestAnUndoBringsBackOnlyTheLoginsThatNobodyHasTouchedSince(t *testing.T) {
	t.Parallel()
	a, b, stop, repository := newBackedUpPair(t, backupplan.Plan{})
	early := a.commitTime("early")
	create := func(roles ...string) {
		for _, role := range roles {
			a.run("create role " + role + " login password '" + password + "'")
		}
	}
	create("barred", "dropped", "untouched")
	_, before := a.archiveRow(repository, "before")
	a.archiveRow(repository, "later")
	compared := func(to int64) (said *api.Preparation) {
		eventually(t, "the logins are compared", func() bool {
			said = a.restoreStep(api.RestoreStep_RESTORE_STEP_PREPARE, to)
			return said.GetLoginsCompared()
		})
		return said
	}
	compared(early)
	stop()
	restoreTo(a, b, early, 2, time.Now())
	create("dropped", "other")
	a.run("drop role dropped, other", "select pg_switch_wal()")
	eventually(t, "the ledger has lost a note", func() bool { return len(a.engine.backups.revoked()) == 2 })
	create("barred")
	a.run("alter role barred nologin")
	if got := compared(before).GetRevokedLogins(); !slices.Equal(got, []string{"barred", "dropped"}) {
		t.Errorf("the logins that stay revoked are %q", got)
	}
}

func TestARestoredStandbyTakesNoPasswordThatTheDeclarationHasWithdrawn(t *testing.T) {
	t.Parallel()
	a, b, stop, repository := newBackedUpPair(t, backupplan.Plan{})
	a.run("create role app login password '" + password + "'")
	verifier := a.run("create role other password 'new'", "select rolpassword from pg_authid where rolname = 'other'")
	_, to := a.archiveRow(repository, "kept")
	stop()
	// Only the standby has the declaration, so the primary is for ever about to apply it.
	declaration := &api.Declaration{Revision: 1, Objects: &api.Objects{Roles: []*api.DeclaredRole{{Name: "app", Verifier: verifier}}}}
	must(t, b.do(func() error { return b.engine.Features().Declarer.Declare(declaration) }))
	restoreTo(a, b, to, 2, time.Now())
	b.shows("kept")
	eventually(t, "the old password is refused", func() bool {
		_, err := b.dial("app", "")
		if err == nil {
			t.Fatal("the old password got in")
		}
		return strings.Contains(err.Error(), objects.ErrOldPassword.Error())
	})
	must(t, a.do(func() error { return a.engine.Features().Declarer.Declare(declaration) }))
	eventually(t, "the server judges the password", func() bool {
		_, err := b.dial("app", "")
		return err != nil && strings.Contains(err.Error(), "password authentication failed")
	})
}

func TestARestoreKeepsTheDeclaredLoginsThatWereRevoked(t *testing.T) {
	t.Parallel()
	for _, declaredAgain := range []bool{false, true} {
		t.Run(fmt.Sprint("declared again: ", declaredAgain), func(t *testing.T) {
			t.Parallel()
			a, b, stop, repository := newBackedUpPair(t, backupplan.Plan{})
			hash := func(text string) string {
				return a.run("drop role if exists other", "create role other password '"+text+"'", "select rolpassword from pg_authid where rolname = 'other'")
			}
			first, second := hash("first"), hash("second")
			has := func(want string) {
				eventually(t, "the logins are "+want, func() bool {
					return want == a.run(`select string_agg(rolname || case rolpassword when '`+first+`' then '1' when '`+second+`' then '2' else '?' end,
						' ' order by rolname) from pg_authid where rolcanlogin and rolname in ('app', 'barred', 'changed', 'dropped')`)
				})
			}
			declare := func(revision uint64, app *api.DeclaredRole) {
				roles := []*api.DeclaredRole{app, {Name: "barred", Verifier: first}, {Name: "changed", Verifier: first}, {Name: "dropped", Verifier: first}}
				for _, n := range []*node{a, b} {
					must(t, n.do(func() error {
						return n.engine.Features().Declarer.Declare(&api.Declaration{Revision: revision, Objects: &api.Objects{Roles: roles}})
					}))
				}
				eventually(t, "it is made", func() bool {
					return a.run("select shobj_description(oid, 'pg_database') from pg_database where datname = 'template0'") == a.engine.objects.Digest()
				})
			}
			declare(1, &api.DeclaredRole{Name: "app", Verifier: first})
			a.run("alter role app password 'by hand'")
			to, want := a.commitTime("kept"), "app1 changed2"
			a.run("alter role app password '" + first + "'")
			if declaredAgain {
				// The restored data lacks this role, so its membership fails.
				a.run("create role refunds")
				declare(2, &api.DeclaredRole{Name: "app", Verifier: second, MemberOf: []string{"refunds"}})
				want = "app2 changed2"
			}
			a.run("alter role barred nologin; drop role dropped; alter role changed password '" + second + "'")
			a.archiveRow(repository, "wrong")
			eventually(t, "the logins are named", func() bool {
				return slices.Equal(a.restoreStep(api.RestoreStep_RESTORE_STEP_PREPARE, to).GetRevokedLogins(), []string{"app", "barred", "changed", "dropped"})
			})
			stop()
			restoreTo(a, b, to, 2, time.Now())
			has(want)
			if declaredAgain {
				a.run("alter role app nologin; create role refunds")
				eventually(t, "the next try gives the membership", func() bool { return a.run("select pg_has_role('app', 'refunds', 'member')") == "t" })
				has("changed2")
			}
		})
	}
}

func TestOnlyATermThatMayHaveLostWritesForksTheArchive(t *testing.T) {
	t.Parallel()
	_, b, _ := newPair(t)
	b.cause.Store(new(shard.WaivedCause))
	for lossyTerm, want := range map[uint64]bool{0: false, 2: true} {
		b.lossyTerm.Store(lossyTerm)
		if got := (archivedReplica{b.engine}).Forked(b.engine.look().end); got != want {
			t.Errorf("with the lossy term %d, forked is %t", lossyTerm, got)
		}
	}
}
