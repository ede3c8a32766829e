package mysql

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"cellmend/internal/mysql/home"
	"cellmend/internal/mysql/pages"
)

const wideRows = `create table d.r (id int primary key, v char(255), pad varchar(2000)); insert into d.r with recursive n (i) as
	(select 1 union all select i + 1 from n where i < 999) select i, if(i = 1, 999, i), repeat('x', 2000) from n`

func TestAScrubFindsAZeroedPageThatTheLedgerLacks(t *testing.T) {
	p := newPair(t)
	p.primary.write(wideRows)
	p.settle()
	n := p.follower
	n.checkpoint()
	p.unlink()
	n.shut()
	file, err := os.OpenFile(n.home.Path(home.CurrentData, "d/r.ibd"), os.O_RDWR, 0)
	must(t, err)
	defer file.Close()
	// The scrub has no need to read the server's own files.
	for _, name := range []string{"ibdata1", "mysql.ibd", "undo_001", "undo_002"} {
		must(t, os.RemoveAll(n.home.Path(home.CurrentData, name)))
	}
	const pageBytes, root, leaf, leafInAnExtent = 16 << 10, 4, 9, 70
	for _, page := range []int64{root, leaf, leafInAnExtent} {
		sound := make([]byte, pageBytes)
		_, err := file.ReadAt(sound, page*pageBytes)
		must(t, err)
		scrubWith := func(content []byte) error {
			_, err := file.WriteAt(content, page*pageBytes)
			must(t, err)
			note := n.note(home.Marks)
			must(t, pages.Begin(note))
			marks, err := pages.Open(t.Context(), n.home.Path(home.CurrentData), note, pages.Booted())
			must(t, err)
			return marks.Scrub(t.Context())
		}
		if err := scrubWith(make([]byte, pageBytes)); err == nil || !strings.Contains(err.Error(), fmt.Sprintf("d/r.ibd has only zeros in page %d,", page)) {
			t.Fatalf("with page %d zeroed, it found %v", page, err)
		}
		must(t, scrubWith(sound))
	}
}

// The server never writes the pages of an index that has failed to build.
func TestTheUnwrittenPagesOfAFailedIndexAreNoDamage(t *testing.T) {
	p := newPair(t, func(o *Options) {
		o.Settings = append(o.Settings, "innodb_ddl_buffer_size=64K", "innodb_idle_flush_pct=0")
	})
	n := p.primary
	n.write(wideRows)
	if n.admin.Do(t.Context(), "alter table d.r add key (pad(500)), add unique (v)") == nil {
		t.Fatal("equal values were taken for unique")
	}
	n.meddle("set global innodb_idle_flush_pct = 100")
	n.checkpoint()
	must(t, n.currentRun().marks.Scrub(t.Context()))
}
