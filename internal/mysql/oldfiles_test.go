package mysql

import (
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"cellmend/internal/engine"
	"cellmend/internal/mysql/home"
	"cellmend/internal/mysql/pages"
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

func TestAFileThatIsPutBackIsDamage(t *testing.T) {
	t.Parallel()
	const overwrite, replace = `cp "$old" "$file"`, `rm -r "$file"; sleep 0.1; cp -a "$old" "$file"`
	const inPlace = `dd if="$old" of="$file" bs=1M conv=notrunc`
	for name, test := range map[string]struct {
		file, script string
		running      bool
	}{
		"overwritten while stopped": {"d/t.ibd", overwrite, false},
		"overwritten while running": {"d/t.ibd", overwrite, true},
		"in place while stopped":    {"d/t.ibd", inPlace, false},
		"in place while running":    {"d/t.ibd", inPlace, true},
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
				p.unlink()
				p.follower.halt()
				shell(t, test.script, old, file)
				p.follower.start()
				p.link()
			}
			p.reseed("damaged")
			p.primary.expect(rows, "1 2")
		})
	}
}

func TestAFileFromBeforeATableWasRebuiltIsDamage(t *testing.T) {
	p := newPair(t)
	old, file := p.outdate("d/t.ibd")
	p.primary.write("alter table d.t force")
	p.settle()
	p.follower.checkpoint()
	shell(t, `cp "$old" "$file"`, old, file)
	p.reseed("damaged")
	p.primary.expect(rows, "1 2")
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
	p.unlink()
	p.follower.halt()
	data := t.TempDir()
	must(t, os.CopyFS(filepath.Join(data, "d"), os.DirFS(p.follower.home.Path(home.CurrentData, "d"))))
	must(t, pages.Scrub(t.Context(), p.follower.home.Path(home.CurrentData)))
	shell(t, `printf x | dd of="$file" bs=1 seek=$((4 * 16384 + 5000)) conv=notrunc`, "", filepath.Join(data, "d/t.ibd"))
	if err := pages.Scrub(t.Context(), data); err == nil || !strings.Contains(err.Error(), "d/t.ibd has a wrong checksum in page 4") {
		t.Fatal(err)
	}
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
	p.expectAlike()
	p.follower.checkpoint()
	for _, n := range []*node{p.primary, p.follower} {
		var r *run
		if n.get(func() { r = n.run }); r == nil {
			t.Fatalf("it has stopped: %v", n.State().Conditions)
		}
		must(t, r.marks.Verify())
	}
	must(t, pages.Scrub(t.Context(), p.follower.home.Path(home.CurrentData, "e")))
}
