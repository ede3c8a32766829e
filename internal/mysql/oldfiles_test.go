package mysql

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"cellmend/internal/engine"
	"cellmend/internal/mysql/home"
	"cellmend/internal/mysql/server"
)

// checkpoint returns once the server's recovery would repeat nothing that it has committed.
func (n *node) checkpoint() {
	n.t.Helper()
	position := func(name string) int {
		number, err := strconv.Atoi(strings.Fields(n.ask("show global status like 'Innodb_redo_log_" + name + "_lsn'"))[1])
		must(n.t, err)
		return number
	}
	n.meddle("flush local binary logs", "set global innodb_max_dirty_pages_pct_lwm = 0, global innodb_max_dirty_pages_pct = 0")
	await(n.t, "the server has made a checkpoint", func() bool { return position("checkpoint") >= position("current") })
}

func shell(t *testing.T, script, old, file string) {
	t.Helper()
	cmd := exec.Command("sh", "-ec", script)
	cmd.Env = append(os.Environ(), "old="+old, "file="+file)
	if said, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v: %s", script, err, said)
	}
}

// outdate copies one of the follower's files, and then has the row 2 written and flushed.
func (p *pair) outdate(name string) (old, file string) {
	p.t.Helper()
	old, file = filepath.Join(p.t.TempDir(), "old"), p.follower.home.Path(home.CurrentData, name)
	p.follower.checkpoint()
	shell(p.t, `cp -r "$file" "$old"`, old, file)
	p.primary.write("insert into d.t values (2, 2)")
	p.settle()
	p.follower.checkpoint()
	return old, file
}

// inPlace neither empties the file nor makes a new one.
const inPlace = `dd if="$old" of="$file" bs=1M conv=notrunc`

func (p *pair) restartFollower(meanwhile func()) {
	p.unlink()
	p.follower.halt()
	meanwhile()
	p.follower.start()
	p.link()
}

// verdict is what a promotion would learn of the replica's files now.
func (n *node) verdict() (err error) {
	var r *run
	await(n.t, "its server runs, or its files are damaged", func() bool {
		n.get(func() {
			if r = n.run; n.files.damage != "" {
				err = server.ErrDamaged
			}
		})
		return r != nil || err != nil
	})
	if err == nil {
		err = r.marks.Verify()
	}
	return err
}

func TestAnOldFileIsFoundThoughNothingShowsWhoWroteIt(t *testing.T) {
	t.Parallel()
	// With so few, a writer that closes a file may be the server itself.
	fewOpenFiles := func(o *Options) { o.Settings = append(o.Settings, "innodb_open_files=12") }
	for name, putBack := range map[string]func(*pair){
		"an undo file": func(p *pair) {
			old, file := p.outdate("undo_001")
			// The server takes its undo files in turn.
			p.primary.write(strings.Repeat("update d.t set v = v + 1;", 8))
			p.settle()
			p.follower.checkpoint()
			shell(p.t, inPlace, old, file)
		},
		"a file that the server has not opened": func(p *pair) {
			old, file := p.outdate("d/t.ibd")
			p.restartFollower(func() {})
			p.follower.server()
			shell(p.t, inPlace, old, file)
		},
		"a file that has not changed since a whole copy brought it": func(p *pair) {
			old, file := p.outdate("d/t.ibd")
			p.primary.write("create table d.later (id int primary key)")
			p.primary.checkpoint()
			p.unlink()
			p.follower.copyFrom(p.primary)
			p.link()
			p.follower.checkpoint()
			must(p.t, p.follower.currentRun().marks.MarkNew())
			shell(p.t, inPlace, old, file)
		},
		"a server that closes files to open others": func(p *pair) {
			old, file := p.outdate("d/t.ibd")
			shell(p.t, inPlace, old, file)
		},
		"a writer that keeps the file open": func(p *pair) {
			old, file := p.outdate("d/t.ibd")
			content, unread := os.ReadFile(old)
			writer, err := os.OpenFile(file, os.O_WRONLY, 0)
			must(p.t, errors.Join(unread, err))
			p.t.Cleanup(func() { writer.Close() })
			_, err = writer.Write(content)
			must(p.t, err)
		},
		"a file that was being flushed as the server died": func(p *pair) {
			old, file := p.outdate("d/t.ibd")
			p.restartFollower(func() {
				// This gives a doublewrite file the header of a page of the table's, with a change that is beyond any checkpoint.
				const flushing = `journal="$(dirname "$file")/../#ib_16384_0.dblwr"; dd if="$file" of="$journal" bs=38 count=1 conv=notrunc
					printf 1 | dd of="$journal" bs=1 seek=16 conv=notrunc; sleep 0.02;`
				shell(p.t, flushing+inPlace, old, file)
			})
		},
		"a directory that is then moved": func(p *pair) {
			old, file := p.outdate("d/t.ibd")
			p.restartFollower(func() {
				shell(p.t, inPlace, old, file)
				shell(p.t, `mv "$file" "$old"; cp -a "$old" "$file"; touch "$file"/current/data/*.dblwr`, old+".home", p.follower.home.Path())
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPair(t, fewOpenFiles)
			if putBack(p); !errors.Is(p.follower.verdict(), server.ErrDamaged) {
				p.failOver()
				t.Fatalf("it was promoted, with the rows %s of 1 2", p.primary.ask(rows))
			}
			p.reseed("damaged")
			p.primary.expect(rows, "1 2")
		})
	}
}

func TestOneOldPageAmongManyNewerOnesIsFound(t *testing.T) {
	t.Parallel()
	for _, when := range []string{"at a promotion", "at a start", "at a copy"} {
		t.Run(when, func(t *testing.T) {
			p := newPair(t, func(o *Options) { o.Settings = append(o.Settings, "innodb_open_files=12") })
			p.primary.write(`create table d.wide (id int primary key, v int, pad varchar(7000)); insert into d.wide
				with recursive s (n) as (select 1 union all select n + 1 from s where n < 100) select n, 0, repeat('x', 7000) from s`)
			p.settle()
			old, file := p.outdate("d/wide.ibd")
			p.primary.write("update d.wide set v = 1 order by id")
			p.settle()
			p.follower.checkpoint()
			n, r := p.follower, p.follower.currentRun()
			// Each page has two rows, and this is among the first. The redo log is touched so that the file is not the last one written.
			shell(t, `dd if="$old" of="$file" bs=16K skip=7 seek=7 count=1 conv=notrunc; touch "$(dirname "$file")"/../*redo/*`, old, file)
			switch when {
			case "at a promotion":
				p.failOver()
				await(t, "it is found out, or leads", func() bool { return n.State().Why(engine.Damaged) != "" || n.State().Opened > 0 })
				if n.State().Opened > 0 {
					t.Fatal("it was promoted")
				}
			case "at a start":
				p.restartFollower(func() {})
			default:
				if n.verifyFiles(t.Context(), r) == nil {
					t.Fatal("it would give a copy")
				}
			}
			n.awaitCondition(engine.Damaged, "its page 7 ")
		})
	}
}

func TestAFileThatIsPutBackIsDamage(t *testing.T) {
	t.Parallel()
	const overwrite, replace = `cp "$old" "$file"`, `rm -r "$file"; sleep 0.1; cp -a "$old" "$file"`
	for name, test := range map[string]struct {
		file, script string
		running      bool
	}{
		"overwritten while stopped": {"d/t.ibd", overwrite, false},
		"overwritten while running": {"d/t.ibd", overwrite, true},
		"in place while stopped":    {"d/t.ibd", inPlace, false},
		"in place while running":    {"d/t.ibd", inPlace, true},
		"undo file while running":   {"undo_001", `dd if="$file" of="$file" count=0 conv=notrunc`, true},
		"database while running":    {"d", replace, true},
		"dictionary while stopped":  {"mysql.ibd", replace, false},
		"redo log while stopped":    {"#innodb_redo", replace, false},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPair(t)
			old, file := p.outdate(test.file)
			if test.running {
				shell(t, test.script, old, file)
			} else {
				p.restartFollower(func() { shell(t, test.script, old, file) })
			}
			p.reseed("damaged")
			p.primary.expect(rows, "1 2")
		})
	}
}

func TestAFileFromBeforeATableWasRebuiltIsDamage(t *testing.T) {
	t.Parallel()
	for name, script := range map[string]string{"overwritten": `cp "$old" "$file"`, "in place": inPlace} {
		t.Run(name, func(t *testing.T) {
			p := newPair(t)
			old, file := p.outdate("d/t.ibd")
			p.primary.write("alter table d.t force")
			p.settle()
			p.follower.checkpoint()
			shell(t, script, old, file)
			p.reseed("damaged")
			p.primary.expect(rows, "1 2")
		})
	}
}

func TestFilesThatAreMovedOrChangeOwnerAreSound(t *testing.T) {
	p := newPair(t)
	n := p.follower
	for _, script := range []string{`chown -R "$(id -u)" "$file"`, `mv "$file" "$old"; cp -r "$old" "$file"`, `chmod -R go= "$file"`} {
		p.primary.write("update d.t set v = v + 1")
		p.settle()
		n.checkpoint()
		p.unlink()
		n.halt()
		shell(t, script, filepath.Join(t.TempDir(), "old"), n.home.Path())
		n.start()
		p.link()
		if p.expectAlike(); n.State().Why(engine.Damaged) != "" {
			t.Fatalf("after %s it has %v", script, n.State().Conditions)
		}
	}
}

func TestAScrubFindsAPageThatNoQueryReads(t *testing.T) {
	p := newPair(t)
	p.primary.write("create table d.a (id int primary key) key_block_size = 4; create table d.b (id int primary key) compression = 'zlib'")
	p.primary.write("insert into d.a values (1); insert into d.b values (1)")
	p.settle()
	p.follower.checkpoint()
	marks := p.follower.currentRun().marks
	must(t, marks.Scrub(t.Context()))
	p.unlink()
	p.follower.halt()
	shell(t, `printf x | dd of="$file" bs=1 seek=$((4 * 16384 + 5000)) conv=notrunc`, "", p.follower.home.Path(home.CurrentData, "d/t.ibd"))
	if err := marks.Scrub(t.Context()); err == nil || !strings.Contains(err.Error(), "d/t.ibd has a wrong checksum in page 4") {
		t.Fatal(err)
	}
}

func TestAnIndexThatFailsToBuildIsNoDamage(t *testing.T) {
	// With so small a buffer, the equal values meet only once most of the index has been built, on the pages of the one that was dropped.
	p := newPair(t, func(o *Options) {
		o.Settings = append(o.Settings, "innodb_ddl_buffer_size=64K", "innodb_idle_flush_pct=0")
	})
	n := p.primary
	n.write(`create table d.r (id int primary key, v char(255), key (v)); insert into d.r with recursive n (i) as
		(select 1 union all select i + 1 from n where i < 999) select i, if(i = 1, 999, i) from n; alter table d.r drop key v`)
	if n.admin.Do(t.Context(), "alter table d.r add unique (v)") == nil {
		t.Fatal("equal values were taken for unique")
	}
	n.meddle("set global innodb_idle_flush_pct = 100")
	n.checkpoint()
	must(t, n.verdict())
}

// A mistake here would condemn every replica at once, since each runs the same statements.
func TestTheServersOwnWorkOnItsFilesIsNoDamage(t *testing.T) {
	p := newPair(t)
	for range 3 {
		p.primary.write(`drop database if exists e; create database e; use e;
			create table a (id int primary key, b longtext, g point not null default (point(0, 0)) srid 0, spatial key (g));
			insert into a (id, b) values (1, repeat('word ', 9000)); create table b like a; alter table b add fulltext (b);
			rename table a to c, b to a, c to b; rename table a to c, c to a; rename table b to d.b; rename table d.b to b;
			create table p (id int primary key) partition by hash (id) partitions 3; insert into p values (1), (2), (3);
			create table x (id int primary key); alter table p exchange partition p0 with table x; alter table p coalesce partition 1;
			alter table p truncate partition p0; alter table x key_block_size = 2; optimize table b; truncate a; select count(*) from b, p, x`)
		if p.primary.admin.Do(t.Context(), "rename table e.b to e.z, e.none to e.b") == nil {
			t.Fatal("a missing table was renamed")
		}
	}
	p.primary.meddle("create undo tablespace u add datafile 'u.ibu'")
	for _, undo := range []string{"u", "innodb_undo_001"} {
		p.primary.meddle("alter undo tablespace " + undo + " set inactive")
		await(t, "the undo file has been made anew", func() bool {
			return p.primary.ask("select state from information_schema.innodb_tablespaces where name = '"+undo+"'") == "empty"
		})
		p.primary.meddle("alter undo tablespace " + undo + " set active")
	}
	p.expectAlike()
	for _, n := range []*node{p.primary, p.follower} {
		n.checkpoint()
		var r *run
		if n.get(func() { r = n.run }); r == nil {
			t.Fatalf("it has stopped: %v", n.State().Conditions)
		}
		must(t, r.marks.Verify())
	}
	marks := p.follower.currentRun().marks
	must(t, errors.Join(marks.Scrub(t.Context()), marks.Verify()))
	p.restartFollower(func() {})
	must(t, p.follower.verdict())
}

func TestAnOldPageIsFoundBeforeAWriteCanHideIt(t *testing.T) {
	p := newPair(t)
	old, file := p.outdate("d/t.ibd")
	p.restartFollower(func() {})
	n := p.follower
	must(t, n.verdict())
	// The file stays open, as it would after a disk's fault.
	content, unread := os.ReadFile(old)
	writer, err := os.OpenFile(file, os.O_WRONLY, 0)
	must(t, errors.Join(unread, err))
	defer writer.Close()
	_, err = writer.Write(content)
	must(t, err)
	p.primary.write("insert into d.t values (3, 3)")
	await(t, "it is found out", func() bool {
		if n.State().Applied == p.primary.State().End.Index {
			t.Fatal("its server has written over the old page")
		}
		return n.State().Why(engine.Damaged) != ""
	})
}

func TestATablesFileThatIsDeletedIsFound(t *testing.T) {
	p := newPair(t)
	marked := func() {
		p.settle()
		p.follower.checkpoint()
		must(t, errors.Join(p.follower.verdict(), p.follower.currentRun().marks.MarkNew()))
	}
	must(t, p.primary.send("create table a like t; create table b like t; create table c like t; create table e like t; create table f like t"))
	marked()
	must(t, p.primary.send("drop table a; truncate b; rename table c to a; alter table e force; alter table f discard tablespace; drop table f"))
	marked()
	must(t, os.Remove(p.follower.home.Path(home.CurrentData, "d/t.ibd")))
	p.reseed("d/t.ibd has been deleted")
}
